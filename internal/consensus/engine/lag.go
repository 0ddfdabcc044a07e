package engine

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// A validator lags if it was outrun at so many of its last 64 verifications.
	laggingAt = 4
	// None counts that ends within leastLag of the proposal's arrival. On quick links somebody is always last.
	leastLag = 40 * time.Millisecond
)

// A lag is how a validator's own verifications compare with the others'.
//
// A machine that has lost a third of its time to its host still votes, mostly unneeded. As a proposer it would hold
// everyone up for over a second before it was replaced. So it leaves the terms that it draws to their deputies.
// The measure is relative, so that a load which slows all validators alike makes none of them lag.
type lag struct {
	outrun atomic.Uint64 // a bit for each verification

	// These belong to the roll call: who has built the last heights, and since when.
	builder int
	since   time.Time
}

// note is told after each verification whether the votes of most others have come meanwhile.
func (l *lag) note(outrun bool) {
	history := l.outrun.Load() << 1
	if outrun {
		history |= 1
	}
	l.outrun.Store(history)
}

func (l *lag) isLong() bool { return bits.OnesCount64(l.outrun.Load()) >= laggingAt }

func (l *lag) follow(builder int, now time.Time) {
	if builder != l.builder || l.since.IsZero() {
		l.builder, l.since = builder, now
	}
}

// declines reports whether to leave a term to its deputy. If many lagged, one could otherwise stay for good.
func (l *lag) declines(now time.Time) bool { return l.isLong() && now.Sub(l.since) < longestTenure }
