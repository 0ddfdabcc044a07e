package execute

import (
	"context"
	"time"

	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/engine/contract"
)

// Each height costs a validator the same calls, votes and syncs however little it holds. A starved validator that would keep up
// with long heights therefore falls behind short ones. That delays nobody until a third fails, and then everyone
// waits while it catches up. So such a validator asks for relief, and proposers make fewer heights while anyone does.
// A liar can so add the difference between the two intervals to each wait, and no more. See journal/decisions/keeping-up.md.
const (
	// reliefInterval is the least time between a proposer's cuts meanwhile.
	reliefInterval = 125 * time.Millisecond
	// reliefMemory is for how long after it has last trailed a validator asks, if it stays strained.
	reliefMemory = time.Minute
)

// needsRelief is called at each period, on one goroutine. It goes by half the lag at which a node trails, to act before that.
func (x *Executor) needsRelief() bool {
	switch {
	case !x.Strained():
		x.laggedAt = time.Time{}
	case x.lags(x.nearHeights() / 2):
		x.laggedAt = time.Now()
	}
	return time.Since(x.laggedAt) < reliefMemory
}

// relieve puts off a build while some validator asks for that, but no longer than the round lets it linger.
func (x *Executor) relieve(ctx context.Context, round contract.Round) {
	if last := x.builtAt.Load(); last != nil && x.standings.anySays(flagNeedsRelief, time.Now()) {
		x.metrics.relieved.Inc()
		wait.Sleep(ctx, min(reliefInterval-time.Since(*last), time.Until(round.Linger), time.Until(round.Deadline)-round.Budget.Build/2))
	}
	x.builtAt.Store(new(time.Now()))
}
