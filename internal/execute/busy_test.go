package execute_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/budget"
)

// A busyChain has heights of 125 ms on the engine's own budget. Each cut brings some applications
// singles of 10 ms, for a share of the time that has passed.
type busyChain struct {
	*cluster
	apps    []string
	share   float64
	paid    time.Time // up to when the singles have been sent
	longest time.Duration
}

func newBusyChain(t *testing.T, share float64, apps ...string) *busyChain {
	g := vaultGenesis(4)
	g.BlockInterval.Duration = 125 * time.Millisecond
	c := &busyChain{cluster: newCluster(t, g), apps: apps, share: share}
	c.decide(0)
	c.paid = time.Now().Add(-400 * time.Millisecond) // A burst puts them behind.
	return c
}

func (c *busyChain) playHeight() {
	const call = 10
	began, each := time.Now(), time.Duration(float64(call*time.Millisecond)/c.share)
	calls := began.Sub(c.paid) / each
	c.paid = c.paid.Add(calls * each)
	for _, app := range c.apps {
		c.submit(slices.Repeat([][]format.Leg{{leg(app, "work", 0, call)}}, int(calls))...)
	}
	round := c.round(0)
	round.Budget = budget.For(c.meter.Measures(max(c.nodes[0].Work(round.Height, 0, 0), c.genesis.BlockInterval.Duration/4)), 0)
	round.Deadline = began.Add(round.Budget.Build)
	m := must.Get(format.ParseManifest(must.Get(c.nodes[0].Propose(context.Background(), round))))
	if votes := c.votes(0, m); votes < 4 {
		c.t.Fatalf("height %d got %d votes", m.Height, votes)
	}
	c.longest = max(c.longest, time.Since(began))
	c.announce(m)
	time.Sleep(max(c.genesis.BlockInterval.Duration-time.Since(began), linkDelay))
}

func TestABusyApplicationStarvesNoBundle(t *testing.T) {
	for name, apps := range map[string][]string{"one is busy": {"a"}, "both are": {"a", "b"}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newBusyChain(t, 0.95, apps...)
				for range 3 {
					c.playHeight()
					ids := c.submit(touching("a", "b"))
					for range 8 {
						c.playHeight()
					}
					c.expectApplied(ids)
				}
			})
		})
	}
}

func TestNobodyWaitsForABusyApplicationInVain(t *testing.T) {
	for name, want := range map[string]struct {
		share  float64
		bundle []format.Leg
	}{
		"no bundle touches it": {0.95, touching("b", "c")},
		"it cannot catch up":   {3, touching("a", "b")},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newBusyChain(t, want.share, "a")
				for range 16 {
					c.submit(want.bundle)
					c.playHeight()
				}
				if most := 150 * time.Millisecond; c.longest > most {
					t.Errorf("a height took %v, and should take at most %v", c.longest, most)
				}
				time.Sleep(10 * time.Second) // for the backlog
			})
		})
	}
}

func TestCostlySinglesHoldUpNoOtherApplicationAndStillSettle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyChain(t, 0.6, "a")
		for range 8 { // Its copy is caught up by then, and its pace is known.
			c.submit(touching("b"))
			c.playHeight()
		}
		c.longest = 0
		own := c.submit(touching("a"))
		for range 8 {
			others := c.submit(touching("b"))
			c.playHeight()
			c.expectApplied(others)
		}
		if c.expectApplied(own); c.longest > 30*time.Millisecond {
			t.Errorf("a height took %v", c.longest)
		}
	})
}
