package execute_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/report"
)

// A node votes as soon as its own state is at the tip, and proposers must not count on its copies yet.
func TestACopyThatStillReplaysIsCalledLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		var late atomic.Bool
		n := c.nodes[3]
		n.alterStandings(func(_ mesh.Peer, s *report.Standing) {
			if s.Part == partOf("a") {
				late.Store(s.Late)
			}
		})
		n.process("a").stall(time.Minute)
		for range replica.NearHeights + 1 {
			c.submit(touching("a"))
			c.decide(0)
		}
		if time.Sleep(time.Second); !late.Load() {
			t.Error("a copy that is far behind its node is said to be on time")
		}
		if time.Sleep(time.Minute); late.Load() {
			t.Error("it is still called late once it has caught up")
		}
	})
}

// A validator has missed fewer heights than reads reach, so by that rule it would hash them all.
func TestAReturningNodeHashesOnlyTheHeightsThatArePromised(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		g.BlockInterval.Duration = genesis.DefaultBlockInterval
		c := newCluster(t, g)
		n, missed := c.nodes[3], genesis.ReadHeights(g.BlockInterval.Duration)-1
		n.stop()
		for range missed {
			c.submit(touching("a"))
			c.commit(c.propose(0))
		}
		seals := &n.process("a").seals
		seals.Store(0)
		n.start()
		time.Sleep(time.Second)
		c.audit(n)
		if got := seals.Load(); got > int64(missed/2) {
			t.Errorf("it hashed %d times for %d heights", got, missed)
		}
		for height := missed - g.PromisedHeights(); height <= missed; height++ {
			if _, err := n.Query(t.Context(), partOf("a"), protocol.QueryRequest{Height: height, Key: []byte{1}}); err != nil {
				t.Fatalf("height %d of %d: %v", height, missed, err)
			}
		}
	})
}

func TestAReturningProposerPassesFirstRoundsWhileACopyReplays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		n := c.nodes[3]
		n.stop()
		for range 2 * genesis.NewBook(c.genesis).MaxLag() {
			c.submit(touching("a"))
			c.commit(c.propose(0))
		}
		n.process("a").stall(10 * time.Second)
		n.start()
		synctest.Wait()
		proposes := func(round int) bool {
			_, err := n.Propose(t.Context(), c.laterRound(3, round))
			return err == nil
		}
		if !n.Ready() {
			t.Error("it does not vote")
		}
		for round := range budget.BriskRounds + 1 {
			if got := proposes(round); got != (round == budget.BriskRounds) {
				t.Errorf("it proposes in round %d: %t", round, got)
			}
		}
		time.Sleep(10 * time.Second)
		if synctest.Wait(); !proposes(0) {
			t.Error("it still passes once the copy has caught up")
		}
	})
}

func TestAnApplicationThatIsBehindHasSeveralHeightsReadAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const heights, read = 100, 50 * time.Millisecond
		c := newCluster(t, vaultGenesis(1))
		for range heights {
			c.submit(touching("a"))
			c.decide(0)
		}
		n := c.nodes[0]
		n.stop()
		n.restart("a", vault)
		n.reads.Store(0)
		n.readTime.Store(int64(read))
		n.start()
		time.Sleep(heights * read / 2)
		if s := n.Status().Applications[partOf("a")]; s.Height != heights || n.reads.Load() > heights {
			t.Errorf("it is at height %d, after %d reads from history", s.Height, n.reads.Load())
		}
	})
}

// The application may hang on every validator, and then each would pass from its next absence on.
func TestACopyThatHangsDoesNotCostAReturningProposerEveryTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		n := c.nodes[3]
		n.stop()
		for range 2 * genesis.NewBook(c.genesis).MaxLag() {
			c.submit(touching("a"))
			c.commit(c.propose(0))
		}
		n.process("a").stall(time.Hour)
		n.start()
		for range genesis.NewBook(c.genesis).MaxLag() + c.genesis.Window {
			c.commit(c.propose(0))
		}
		synctest.Wait()
		if _, err := n.Propose(t.Context(), c.laterRound(3, 0)); err != nil {
			t.Errorf("a window of heights later it still passes: %v", err)
		}
	})
}

func TestAProposerThatLacksTwoHeightsPassesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.decide(0)
		round, began := c.round(0), time.Now()
		round.Height += 2
		if _, err := c.nodes[0].Propose(t.Context(), round); err == nil || time.Since(began) > 0 {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

// Nobody votes on those heights any more, and a third that returns together would send each validator thousands.
func TestAReturningNodeSendsNoReportsOfTheHeightsThatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		n := c.nodes[3]
		n.stop()
		for range c.genesis.PromisedHeights() {
			c.submit(touching("a"))
			c.commit(c.propose(0))
		}
		var reports atomic.Int64
		n.alterStandings(func(to mesh.Peer, s *report.Standing) {
			if to == 0 {
				reports.Add(int64(len(s.Reports)))
			}
		})
		n.start()
		time.Sleep(time.Second)
		c.audit(n)
		if got := reports.Load(); got > 2*int64(genesis.NewBook(c.genesis).MaxLag()) {
			t.Errorf("%d reports", got)
		}
	})
}

func TestAReturningProposerDoesNotPassForACopyThatTakesNoBundles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		g.Applications[partOf("a")].SinglesOnly = true
		g.Applications[partOf("a")].Holdings = nil
		c := newCluster(t, g)
		n := c.nodes[3]
		n.stop()
		for range 2 * genesis.NewBook(g).MaxLag() {
			c.submit(touching("a"))
			c.commit(c.propose(0))
		}
		n.process("a").stall(10 * time.Second)
		n.start()
		synctest.Wait()
		if _, err := n.Propose(t.Context(), c.laterRound(3, 0)); err != nil {
			t.Error(err)
		}
	})
}

// Its lag may be everyone's, and late rounds must not all be passed.
func TestAProposerThatLacksTwoHeightsPassesOnlyBriskRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.decide(0)
		for number := range budget.BriskRounds + 1 {
			round := c.laterRound(0, number)
			round.Height += 2
			_, err := c.nodes[0].Propose(t.Context(), round)
			if errors.Is(err, execute.ErrCatchingUp) != (number < budget.BriskRounds) {
				t.Errorf("round %d: %v", number, err)
			}
		}
	})
}

// It may still lack links and lanes, and would then leave their batches out for a whole term.
func TestAValidatorThatHasJustCaughtUpLeavesItsTermsToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		g.BlockInterval.Duration = time.Second
		c := newCluster(t, g)
		n := c.nodes[3]
		decide := func(heights int) {
			for range heights {
				c.commit(c.propose(0))
			}
			synctest.Wait()
		}
		n.stop()
		decide(10)
		n.start()
		decide(10)
		if !n.Declines(0, false) || !n.Declines(1, false) || n.Declines(2, false) || c.nodes[0].Declines(0, false) {
			t.Error("it would lead or deputize at once, or the wrong turns are declined")
		}
		if decide(64); n.Declines(0, false) {
			t.Error("it goes on declining")
		}
	})
}
