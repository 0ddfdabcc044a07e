package lane

import (
	"time"

	"tidewater.example/megablock/format"
)

// LeftOut returns when the oldest batch arrived that a cut should have had and has not, or the zero time.
func (l *Lanes) LeftOut(cut []*format.Batch) time.Time {
	taken := make(map[format.Hash]bool, len(cut))
	for _, b := range cut {
		taken[b.Digest] = true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pool.leftOut(taken)
}

// leftOut looks at the front of each lane, up to a quarter of an equal share of a step. Even a full cut has room for that.
func (p *pool) leftOut(taken map[format.Hash]bool) (since time.Time) {
	for i := range p.lanes {
		lane, room := &p.lanes[i], p.limits.step/len(p.lanes)/4
		for _, h := range lane.unordered {
			if lane.restricted || room < 0 {
				break
			}
			switch {
			case taken[h.Digest]:
				room -= h.weight
			case h.status != invalid && h.expiry > p.height && (since.IsZero() || h.arrived.Before(since)):
				since = h.arrived
			}
		}
	}
	return since
}
