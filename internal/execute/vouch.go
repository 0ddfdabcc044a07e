package execute

import (
	"context"
	"errors"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/consensus/engine/contract"
)

// furtherWaits is how many more of a round's waits for data a block gets that others have vouched for.
const furtherWaits = 4

// awaitPlan waits for a proposal's data and for the height below, and checks all that needs no application.
//
// If over a third have prevoted for the block while no quorum has prevoted at all, the round needs this
// vote, and a nil one would only throw it away. So the wait goes on. Those of late rounds grow anyway.
func (x *Executor) awaitPlan(ctx context.Context, round contract.Round, m *format.Manifest) (*openHeight, *plan, error) {
	usual, cancel := context.WithTimeout(ctx, round.Budget.Data)
	defer cancel()
	h, p, err := x.tryPlan(usual, round, m)
	if !errors.Is(err, context.DeadlineExceeded) || round.Number >= budget.BriskRounds || !isClosed(round.Vouched) || isClosed(round.Prevoted) {
		return h, p, err
	}
	further, cancel := context.WithTimeout(ctx, furtherWaits*round.Budget.Data)
	defer cancel()
	go func() {
		select {
		case <-round.Prevoted:
			cancel()
		case <-further.Done():
		}
	}()
	h, p, again := x.tryPlan(further, round, m)
	if errors.Is(again, context.Canceled) {
		return nil, nil, err
	}
	return h, p, again
}

func (x *Executor) tryPlan(ctx context.Context, round contract.Round, m *format.Manifest) (*openHeight, *plan, error) {
	h, err := x.awaitOpen(ctx, m.Height, nil)
	if err != nil {
		return nil, nil, err
	}
	fetch := x.fetchPlan
	if round.Valid {
		fetch = x.pursuePlan
	} else if x.isOverAllowance(round.Proposer, m) {
		return nil, nil, errOverAllowance
	}
	p, err := fetch(ctx, h, m, round)
	return h, p, err
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
