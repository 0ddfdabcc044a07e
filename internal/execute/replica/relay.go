package replica

import (
	"context"
	"time"

	"tidewater.example/megablock/format"
)

// Relaying lets a validator whose own copy is late send receipts all the same.
const (
	relayAfter   = 100 * time.Millisecond
	relayTimeout = 5 * time.Second
	// A copy on a machine that is short of CPU is waited for as long as it answers a height in each stalledAfter.
	stalledAfter = time.Second
)

// Relay fetches a sub-block's results from a peer, unless this node's copy produces them soon, or has
// computed them for its vote. One that still owes the results of the height below is not waited for.
// It reports whether it fetched them. An error is history's.
//
// But a copy that is late because its node is strained makes the results all the same. To fetch, check
// and store them as well would take the CPU that it lacks, so the node then waits while the copy gets on.
func (r *Replica) Relay(ctx context.Context, m *format.Manifest, strained bool) (relayed bool, err error) {
	soon, cancel := context.WithTimeout(ctx, relayAfter)
	defer cancel()
	p := r.AwaitProgress(soon, func(p Progress) bool { return p.Answered+1 != m.Height })
	if strained {
		p = r.awaitAnswer(ctx, m.Height)
	}
	if p.Answered >= m.Height {
		return false, nil
	}
	if results := r.salvage(m); results != nil {
		return false, r.history.AddResults(m.Height, r.Part, results)
	}
	ctx, cancel = context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	results, err := r.catchup.Results(ctx, m, r.Part)
	if err != nil {
		r.log.Debug("no peer supplied results", "height", m.Height, "error", err)
		return false, nil
	}
	return true, r.history.AddResults(m.Height, r.Part, results)
}

// awaitAnswer waits while the copy is on its way to a height's results, and returns its progress then.
func (r *Replica) awaitAnswer(ctx context.Context, height format.Height) Progress {
	onItsWay := func(p Progress) bool { return p.Running && !p.Dissenting && max(p.Answered, p.Committed) < height }
	for before := r.Progress(); ; {
		soon, cancel := context.WithTimeout(ctx, stalledAfter)
		p := r.AwaitProgress(soon, func(p Progress) bool { return !onItsWay(p) })
		if cancel(); !onItsWay(p) || p.Answered == before.Answered || ctx.Err() != nil {
			return p
		}
		before = p
	}
}
