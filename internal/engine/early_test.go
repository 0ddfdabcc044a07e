package engine

import (
	"testing"
	"time"
)

func TestEarlyBuildEndsAtTheDecision(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name                  string
		accepted, took, begin time.Duration // after the last decision
	}{
		{"a far proposer", 45 * ms, 60 * ms, 65 * ms},
		{"a near one, whose block the others get no sooner", 5 * ms, 60 * ms, 60 * ms},
		{"a late one", 300 * ms, 60 * ms, 320 * ms},
		{"a build longer than the votes", 45 * ms, 200 * ms, -75 * ms},
	} {
		e := early{decision: time.Unix(1, 0), trip: 40 * ms, took: c.took}
		if got := e.begin(e.decision.Add(c.accepted)).Sub(e.decision); got != c.begin {
			t.Errorf("%s: the build begins at %v, want %v", c.name, got, c.begin)
		}
	}
}
