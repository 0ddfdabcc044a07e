package lane

import (
	"time"

	"tidewater.example/megablock/format"
)

// suspectAfter is how long a batch may have waited when a cut leaves it out, before this node tells everyone its holdings.
const suspectAfter = spread * 3 / 2

// LeftOut returns when the oldest batch arrived that a cut should have had and has not, or the zero time.
//
// Only a batch that a quorum holds counts, or its owner could have honest proposers deposed by withholding it. Voters
// are not usually told holdings. So each that sees an old batch left out tells them to everyone, in time for the next cut.
func (l *Lanes) LeftOut(cut []*format.Batch) time.Time {
	taken := make(map[format.Hash]bool, len(cut))
	for _, b := range cut {
		taken[b.Digest] = true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	cleared, all := l.pool.leftOut(taken)
	// A prevote is about to leave, and needs this lock. No complaint rests on what has waited less.
	if !all.IsZero() && now.Sub(all) >= spread {
		l.pool.judgeLanes(l.book.Now(), now)
		cleared, _ = l.pool.leftOut(taken)
	}
	l.suspects = !all.IsZero() && now.Sub(all) >= suspectAfter
	return cleared
}

// owedFront is a quarter of an equal share of a step. Even a full cut has room for so much of each lane.
func (p *pool) owedFront() int { return p.limits.step / p.seated() / 4 }

// leftOut looks at the front of each lane that a cut owes it.
// It returns the oldest arrival among the cleared batches, and among all.
func (p *pool) leftOut(taken map[format.Hash]bool) (cleared, all time.Time) {
	for i := range p.lanes {
		lane, room := &p.lanes[i], p.owedFront()
		for _, h := range lane.unordered {
			if lane.restricted || room < 0 {
				break
			}
			switch {
			case taken[h.Digest]:
				room -= h.weight
			case h.status != invalid && h.expiry > p.height:
				if all.IsZero() || h.arrived.Before(all) {
					all = h.arrived
				}
				if h.cleared && (cleared.IsZero() || h.arrived.Before(cleared)) {
					cleared = h.arrived
				}
			}
		}
	}
	return cleared, all
}
