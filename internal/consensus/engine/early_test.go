package engine

import (
	"testing"
	"time"
)

func TestEarlyBuildEndsAtTheDecision(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name            string
		took, period    time.Duration
		accepted, begin time.Duration // after the last decision
	}{
		{"a far proposer", 60 * ms, 130 * ms, 45 * ms, 65 * ms},
		{"a near one, whose block the others get no sooner", 60 * ms, 130 * ms, 5 * ms, 60 * ms},
		{"a late one", 60 * ms, 130 * ms, 300 * ms, 320 * ms},
		{"a build longer than the votes", 200 * ms, 130 * ms, 45 * ms, -75 * ms},
		{"a first turn under load", 0, 240 * ms, 45 * ms, -15 * ms},
	} {
		e := early{decision: time.Unix(1, 0), trip: 40 * ms, took: c.took, period: c.period}
		if got := e.begin(e.decision.Add(c.accepted)).Sub(e.decision); got != c.begin {
			t.Errorf("%s: the build begins at %v, want %v", c.name, got, c.begin)
		}
	}
}
