package catchup

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/execute/feed"
	"tidewater.example/megablock/internal/history/catchup/plan"
	"tidewater.example/megablock/internal/history/heights"
)

// A Phase is what a node is doing to reach the tip.
type Phase uint8

// The phases, in the order in which a node far behind goes through them.
const (
	Restoring Phase = iota // the node's state or an application is being restored from a snapshot
	Replaying
	Live
)

// Status says how far the node's own state is behind. An application that replays
// may be further behind still: the executor knows.
type Status struct {
	Phase    Phase
	Height   format.Height // the last in history
	Newest   format.Height // the highest known to be decided
	TimeLeft time.Duration // an estimate for this phase, or zero if there is none
	Detail   string        // in words: what is being restored, or what is in the way
	// Backfill estimates the heights that the node has skipped, and has yet to fetch.
	// It is zero once history reaches as far back as the retention or the peers allow.
	// It is never zero while a peer in reach lists more, or has yet to say, however long that peer fails.
	// Nor is it on a validator while a peer that may have more is out of reach.
	Backfill format.Height
	// Needed counts this node's heights that another validator has yet to fetch, and that too few others have.
	Needed format.Height
	// Unclaimed says that the node is an archive for which no honest validator is yet known to keep
	// heights. It must not be called ready, since an outage could still leave it a gap.
	Unclaimed bool
}

// Lag returns how many decided heights the node lacks.
func (s Status) Lag() format.Height { return s.Newest - s.Height }

// Status returns the source's status.
func (s *Source) Status() Status {
	height, _ := s.config.History.Last()
	status := s.progress.status(time.Now(), height, s.Newest(), s.book.Heights(feed.LiveLag))
	var obstacle string
	status.Backfill, obstacle = s.backfill.left()
	scarce, dependants := s.neededBy()
	status.Needed = scarce.Count()
	details := []string{status.Detail, obstacle, dependants}
	if status.Unclaimed = s.backfill.unclaimed.Load(); status.Unclaimed {
		details = append(details, "too few validators have saved this archive's claim to the heights that it lacks")
	}
	if damaged := s.history.Damaged().Within(heights.From(s.history.First())); len(damaged) > 0 {
		details = append(details, fmt.Sprintf("the disk has lost the transactions of %d heights from %d to %d: unless a peer supplies them, put back its batch files from a backup",
			damaged.Count(), damaged[0].Base+1, damaged.Top().Last))
	}
	if unsound := s.history.Unsound(); len(unsound) > 0 {
		details = append(details, fmt.Sprintf("the disk fails to read %d heights from %d to %d: start another archive, or restore a backup", unsound.Count(), unsound[0].Base+1, unsound.Top().Last))
	}
	for _, laggard := range s.history.Laggards() {
		details = append(details, laggard.String())
	}
	status.Detail = strings.Join(slices.DeleteFunc(details, func(detail string) bool { return detail == "" }), "; ")
	return status
}

// Sought returns the heights that history lacks in whole or in part, and that some peer in reach lists or may have.
// While the backfill goes on, that includes those for which the retention may yet turn out to have room.
// One that has long failed to supply them does not count here, though it does for [Status.Backfill].
func (s *Source) Sought() heights.Set {
	all, w, _ := s.backfill.wants() // The backfill itself meets any fault.
	open, _ := s.backfill.open(w, s.backfill.longFailing()...)
	if len(open.Sets[plan.Blocks]) > 0 && len(all.Further) > 0 {
		w.Sets[plan.Blocks] = all.Blocks.Plus(all.Further)
		open, _ = s.backfill.open(w, s.backfill.longFailing()...)
	}
	return open.Sets[plan.Blocks].Plus(open.Sets[plan.Results])
}

const (
	// sampleEvery is over how long the pace of a replay is measured.
	sampleEvery = time.Second
	// stillAfter is how long a restore may go without a piece, and still hold up the backfill.
	stillAfter = 10 * time.Second
)

// progress turns events into a [Status].
type progress struct {
	mu        sync.Mutex
	restores  map[format.Part]*restore
	obstacles map[format.Part]string

	sampled    time.Time
	sampledLag format.Height
	gain       float64 // by how many heights a second the lag shrinks, smoothed
}

type restore struct {
	name       string
	began      time.Time
	moved      time.Time // when it began, or the last piece came
	done, left int       // pieces
}

// advance notes a height that leaves the node lag heights behind.
func (p *progress) advance(now time.Time, lag format.Height) {
	p.mu.Lock()
	defer p.mu.Unlock()
	elapsed := now.Sub(p.sampled)
	switch gain := (float64(p.sampledLag) - float64(lag)) / elapsed.Seconds(); {
	case lag < feed.LiveLag || p.sampledLag < feed.LiveLag:
		p.gain = 0
	case elapsed < sampleEvery:
		return
	case p.gain == 0:
		p.gain = gain
	default:
		p.gain += (gain - p.gain) / 4
	}
	p.sampled, p.sampledLag = now, lag
}

// seek notes a restore that no peer has served yet.
func (p *progress) seek(part format.Part, name string) { p.begin(part, name, time.Time{}) }

func (p *progress) begin(part format.Part, name string, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.restores == nil {
		p.restores = map[format.Part]*restore{}
	}
	p.restores[part] = &restore{name: name, began: now, moved: now}
}

// step notes that one more piece of a restore is in, and how many are left.
func (p *progress) step(part format.Part, left int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if r := p.restores[part]; r != nil {
		r.done, r.left, r.moved = r.done+1, left, time.Now()
	}
}

// isRestoring reports whether the pieces of some snapshot are arriving. An import that
// hangs, or that no peer serves, does not count.
func (p *progress) isRestoring(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.restores {
		if now.Sub(r.moved) < stillAfter {
			return true
		}
	}
	return false
}

func (p *progress) end(part format.Part) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.restores, part)
	if part == format.NodePart {
		p.sampledLag = 0 // the jump says nothing of the replay's pace
	}
}

// setObstacle notes what keeps a part from catching up, or that nothing does, and
// reports whether that is news.
func (p *progress) setObstacle(part format.Part, obstacle string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.obstacles == nil {
		p.obstacles = map[format.Part]string{}
	}
	news := p.obstacles[part] != obstacle
	if p.obstacles[part] = obstacle; obstacle == "" {
		delete(p.obstacles, part)
	}
	return news
}

func (p *progress) status(now time.Time, height, newest, liveLag format.Height) Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := Status{Phase: Live, Height: height, Newest: newest}
	details := slices.Sorted(maps.Values(p.obstacles))
	if slices.ContainsFunc(details, func(obstacle string) bool { return strings.HasSuffix(obstacle, mayHave) }) {
		details = append(details, keeperAdvice)
	}
	switch {
	case len(p.restores) > 0:
		var names []string
		for _, r := range p.restores {
			if names = append(names, r.name); r.done > 0 {
				s.TimeLeft = max(s.TimeLeft, now.Sub(r.began)*time.Duration(r.left)/time.Duration(r.done))
			}
		}
		slices.Sort(names)
		s.Phase, details = Restoring, append(details, "restoring "+strings.Join(names, ", "))
	case s.Lag() > liveLag:
		if s.Phase = Replaying; p.gain > 0 {
			s.TimeLeft = time.Duration(min(float64(s.Lag())/p.gain, 1e9) * float64(time.Second))
		}
	}
	s.Detail = strings.Join(details, "; ")
	return s
}
