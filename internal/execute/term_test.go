package execute_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/consensus/engine/contract"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/mesh"
)

// leftOutBy has a validator build some heights, and returns for how long a voter then says that work has been left out.
func (c *cluster) leftOutBy(proposer, heights int) (waited time.Duration) {
	for range heights {
		m := c.propose(proposer)
		c.votes(proposer, m)
		waited = 0
		if since := c.nodes[2].LeftOut(m.Height); !since.IsZero() {
			waited = time.Since(since) + time.Nanosecond
		}
		c.commit(m)
	}
	return waited
}

func TestVotersNoticeAProposerThatKeepsLeavingOutAnApplication(t *testing.T) {
	for name, apps := range map[string][]string{"a single": {"a"}, "a bundle": {"a", "b"}} {
		synctest.Test(t, func(t *testing.T) {
			c := withATrailingCopy(t)
			for _, n := range c.nodes { // Their reports would do for a single.
				n.lie.Store(new(func(to mesh.Peer, _ mesh.Topic, message []byte) []byte {
					if to == 0 {
						return nil
					}
					return message
				}))
			}
			c.submit(touching(apps...))
			var waited time.Duration
			for range 4 {
				c.submit(touching("b"), touching("b"), touching("b", "c"))
				waited = c.leftOutBy(0, 1)
			}
			if waited < 2*c.genesis.BlockInterval.Duration {
				t.Errorf("%s has been left out for %v", name, waited)
			}
			if waited := c.leftOutBy(1, 1); waited > 0 {
				t.Errorf("%s is held against the next proposer", name)
			}
		})
	}
}

func TestAnApplicationThatStallsEverywhereIsNotHeldAgainstTheProposer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.decide(0)
		c.stallEverywhere("a", 4*time.Second)
		c.submit(touching("a"), touching("a", "b"))
		if waited := c.leftOutBy(0, 5); waited > 0 {
			t.Errorf("it has left work out for %v", waited)
		}
	})
}

func TestAVoterWaitsLongerOnlyForAVouchedBlockThatNeedsItsVote(t *testing.T) {
	const never = -1
	for name, want := range map[string]struct {
		round             int
		vouched, prevoted int // after so many tenths of the usual wait
		fetch, took       int // likewise
		accepted          bool
	}{
		"nobody vouches":           {0, never, never, 20, 10, false},
		"the round needs it":       {0, 5, never, 20, 30, true},
		"the round goes on":        {0, 5, 8, 20, 10, false},
		"the round goes on later":  {0, 5, 15, 20, 15, false},
		"the data does not come":   {0, 5, never, 100, 50, false},
		"a late round has no more": {budget.BriskRounds, 5, never, 20, 10, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, vaultGenesis(4))
			m, round := c.propose(0), c.laterRound(0, want.round)
			tenth := round.Budget.Data / 10
			after := func(tenths int) <-chan struct{} {
				if tenths == never {
					return nil
				}
				due := make(chan struct{})
				time.AfterFunc(time.Duration(tenths)*tenth, func() { close(due) })
				return due
			}
			round.Support = contract.Support{Vouched: after(want.vouched), Prevoted: after(want.prevoted)}
			c.fetchTime.Store(int64(want.fetch) * int64(tenth))
			began := time.Now()
			if accepted := c.nodes[1].Verify(t.Context(), round, m.Encode()); accepted != want.accepted || time.Since(began) != time.Duration(want.took)*tenth {
				t.Errorf("%s: it says %v after %v, with a wait of %v", name, accepted, time.Since(began), round.Budget.Data)
			}
		})
	}
}

// A proposer builds on each of its megablocks at once, before a quorum has run the segment that this has left over.
func TestAnApplicationThatWasLeftOutCatchesUpWithinATerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		a := slices.IndexFunc(c.genesis.Applications, func(app genesis.Application) bool { return app.Name == "a" })
		c.nodes[0].process("a").callTime.Store(int64(15 * time.Millisecond))
		for _, n := range c.nodes[1:] { // Their reports come a height late.
			n.process("a").callTime.Store(int64(60 * time.Millisecond))
			n.lie.Store(new(func(to mesh.Peer, topic mesh.Topic, message []byte) []byte {
				if to != 0 || topic != execute.ReportTopic {
					return message
				}
				handler, _ := c.nodes[0].handlers.Load(topic)
				time.AfterFunc(c.genesis.BlockInterval.Duration, func() { handler.(func(mesh.Peer, []byte))(n.self, message) })
				return nil
			}))
		}
		c.submit(touching("a"))
		c.decide(0)
		c.stallEverywhere("a", 300*time.Millisecond)
		c.submit(touching("a"), touching("a", "b"))
		m := c.propose(0)
		if m.Apps[a].Segments > 0 {
			t.Fatal("it has not been left out")
		}
		for range 8 {
			if votes := c.votes(0, m); votes != 4 {
				t.Fatalf("height %d got %d votes", m.Height, votes)
			}
			c.submit(touching("a"))
			next := c.proposeOn(m, 0)
			if c.commit(m); m.Apps[a].Legs > 0 {
				return
			}
			m = next
		}
		t.Error("its bundle still waits")
	})
}

func TestANeededVoterWaitsForACopyThatIsSlowAndNotForOneThatHangs(t *testing.T) {
	closed := make(chan struct{})
	close(closed)
	for name, k := range map[string]struct {
		support      contract.Support
		hangs, votes bool
	}{
		"it is needed":           {support: contract.Support{Vouched: closed}, votes: true},
		"nobody has the results": {},
		"a quorum has prevoted":  {support: contract.Support{Vouched: closed, Prevoted: closed}},
		"its copy hangs":         {support: contract.Support{Vouched: closed}, hangs: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, vaultGenesis(4))
			voter, waits := c.nodes[1], c.round(0).Budget
			if !k.hangs {
				voter.process("a").callTime.Store(int64(waits.Results * 3 / 2))
			}
			c.submit(touching("a"))
			c.decide(0)
			time.Sleep(time.Second)
			c.nodes[3].stop() // so that the others' reports are no quorum
			if k.hangs {
				voter.process("a").stall(4 * time.Second)
			}
			c.submit(touching("a"))
			m, round, began := c.propose(0), c.round(0), time.Now()
			round.Support = k.support
			votes := voter.Verify(t.Context(), round, m.Encode())
			if took := time.Since(began); votes != k.votes || !votes && took > round.Budget.Results {
				t.Errorf("%s: its vote is %t after %v", name, votes, took)
			}
		})
	}
}

func TestOnlyTheValidatorWhoseStepsAreSlowDeclinesItsTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.nodes[2].process("a").callTime.Store(int64(10 * time.Millisecond))
		for began := time.Now(); time.Since(began) < 2*time.Second; {
			c.submit(touching("a"))
			c.decide(0)
		}
		for i, node := range c.nodes {
			if first := node.Declines(0, false); first != (i == 2) || node.Declines(2, false) {
				t.Errorf("node %d declines the first round: %t, and the third: %t", i, first, node.Declines(2, false))
			}
		}
	})
}
