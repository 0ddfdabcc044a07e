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
)

// Relay fetches a sub-block's results from a peer, unless this node's copy
// produces them soon. One that still owes the results of the height below is not waited for.
// It reports whether it fetched them. An error is history's.
func (r *Replica) Relay(ctx context.Context, m *format.Manifest) (relayed bool, err error) {
	soon, cancel := context.WithTimeout(ctx, relayAfter)
	defer cancel()
	p := r.AwaitProgress(soon, func(p Progress) bool { return p.Answered+1 != m.Height })
	if p.Answered >= m.Height {
		return false, nil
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
