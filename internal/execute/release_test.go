package execute_test

import (
	"testing"
	"testing/synctest"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
)

// A release before a format has rejected a vote for it. That must replay, and no proposer may do the same today.
func TestAnEarlyVoteForAFormatKeepsItsRejection(t *testing.T) {
	earlyVoteKeepsItsRejection(t, genesis.Format3, order.BeforeFormat3)
	earlyVoteKeepsItsRejection(t, genesis.Format4, order.BeforeFormat4)
}

func earlyVoteKeepsItsRejection(t *testing.T, version uint64, release order.Release) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(1)
		g.Validators[0].NodeKey = format.AddressOf(keyFrom(100))
		c := newCluster(t, g)
		c.submitAs(keyFrom(100), []format.Leg{order.AdoptLeg(format.AddressOf(keyFrom(200)), nil)})
		for range genesis.FirstNotice {
			c.decide(0)
		}
		vote := client.Vote(1, client.NodeLeg("set", format.Text("format"), format.Uint(version)))
		early := c.submitAs(keyFrom(200), vote)
		m := c.propose(0)
		m.Node = c.nodes[0].NodeBy(release, m, must.Get(c.Batches(t.Context(), m.Cut, 0)))
		m.Root = m.CombinedRoot()
		if c.votes(0, m) > 0 {
			t.Error("a validator votes for the old rejection")
		}
		c.commit(m)
		c.expect(c.nodes[0], early, "1 unsupported")
		timely := c.submitAs(keyFrom(200), vote)
		c.decide(0)
		c.expectApplied(timely)
	})
}
