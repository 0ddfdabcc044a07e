package execute_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/contract"
)

// proposeOn builds the height above a manifest that is not decided.
func (c *cluster) proposeOn(below *format.Manifest, proposer int) *format.Manifest {
	round := c.round(proposer)
	round.Height = below.Height + 1
	round.Time = c.timeOf(round.Height)
	round.Below = format.Sum(below.Encode())
	m := must.Get(format.ParseManifest(must.Get(c.nodes[proposer].Propose(context.Background(), round))))
	time.Sleep(linkDelay)
	synctest.Wait()
	return m
}

func (c *cluster) expectSingles(app string, want int64) {
	c.t.Helper()
	for _, n := range c.nodes {
		if ran := n.process(app).singles.Load(); ran != want {
			c.t.Fatalf("node %d has run %d singles of %s, want %d", n.self, ran, app, want)
		}
	}
}

func TestNextMegablockRunsDuringTheVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		ids := c.submit(touching("a"), touching("a", "b"))
		first := c.propose(0)
		c.votes(0, first)
		ids = append(ids, c.submit(touching("a"), touching("b", "a"))...)
		second := c.proposeOn(first, 1)
		c.expectSingles("a", 2)

		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		if c.nodes[2].Verify(ctx, contract.Round{Height: 2, Proposer: 1, Time: second.Time, Budget: c.round(1).Budget}, second.Encode()) {
			t.Fatal("a megablock was accepted before the one below it was decided")
		}
		c.commit(first)
		if votes := c.votes(1, second); votes != 4 {
			t.Fatalf("the early megablock got %d votes", votes)
		}
		c.commit(second)
		c.expectSingles("a", 2)
		c.expect(c.nodes[3], ids, "applied", "applied", "applied", "applied")
		c.auditAll()
	})
}

// Both first megablocks leave every application as it is, and a bundle waiting at the
// same position. So the second megablocks have the same transcript, for other legs.
func TestEarlyWorkOnALosingMegablockIsNotReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		proposeWithoutBundles := func() *format.Manifest {
			for _, n := range c.nodes {
				n.process("b").refuseLegs.Store(true)
				defer n.process("b").refuseLegs.Store(false)
			}
			return c.propose(0)
		}
		c.submit(touching("a", "b"))
		loser := proposeWithoutBundles()
		c.votes(0, loser)
		onLoser := c.proposeOn(loser, 1)

		c.unordered = nil
		ids := c.submit([]format.Leg{leg("a", "touch", 1, 2), leg("b", "touch", 1, 2)})
		winner := proposeWithoutBundles()
		c.votes(0, winner)
		onWinner := c.proposeOn(winner, 1)
		if onWinner.Transcript != onLoser.Transcript || onWinner.Transcript == (format.Hash{}) {
			t.Fatal("the two transcripts should be the same, and not empty")
		}
		c.commit(winner)
		if votes := c.votes(1, onLoser); votes != 0 {
			t.Fatalf("what was built on the loser got %d votes", votes)
		}
		if votes := c.votes(1, onWinner); votes != 4 {
			t.Fatalf("what was built on the winner got %d votes", votes)
		}
		c.commit(onWinner)
		c.expect(c.nodes[3], ids, "applied")
		c.auditAll()
	})
}

func TestSinglesOnlyApplicationRunsNothingEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		g.Applications[partOf("c")].SinglesOnly = true
		c := newCluster(t, g)
		c.submit(touching("c"))
		loser := c.propose(0)
		c.votes(0, loser)
		c.submit(touching("a"))
		c.proposeOn(loser, 1)
		c.expectSingles("c", 0)

		c.unordered = nil
		c.decide(2)
		c.decide(3)
		c.expectSingles("c", 0)
	})
}
