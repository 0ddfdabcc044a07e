package lane

import (
	"slices"
	"time"

	"tidewater.example/megablock/genesis"
)

// A validator that is short of CPU shows it first by signatures that wait for their check. It is then starved for a while:
// it leaves its turns to others if it has little to cut, cuts only what it has checked, and tells clients to enter elsewhere.
// It still checks every signature before it votes.
const (
	// checkLag is how long signatures wait on a node that is starved.
	checkLag = spread / 2
	// After starvedFor a node is judged anew, and has recovery to clear what it has left.
	starvedFor = 3 * time.Second
	recovery   = 2 * spread
	// calmFor is how long a node must keep up before it counts as sound again.
	calmFor = time.Second
)

func (p *pool) isStarved(now time.Time) bool { return now.Before(p.starvedUntil) }

// wasStarved also covers the while in which a starved node tries to keep up again.
func (p *pool) wasStarved(now time.Time) bool { return p.isStarved(now.Add(-calmFor)) }

// isLate reports whether a batch of the lane has waited too long for its check. A restricted lane's come last, and show nothing.
func (lane *laneState) isLate(now time.Time) bool {
	first := slices.IndexFunc(lane.backlog, (*held).isUnjudged)
	return first >= 0 && !lane.restricted && now.Sub(lane.backlog[first].arrived) >= checkLag
}

// noteStarvation goes by over a third of the lanes. They take turns, so the faulty can make only their own late.
//
// A node that votes without waiting for signatures is not starved, however late the other batches are.
// Otherwise a burst would make all pass their turns and turn their clients away.
func (p *pool) noteStarvation(roster genesis.Roster, now time.Time) {
	if !p.votesPromptly(now) && now.Sub(p.starvedUntil) >= recovery && roster.Sum(func(lane int) bool { return p.lanes[lane].isLate(now) }) >= roster.Blocking() {
		p.starvedUntil, p.outrun = now.Add(starvedFor), false
	}
}

// Outrun says that over a third had voted for a block well before this slow machine could. A starved node then stays so,
// and leaves its turns to those others.
func (l *Lanes) Outrun() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pool.noteOutrun(time.Now())
}

func (p *pool) noteOutrun(now time.Time) {
	p.lateVote = now
	if p.wasStarved(now) {
		p.starvedUntil, p.outrun = now.Add(starvedFor), true
	}
}

// noteVote notes how long a cut has waited for its signatures.
func (p *pool) noteVote(waited time.Duration, now time.Time) {
	if waited < checkLag {
		p.promptVote = now
	} else {
		p.lateVote = now
	}
}

func (p *pool) votesPromptly(now time.Time) bool {
	return now.Sub(p.promptVote) < calmFor && now.Sub(p.lateVote) >= calmFor
}

// skipped returns the weight in the lanes that a starved node has yet to check, and so leaves out of its cuts.
func (p *pool) skipped(now time.Time) (weight int) {
	if !p.isStarved(now) {
		return 0
	}
	for i := range p.lanes {
		for _, h := range p.lanes[i].backlog {
			if h.isUnjudged() && !p.lanes[i].restricted {
				weight += h.weight
			}
		}
	}
	return min(weight, p.limits.cut)
}

func (h *held) isUnjudged() bool { return h.status == unchecked || h.status == checking }

// Behind reports whether this node has lately fallen behind with signatures and has little to cut, less than it would leave out,
// and so should not propose. After an outage or a spike all are behind, and must not hand the turn on at every height.
func (l *Lanes) Behind() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	p, now := l.pool, time.Now()
	return p.isStarved(now) && (p.outrun || p.verified() < min(p.skipped(now), p.limits.step))
}

// Busy reports whether this node has lately been starved. A transaction costs its entry validator
// several times what it costs the others, so clients should then enter elsewhere.
func (l *Lanes) Busy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pool.wasStarved(time.Now())
}

func (l *Lanes) isStarved() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pool.isStarved(time.Now())
}

// verified returns the weight of the unordered batches that are valid.
func (p *pool) verified() (weight int) {
	for i := range p.lanes {
		for _, h := range p.lanes[i].unordered {
			if h.status == valid {
				weight += h.weight
			}
		}
	}
	return weight
}
