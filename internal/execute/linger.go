package execute

import (
	"context"
	"slices"
	"time"

	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/rules/order"
)

// lingerStep is how often a proposer without work looks for some. It is the least time between a lane's batches.
const lingerStep = 5 * time.Millisecond

// linger waits while a height would be empty, for as long as the round allows. Every height costs each node some CPU
// and a certificate's storage, so an idle chain should make few. It leaves half of the round's time for what may come last.
func (x *Executor) linger(ctx context.Context, round contract.Round) {
	until := round.Deadline.Add(-round.Budget.Build / 2)
	if round.Linger.Before(until) {
		until = round.Linger
	}
	if time.Until(until) <= 0 {
		return
	}
	h, err := x.awaitOpen(ended, round.Height, isOf(round))
	if err != nil || h.hasBacklog() {
		return
	}
	for time.Until(until) > 0 && x.lanes.Waiting(round.Number, round.Failed, h.batchesBelow()) == 0 {
		if !wait.Sleep(ctx, min(lingerStep, time.Until(until))) {
			return
		}
	}
}

// hasBacklog reports whether the heights below may have left work to settle.
func (h *openHeight) hasBacklog() bool {
	if h.below == nil {
		return true
	}
	left := h.below.settlement.Left()
	return left.Waiting.Len() > 0 || slices.ContainsFunc(left.Queues, func(queue []*order.Segment) bool { return len(queue) > 0 })
}
