package execute_test

import (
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
