// Package lull keeps work from being ordered at a time from before a pause of the chain.
//
// A megablock's time is the median of the precommits two heights below it, or more by [contract.Round.Lag]. So the first heights after
// a pause are dated before it. A validator proposes and accepts no new work in those. This changes
// only what it votes for, and never a result.
package lull

import (
	"context"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/engine/contract"
)

const (
	// leastPause and two block intervals make the shortest wait for a height that counts as a pause.
	leastPause = 5 * time.Second
	// staleHeights counts the height that was open and the next, whose times were fixed before the
	// pause, and a third, since most precommits of the open one may be from before it too.
	staleHeights = 3
	// quickHeights in a row show that the network is not slow. Fewer can be one height's end and the next one's start.
	quickHeights = 3
	// slowHeights, which one halt cannot make, count for slowPauses at least. The wait is
	// then eight times the least, which covers a height over the slowest links.
	slowHeights = 3
	slowPauses  = 4
)

// A watch knows which heights follow a pause. It is pure.
type watch struct {
	least time.Duration
	// pauses counts those since heights that could take work were quick. From the second on, each doubles the
	// wait that counts as the next, or a network whose every height is slow would never order anything.
	pauses int
	quick  int // the latest heights that were no pause
	slow   int // the heights that took over the least wait, since pauses was zero

	height  format.Height // the highest that it was told of
	began   time.Time     // when that was
	firm    format.Height // the highest less its lag, which only a decision can raise
	since   time.Time     // the same, or the last pause
	through format.Height // the last whose time may be stale
	waited  bool          // for those heights; otherwise the node has only just started
}

// note is told of each height that is being built or judged, and of its [contract.Round.Lag].
// Heights in flight begin in a burst however slowly they are decided, so only one that follows a further decision counts as quick.
func (w *watch) note(height, lag format.Height, now time.Time) {
	if w.since.IsZero() {
		w.began, w.since, w.through = now, now, height+staleHeights-1
	}
	wait := now.Sub(w.since)
	if height > w.height {
		if height > w.firm+lag {
			w.firm = height - lag
			w.quick++
		}
		if wait > w.least {
			w.quick = 0
		}
		// A proposer builds while the height below is open, so only the one before that has surely been accepted.
		if w.quick >= quickHeights && w.firm > w.through+1 {
			w.pauses, w.slow = 0, 0
		}
		if now.Sub(w.began) > w.least {
			w.slow++
		}
		w.height, w.began, w.since = height, now, now
	}
	if wait > w.least<<max(w.pauses-1, 0) {
		through := w.height + staleHeights - 1
		if through > w.through {
			w.pauses++
		}
		w.through, w.since, w.waited = through, now, true
	}
	if w.slow >= slowHeights {
		w.pauses = max(w.pauses, slowPauses)
	}
}

// Guard returns a chain that orders nothing in the heights after a start, or after a long wait for a decision.
func Guard(chain contract.Chain, blockInterval time.Duration) contract.Chain {
	return &guard{Chain: chain, watch: watch{least: leastPause + 2*blockInterval}, wall: time.Now}
}

type guard struct {
	contract.Chain
	wall func() time.Time

	mu    sync.Mutex
	watch watch
}

// judge reports whether this validator refuses new work in a round, and whether it proposes none.
//
// Its wall clock can only spare a height, so a wrong one cannot stop the ordering. A proposer that has
// waited does not ask its clock, since a voter with a fast one may be needed for the quorum.
func (g *guard) judge(round contract.Round) (refuses, idles bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.watch.note(round.Height, round.Lag, time.Now()); round.Height > g.watch.through+round.Lag {
		return false, false
	}
	looksStale := g.wall().Sub(time.UnixMilli(round.Time)) > g.watch.least
	return looksStale, looksStale || g.watch.waited
}

func (g *guard) Propose(ctx context.Context, round contract.Round) ([]byte, error) {
	_, round.Idle = g.judge(round)
	return g.Chain.Propose(ctx, round)
}

// Verify spares a block with a polka: validators may be locked on it, and a quorum has found it timely.
func (g *guard) Verify(ctx context.Context, round contract.Round, manifest []byte) bool {
	if refuses, _ := g.judge(round); refuses && !round.Polka {
		if m, err := format.ParseManifest(manifest); err != nil || len(m.Cut) > 0 || m.Transcript != (format.Hash{}) {
			return false
		}
	}
	return g.Chain.Verify(ctx, round, manifest)
}

// LeftOut blames no proposer for a height that was to be empty.
func (g *guard) LeftOut(height format.Height) time.Time {
	g.mu.Lock()
	through := g.watch.through
	g.mu.Unlock()
	if height < through+contract.Depth {
		return time.Time{}
	}
	return g.Chain.LeftOut(height)
}
