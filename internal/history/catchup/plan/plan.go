// Package plan decides which of a node's wants to fetch next, and among which peers. It is pure.
//
// History says what is wanted, and each peer's inventory says only whom to ask. Nothing here ends a want:
// a peer that has not served a height is asked for its other ones, and after a pause for that one again.
package plan

import (
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/mesh"
)

// The pause between two passes over a peer's heights doubles from firstPause to longestPause. Meanwhile one that
// has failed is asked for a single height every probeEvery, since its fault may pass.
const firstPause, longestPause, probeEvery = time.Second, 10 * time.Minute, 8 * time.Second

// startsEach keeps a liar that serves every other height from using up the stretches that a keeper needs.
const startsEach = 8

// A Class is a kind of want.
type Class uint8

// The classes, of which the most urgent is first.
const (
	Damaged Class = iota // the disk has lost data of the height, which any peer may have
	Skipped              // an application has passed over it, and its receipts are awaited
	Late                 // an application is down or far behind, and has yet to make its results
	Results              // it is held but for some results, which count as pruned meanwhile
	Blocks
	classes
)

// Wants is what a node should keep, less what it holds.
type Wants struct {
	Sets [classes]heights.Set
	// Anchored means that a range of Blocks can be filled only from its top.
	// Crowded means the same, but for [startsEach] places at which each peer may begin.
	Anchored, Crowded bool
	// Claimed are the Blocks that are sought only among the validators, which are the peers below Validators.
	Claimed    heights.Set
	Validators int
}

// of returns what is wanted of one peer.
func (w Wants) of(id mesh.Peer) Wants {
	if int(id) >= w.Validators {
		w.Sets[Blocks] = w.Sets[Blocks].Minus(w.Claimed)
	}
	return w
}

// Empty reports whether nothing is wanted.
func (w Wants) Empty() bool {
	return !slices.ContainsFunc(w.Sets[:], func(s heights.Set) bool { return len(s) > 0 })
}

// All returns the heights of every class.
func (w Wants) All() heights.Set { return heights.Of(slices.Concat(w.Sets[:]...)...) }

// A Job is a range of wanted heights, and the peers that list its top.
type Job struct {
	Class Class
	heights.Range
	Members []mesh.Peer
	starts  bool // a stretch, in a history that is crowded
}

// A Planner has what peers have listed, and how asking them has gone. Its zero value knows nothing.
type Planner struct {
	peers  map[mesh.Peer]*peer
	misses int
}

type peer struct {
	listed  heights.Set
	unknown heights.Set // what its inventory says nothing of

	tried    [classes]heights.Set // in this pass
	declined [classes]heights.Set // ever. Not Blocks, since it would then not list them.
	failing  bool                 // it has not answered for its inventory, or for a height that it lists
	missed   int                  // the planner's misses as of its own last
	starts   int                  // see [startsEach]
	pause    time.Duration
	again    time.Time // when the next pass begins; zero during one
	probeAt  time.Time
}

func (p *Planner) peer(id mesh.Peer) *peer {
	if p.peers == nil {
		p.peers = map[mesh.Peer]*peer{}
	}
	if p.peers[id] == nil {
		p.peers[id] = &peer{unknown: heights.From(1)}
	}
	return p.peers[id]
}

// Hear notes a peer's inventory, which it gave when this node's next height was next.
func (p *Planner) Hear(id mesh.Peer, listed heights.Set, next format.Height) {
	from := p.peer(id)
	from.listed, from.unknown = listed, heights.From(next)
}

// Unheard notes that a peer has failed to give its inventory. It may then have anything.
func (p *Planner) Unheard(id mesh.Peer) {
	from := p.peer(id)
	from.unknown, from.failing = heights.From(1), true
}

// offers returns the wants of a class that lie in has, and that can be fetched from there.
func (w Wants) offers(class Class, has heights.Set) heights.Set {
	offers := w.Sets[class].Within(has)
	if class == Blocks && w.Anchored {
		offers = slices.DeleteFunc(offers, func(r heights.Range) bool { return w.Sets[Blocks].Has(r.Last + 1) })
	}
	return offers
}

func (p *peer) untried(w Wants, class Class) heights.Set {
	if class == Damaged {
		return w.Sets[Damaged].Minus(p.tried[Damaged])
	}
	w.Anchored = w.Anchored || w.Crowded && p.starts >= startsEach
	return w.offers(class, p.listed.Minus(p.tried[class]))
}

// next returns the most urgent range that the peer has yet to be asked for. If there is none, its pass is over.
func (p *peer) next(now time.Time, w Wants) (Job, bool) {
	if !p.again.IsZero() && !now.Before(p.again) {
		p.tried, p.again = [classes]heights.Set{}, time.Time{}
	}
	for class := range classes {
		if untried := p.untried(w, class); len(untried) > 0 {
			return Job{Class: class, Range: untried.Top()}, true
		}
	}
	if p.again.IsZero() && !(Wants{Sets: p.tried}).Empty() {
		p.pause = min(max(2*p.pause, firstPause), longestPause)
		p.again, p.probeAt = now.Add(p.pause), now.Add(probeEvery)
	}
	for class := Class(0); class < classes && !now.Before(p.probeAt); class++ {
		if top := w.Sets[class].Within(p.tried[class]).Minus(p.declined[class]).Top().Last; top > 0 {
			p.tried[class], p.probeAt = p.tried[class].Minus(heights.Only(top)), now.Add(probeEvery)
			return p.next(now, w)
		}
	}
	return Job{}, false
}

// Next returns a job of at most so many heights for some of the free peers, if they list any want.
//
// Those that have missed least lately choose it, so a liar that lists every height hides no keeper.
// Among them it is the most urgent class, and the newest heights.
func (p *Planner) Next(now time.Time, w Wants, free []mesh.Peer, most format.Height) (job Job, found bool) {
	var missed int
	for _, id := range free {
		from := p.peer(id)
		next, ok := from.next(now, w.of(id))
		if ok && (!found || slices.Compare([]int{from.missed, int(next.Class), -int(next.Last)}, []int{missed, int(job.Class), -int(job.Last)}) < 0) {
			job, missed, found = next, from.missed, true
		}
	}
	if job.Class == Damaged {
		most = 1
	}
	job.starts = w.Crowded && job.Class == Blocks && w.Sets[Blocks].Has(job.Last+1)
	job.Base = max(job.Base, job.Last-min(most, job.Last))
	for _, id := range free {
		if found && p.peer(id).untried(w.of(id), job.Class).Has(job.Last) {
			job.Members = append(job.Members, id)
		}
	}
	return job, found
}

// Done notes that a job has brought all its heights but for some. Its members have declined those, unless they have failed.
func (p *Planner) Done(job Job, unserved heights.Set, failed []mesh.Peer) {
	p.misses++
	for _, id := range job.Members {
		member := p.peer(id)
		member.failing = len(unserved) > 0 && (job.Class == Blocks || slices.Contains(failed, id))
		if len(unserved) == 0 {
			if !member.again.IsZero() { // It has served between two passes, so the next begins at once.
				member.again = member.probeAt.Add(-probeEvery)
			}
			if job.starts {
				member.starts++
			}
			continue
		}
		member.tried[job.Class], member.missed = member.tried[job.Class].Plus(unserved), p.misses
		if declined := &member.declined[job.Class]; !member.failing && len(unserved.Minus(*declined)) > 0 {
			*declined, member.pause, member.again = declined.Plus(unserved), 0, time.Time{}
		}
	}
}

// Stale reports whether a peer's inventory is worth asking for soon: it says nothing of some want, or has just been wrong.
func (p *Planner) Stale(w Wants, id mesh.Peer) bool {
	from := p.peer(id)
	return from.failing || slices.ContainsFunc(w.Sets[:], func(s heights.Set) bool { return len(s.Within(from.unknown)) > 0 })
}

// Open returns the wants that a peer lists or may have, and has not declined. It also reports whether the peer has lately failed.
func (p *Planner) Open(w Wants, id mesh.Peer) (open Wants, failing bool) {
	from := p.peer(id)
	for class := range classes {
		has := from.listed.Plus(from.unknown)
		if class == Damaged {
			has = heights.From(1)
		}
		open.Sets[class] = w.of(id).offers(class, has).Minus(from.declined[class])
	}
	return open, from.failing
}
