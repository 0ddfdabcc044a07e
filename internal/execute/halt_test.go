package execute_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/execute"
)

func (n *node) restartWithHalt(height format.Height) {
	n.stop()
	n.halt = height
	n.start()
	synctest.Wait()
}

// A snapshot or a copy of its files has taken the application there. Its program has the rules from before the upgrade.
func TestAnApplicationBeyondTheHaltHeightIsAskedNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(1))
		n := c.nodes[0]
		for range 3 {
			c.decide(0)
		}
		n.restartWithHalt(3)
		must.Get(n.QueryHeight(t.Context(), 0, 3))

		n.restartWithHalt(2)
		if _, err := n.Query(t.Context(), 0, protocol.QueryRequest{Height: 3}); !errors.Is(err, execute.ErrUnavailable) {
			t.Errorf("a query of height 3: %v", err)
		}
		if err := n.AwaitHalt(t.Context(), 0, 2); err != nil {
			t.Errorf("the node cannot halt: %v", err)
		}
	})
}

// It belongs to the next height, which is the next program's.
func TestNoDryRunRunsOnTopOfTheHaltHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(1))
		n, tx := c.nodes[0], must.Get(format.Draft{Legs: touching("a")}.Sign(clientKey))
		n.restartWithHalt(2)
		c.decide(0)
		must.Get(n.DryRun(t.Context(), tx))

		c.decide(0)
		if trace, err := n.DryRun(t.Context(), tx); err == nil {
			t.Errorf("a dry run on top of height %d", trace.Height)
		}
	})
}

// newClusterThatCannotUndo has one node, whose application c cannot undo work.
func newClusterThatCannotUndo(t *testing.T) (*cluster, *node) {
	g := vaultGenesis(1)
	g.Applications[partOf("c")].SinglesOnly = true
	c := newCluster(t, g)
	return c, c.nodes[0]
}

// Other copies may have run the segment already, and cannot take that back for the next program.
func TestWhatIsOrderedUpToTheHaltHeightRunsBeforeTheUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n := newClusterThatCannotUndo(t)
		n.restartWithHalt(2)
		c.decide(0)
		c.submit(touching("c"))
		c.decide(0)
		c.expectSingles("c", 1)
	})
}

// The node has three heights, and no peer has the fourth, although the chain is far ahead.
func TestAReplayCommitsTheLastHeightOfAStrandedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(1))
		n := c.nodes[0]
		for range 3 {
			c.decide(0)
		}
		n.stop()
		n.restart("a", vault)
		c.unfetched.Store(1000)
		n.start()
		time.Sleep(time.Minute)
		if height := n.Status().Applications[partOf("a")].Height; height != 3 {
			t.Errorf("the application has committed height %d", height)
		}
	})
}

func TestAHaltWaitsForTheBacklogOfAnApplicationThatCannotUndo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n := newClusterThatCannotUndo(t)
		n.restartWithHalt(2)
		c.decide(0)
		n.process("c").callTime.Store(int64(time.Minute))
		c.submit(touching("c"))
		c.decide(0)
		if err := n.AwaitHalt(t.Context(), partOf("c"), 2); err != nil {
			t.Fatal(err)
		}
		c.expectSingles("c", 1)
	})
}

// The application has lost its data, and its earlier program replays up to the upgrade on a node that has passed that.
func TestAnEarlierProgramRunsTheBacklogOfTheHaltHeightAndNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n := newClusterThatCannotUndo(t)
		c.decide(0)
		c.submit(touching("c"))
		c.decide(0)
		c.decide(0)
		c.submit(touching("c"), touching("c"))
		c.decide(0)
		n.stop()
		n.restart("c", vault)
		n.process("c").singles.Store(0)
		n.halt = 2
		n.start()
		if err := n.AwaitHalt(t.Context(), partOf("c"), 2); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		c.expectSingles("c", 1)
	})
}

// The node is beyond the halt height, and the heights since have run nothing in the application. So the
// earlier program has the state from which a later segment starts.
func TestAnEarlierProgramRunsNoSegmentThatWasOrderedAfterTheHaltHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n := newClusterThatCannotUndo(t)
		n.restartWithHalt(2)
		for range 3 {
			c.decide(0)
		}
		c.submit(touching("c"))
		c.decide(0)
		time.Sleep(time.Minute)
		c.expectSingles("c", 0)
	})
}

// The fourth node is upgraded by hand before its copy has run the segment of the halt height. That copy must
// stay where the earlier program can take it, and a snapshot helps it only once the segment is settled.
func TestACopyThatRefusesTheBacklogOfAnUpgradeStaysAtTheHaltHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		g.Applications[partOf("c")].SinglesOnly = true
		c := newCluster(t, g)
		late := c.nodes[3]
		c.decide(0)
		for _, n := range c.nodes {
			n.process("c").stall(time.Minute)
		}
		c.submit(touching("c"))
		c.decide(0)
		late.stop()
		late.process("c").stall(0)
		late.process("c").rulesFrom.Store(3)
		late.start()
		expect := func(want protocol.Refusal) {
			t.Helper()
			time.Sleep(time.Second)
			height := must.Get(late.process("c").Info(t.Context())).Height
			if got := c.refusal.Load(); height != 2 || got != want {
				t.Errorf("the copy is at height %d, and catch-up is told %+v, not %+v", height, got, want)
			}
		}
		c.decide(0)
		expect(protocol.Refusal{Ordered: 2})

		time.Sleep(time.Minute)
		c.decide(0)
		expect(protocol.Refusal{Ordered: 2, SettledBy: 4})
	})
}

func TestANodeHaltsBesideATransactionThatCrashesTheEarlierProgram(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n := newClusterThatCannotUndo(t)
		n.restartWithHalt(2)
		c.decide(0)
		n.process("c").crashes.Store(true)
		c.submit(touching("c"))
		c.decide(0)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		if err := n.AwaitHalt(ctx, partOf("c"), 2); err != nil {
			t.Errorf("it still waits after ten minutes")
		}
	})
}

// Two nodes stand at the halt height. The others are upgraded, and have run the backlog's last segment again by their new rules.
func TestTheEarlierProgramsReportsRaiseNoAlarmAfterTheHaltHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		g.Applications[partOf("c")].SinglesOnly = true
		c := newCluster(t, g)
		for _, n := range c.nodes[:2] {
			n.restartWithHalt(2)
		}
		time.Sleep(5 * time.Second)
		c.decide(2)
		c.submit([]format.Leg{leg("c", "take", 0, 0)})
		c.decide(2)
		time.Sleep(time.Second)
		for _, n := range c.nodes[2:] {
			n.restart("c", wrongVault(500))
		}
		for range 20 {
			time.Sleep(time.Second)
			for _, n := range c.nodes {
				if s := n.Status().Applications[partOf("c")]; s.Alarm != nil || s.Split || s.Disputed {
					t.Errorf("node %d raises it", n.self)
					return
				}
			}
		}
	})
}
