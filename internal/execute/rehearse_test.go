package execute_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
)

func TestTheNextProposerScoutsWhileTheMegablockBelowIsVotedOn(t *testing.T) {
	const callTime = 4 * time.Millisecond
	long := []format.Leg{leg("mint", "lend", 0, 1), leg("a", "touch", 0, 0), leg("b", "touch", 0, 0), leg("mint", "repay", 0, 0)}
	synctest.Test(t, func(t *testing.T) {
		c := newTimedCluster(t, shortInterval, callTime)
		c.submitAs(keyOf(1), copies(600, long...)...)
		m := c.propose(0)
		ids := c.submitAs(keyOf(2), copies(200, long...)...)
		c.votes(0, m)
		c.commit(m)
		// One pass corrects the guesses, one settles them, and one call confirms them.
		c.decideWithin(3 * callTime)
		c.expectApplied(ids)
	})
}

// The rehearsal sees neither the singles of its own cut, nor the bundles that run before each.
func TestGuessesFromAnotherStateChangeNoResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTimedCluster(t, shortInterval, 0)
		c.submitAs(keyOf(1), copies(600, touching("a", "b")...)...)
		m := c.propose(0)
		var ids []format.ID
		for seed := range 150 {
			ids = append(ids, c.submitAs(keyOf(seed), someLegs().Example(seed))...)
		}
		c.votes(0, m)
		c.commit(m)
		c.decide(1)
		for _, id := range ids {
			if c.nodes[0].outcome(id) == "pending" {
				t.Fatalf("%v is still pending", c.txs[id].Legs)
			}
		}
		c.audit(c.nodes[0])
	})
}

func TestOnlyTheNextProposerRehearsesAndOnlyForItsTurn(t *testing.T) {
	for name, test := range map[string]struct {
		before func(*cluster, *format.Manifest)
		want   bool
	}{
		"it is next":        {func(*cluster, *format.Manifest) {}, true},
		"it is not next":    {nil, false},
		"its turn is late":  {func(*cluster, *format.Manifest) { time.Sleep(2 * time.Second) }, false},
		"its turn has gone": {func(c *cluster, m *format.Manifest) { c.commit(m); c.decide(0) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTimedCluster(t, shortInterval, 0)
				n := c.nodes[1]
				n.neverProposes.Store(test.before == nil)
				c.submitAs(keyOf(1), copies(600, touching("a", "b")...)...)
				m := c.propose(0)
				if c.votes(0, m); test.before != nil {
					test.before(c, m)
				}
				c.submit(touching("b", "c"))
				time.Sleep(linkDelay)
				if got := n.process("c").legCalls.Load() > 0; got != test.want {
					t.Errorf("it rehearses: %t", got)
				}
			})
		})
	}
}

// No megablock below has had this node rehearse.
func TestAProposerScoutsItsOwnCutWhileTheSegmentsRun(t *testing.T) {
	const callTime, segments = 4 * time.Millisecond, 60 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c := newTimedCluster(t, shortInterval, callTime)
		c.submit([]format.Leg{leg("c", "work", 0, uint64((segments - callTime).Milliseconds()))})
		ids := c.submitAs(keyOf(1), copies(600, loan(4)...)...)
		// Each of two windows takes two passes, and one call confirms them.
		c.decideWithin(segments + 5*callTime)
		c.expectApplied(ids)
	})
}

func TestAProposerScoutsEvenAFewBundlesWhileTheSegmentsRun(t *testing.T) {
	const callTime, segments = time.Millisecond, 6 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c := newTimedCluster(t, shortInterval, callTime)
		c.submit([]format.Leg{leg("c", "work", 0, uint64((segments - callTime).Milliseconds()))})
		ids := c.submitAs(keyOf(1), copies(20, loan(4)...)...)
		c.decideWithin(segments + 3*callTime) // two passes and the seal
		c.expectApplied(ids)
	})
}

// The guesses are of every kind, and the rehearsal ends in the middle of a pass, or while a call of it hangs.
func TestTheWorstCutIsRehearsedWithinTheDeadlineAndChangesNoResult(t *testing.T) {
	padded := loan(format.MaxLegs)
	padded[8].Call = make([]byte, format.MaxBundleCallBytes-500)
	synctest.Test(t, func(t *testing.T) {
		c := newTimedCluster(t, shortInterval, 2*time.Millisecond)
		c.submit([]format.Leg{leg("mint", "work", 0, 45)})
		c.submitAs(keyOf(1), []format.Leg{leg("c", "sleep", 0, 2), leg("b", "touch", 0, 0)})
		var ids []format.ID
		for seed := range 200 {
			legs := someLegs().Example(seed)
			ids = append(ids, c.submitAs(keyOf(2+seed), loan(format.MaxLegs), padded, append(legs, touching("a")...))...)
		}
		isPending := func(id format.ID) bool { return c.nodes[0].outcome(id) == "pending" }
		for c.decide(0); slices.ContainsFunc(ids, isPending); c.decide(int(c.Newest()) % 2) {
			if c.Newest() > 15 {
				t.Fatal("some are still pending")
			}
		}
		c.audit(c.nodes[0])
	})
}

// loan returns a bundle that carries a purse through so many legs.
func loan(legs int) []format.Leg {
	through := slices.Repeat([]string{"a", "b"}, legs)[:legs-2]
	return slices.Concat([]format.Leg{leg("mint", "lend", 0, 1)}, touching(through...), []format.Leg{leg("mint", "repay", 0, 0)})
}
