package execute

import (
	"slices"
	"time"

	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/rules/order"
)

// Each height costs a validator the same calls, votes and syncs however little it holds, and a certificate's storage.
// So short heights are not worth having while there is no work, or while a validator is short of CPU. That one asks for relief, and one is enough:
// once a third fails, every vote waits until it has caught up. A liar can so add the difference between the two intervals to each wait, and no more.
// See journal/decisions/pace.md.

// reliefMemory is for how long after it has last trailed a validator asks, if it stays strained.
const reliefMemory = time.Minute

// Lingers reports whether a height had better be put off.
func (x *Executor) Lingers(round contract.Round) bool {
	if x.standings.powerSaying(flagNeedsRelief, x.history.Book().Now(), time.Now()) > 0 {
		return true
	}
	h, err := x.awaitOpen(ended, round.Height, isOf(round))
	return err == nil && !h.hasBacklog() && x.lanes.Waiting(0, 0, h.batchesBelow()) == 0
}

// needsRelief is called at each period, on one goroutine. It goes by half the lag at which a node trails, to act before that.
func (x *Executor) needsRelief() bool {
	switch {
	case !x.Strained():
		x.laggedAt = time.Time{}
	case x.lags(x.nearHeights() / 2):
		x.laggedAt = time.Now()
	}
	return time.Since(x.laggedAt) < reliefMemory || x.lanes.Saturated()
}

// hasBacklog reports whether the heights below may have left work to settle.
func (h *openHeight) hasBacklog() bool {
	if h.below == nil {
		return true
	}
	left := h.below.settlement.Left()
	return left.Waiting.Len() > 0 || slices.ContainsFunc(left.Queues, func(queue []*order.Segment) bool { return len(queue) > 0 })
}
