package execute_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/budget"
)

// proposeOnBudget proposes with the budget that an engine would give, and fails if that is not kept.
func (c *cluster) proposeOnBudget(proposer int) *format.Manifest {
	c.t.Helper()
	round := c.round(proposer)
	work := max(c.nodes[proposer].Work(round.Height, round.Number, round.Failed), c.genesis.BlockInterval.Duration/4)
	round.Budget = budget.For(budget.Measures{Trip: linkDelay, Work: work}, 0)
	round.Deadline = time.Now().Add(round.Budget.Build)
	manifest := must.Get(c.nodes[proposer].Propose(context.Background(), round))
	if late := time.Since(round.Deadline); late > 0 {
		c.t.Fatalf("height %d was proposed %v after its deadline", round.Height, late)
	}
	return must.Get(format.ParseManifest(manifest))
}

// The applications stall one after another, each in the next stage of the build.
func TestTheProposerKeepsItsDeadlineHoweverManyApplicationsStall(t *testing.T) {
	for gap := time.Duration(0); gap < 150*time.Millisecond; gap += 7 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			c := newTimedCluster(t, shortInterval, 3*time.Millisecond)
			for _, name := range vaults {
				c.submit(touching(name), touching(name, "mint"))
			}
			for i, name := range vaults {
				time.AfterFunc(time.Duration(i)*gap, func() { c.nodes[0].process(name).stall(3 * time.Second) })
			}
			m := c.proposeOnBudget(0)
			if len(m.Cut) != len(vaults) || !c.nodes[1].Verify(t.Context(), c.round(0), m.Encode()) {
				t.Errorf("with %v between the stalls, it proposed %+v", gap, m)
			}
		})
	}
}

func TestBundlesThatMissedADeadlineGetMoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTimedCluster(t, shortInterval, 0)
		ids := c.submit([]format.Leg{leg("a", "work", 0, 140), leg("b", "touch", 0, 0)})
		for height := range 3 {
			m := c.proposeOnBudget(height % 2)
			c.votes(height%2, m)
			c.commit(m)
		}
		c.expectApplied(ids)
	})
}

// An application that is waited for makes builds long, and long builds make the wait longer.
func TestOneApplicationCannotStretchTheWaitForItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTimedCluster(t, shortInterval, 0)
		for height := range uint64(50) {
			c.submit([]format.Leg{leg("a", "work", 0, min(20*height, 800))})
			bystander := c.submit(touching("b"))
			c.decideWithin(600 * time.Millisecond)
			c.expectApplied(bystander)
		}
	})
}

// Work does not foresee what a burst of bundles costs, so its first height has too little
// time. The next ones must have enough, although each begins afresh.
func TestABurstOfBundlesSettlesWithinTheDeadlines(t *testing.T) {
	ordinary := []format.Leg{leg("mint", "lend", 0, 1), leg("a", "toil", 0, 70), leg("mint", "repay", 0, 0)}
	for name, burst := range map[string]struct {
		callTime         time.Duration
		bundles, heights int
	}{
		"on a slow machine": {time.Millisecond / 2, 3500, 3},
		"with slow calls":   {40 * time.Millisecond, 1500, 4},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTimedCluster(t, shortInterval, burst.callTime)
				ids := c.submit(copies(burst.bundles, ordinary...)...)
				for height := range burst.heights {
					c.decide(height % 2)
				}
				c.expectApplied(ids)
			})
		})
	}
}
