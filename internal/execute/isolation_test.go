package execute_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/order"
	"tidewater.example/megablock/internal/rules/report"
)

func touching(apps ...string) (legs []format.Leg) {
	for _, app := range apps {
		legs = append(legs, leg(app, "touch", 0, 1))
	}
	return legs
}

func (c *cluster) expect(n *node, ids []format.ID, want ...string) {
	c.t.Helper()
	for i, id := range ids {
		if got := n.outcome(id); got != want[i] {
			c.t.Fatalf("height %d, node %d: transaction %d is %s, want %s", c.Newest(), n.self, i, got, want[i])
		}
	}
}

func (c *cluster) auditAll() {
	c.t.Helper()
	for _, n := range c.nodes {
		c.audit(n)
	}
}

func TestSlowApplicationHoldsUpOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		for _, n := range c.nodes {
			n.process("a").stall(3 * time.Second)
		}
		var all []format.ID
		for proposer := range 3 {
			ids := c.submit(touching("a"), touching("b"), touching("a", "b"), touching("b", "c"))
			began := time.Now()
			c.decide(proposer)
			c.expect(c.nodes[3], ids, "pending", "applied", "pending", "applied")
			// Time is the bubble's: this counts waits, not speed.
			if waited := time.Since(began) - time.Second - linkDelay; proposer > 0 && waited > 0 {
				t.Errorf("proposer %d waited %v for an application known to be behind", proposer, waited)
			}
			all = append(all, ids[0], ids[2])
		}
		if s := c.nodes[0].Status().Applications[1]; s.Segments != 3 || s.Singles != 3 || s.Bundles != 3 {
			t.Errorf("status %+v", s)
		}
		all = append(all, c.submit(touching("a"))...)
		c.decide(3)
		c.expect(c.nodes[0], all, strings.Fields(strings.Repeat("applied ", 7))...)
		for _, n := range c.nodes {
			if ran := n.process("a").singles.Load(); ran != 4 {
				t.Errorf("node %d ran %d singles for 4", n.self, ran)
			}
		}
		c.auditAll()
	})
}

func TestApplicationThatIsSlowToSealIsLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		for _, n := range c.nodes {
			n.process("a").sealTime.Store(int64(1500 * time.Millisecond))
		}
		ids := c.submit(slices.Repeat([][]format.Leg{touching("a")}, 1000)...)[:1]
		ids = append(ids, c.submit(touching("b"), touching("a", "b"), touching("b", "c"))...)
		c.decide(0)
		c.expect(c.nodes[1], ids, "pending", "applied", "pending", "applied")
		c.decide(1)
		c.decide(2)
		c.expect(c.nodes[1], ids, "applied", "applied", "applied", "applied")
		c.auditAll()
	})
}

func TestEveryValidatorLateOnAnotherApplication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		for i, n := range c.nodes {
			n.processes[i].stall(5 * time.Second)
		}
		for proposer := range 3 {
			ids := c.submit(touching("mint"), touching("a"), touching("b"), touching("c"))
			c.decide(proposer)
			for _, n := range c.nodes {
				c.expect(n, ids, "applied", "applied", "applied", "applied")
			}
		}
		if height, _ := c.nodes[1].QueryHeight(t.Context(), partOf("a"), 0); height != 0 {
			t.Errorf("a late copy answers at height %d", height)
		}
		time.Sleep(5 * time.Second)
		c.auditAll()
	})
}

func TestLateCopyNeedsAQuorumOfReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.nodes[2].process("a").stall(time.Minute)
		c.nodes[3].process("a").stall(time.Minute)
		ids := c.submit(touching("a"), touching("b"))
		if votes := c.votes(0, c.propose(0)); votes != 2 {
			t.Fatalf("%d votes for a result that two computed", votes)
		}
		c.decide(2)
		c.decide(0) // it has the result, but not the reports
		c.expect(c.nodes[0], ids, "pending", "applied")
	})
}

func TestLaterRoundLeavesOutWhatStalledTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.nodes[2].process("a").stall(3 * time.Second)
		c.nodes[3].process("a").stall(3 * time.Second)
		c.submit(touching("a"), touching("b"))
		c.votes(0, c.propose(0))

		// Only the call under way is stalled. The next cut runs at once on node 2.
		c.nodes[2].process("a").stall(0)
		c.submit(touching("a"))
		round := c.laterRound(2, 1)
		m := must.Get(format.ParseManifest(must.Get(c.nodes[2].Propose(t.Context(), round))))
		if !m.Apps[partOf("a")].IsEmpty() || m.Apps[partOf("b")].IsEmpty() || c.votes(2, m) != 4 {
			t.Errorf("the second round proposes %+v", m.Apps)
		}
	})
}

func TestApplicationThatIsAlwaysSlowSettlesInLaterRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		var first []format.ID
		for height := range 10 {
			for _, n := range c.nodes {
				n.process("a").stall(1800 * time.Millisecond)
			}
			if ids := c.submit(touching("a")); first == nil {
				first = ids
			}
			round := c.laterRound(height%4, 1)
			m := must.Get(format.ParseManifest(must.Get(c.nodes[height%4].Propose(t.Context(), round))))
			if votes := c.votes(height%4, m); votes != 4 {
				t.Fatalf("height %d got %d votes", m.Height, votes)
			}
			c.commit(m)
		}
		c.expect(c.nodes[0], first, "applied")
	})
}

func TestHeightsThatReadsReachAreNeverSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(1)
		g.BlockInterval.Duration = 250 * time.Millisecond
		c := newCluster(t, g)
		for range genesis.ReadHeights(g.BlockInterval.Duration) {
			c.submit(touching("a"))
			c.decide(0)
		}
		c.nodes[0].restart("a", vault)
		time.Sleep(5 * time.Second)
		for height := range c.Newest() {
			if _, err := c.nodes[0].Query(t.Context(), partOf("a"), protocol.QueryRequest{Height: height + 1, Key: []byte{1}}); err != nil {
				t.Fatalf("height %d of %d: %v", height+1, c.Newest(), err)
			}
		}
	})
}

func TestCostlyLegWaitsAloneAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		costly := c.submit([]format.Leg{leg("b", "touch", 0, 0), leg("a", "sleep", 0, 3)})
		ids := c.submit(touching("a", "b"), touching("b", "c"), touching("a"))
		if m := c.decide(0); len(m.Overruns) != 1 || m.Overruns[0].Index != 0 {
			t.Errorf("overruns %v", m.Overruns)
		}
		c.expect(c.nodes[0], ids, "applied", "applied", "applied")
		for i := range 20 {
			c.expect(c.nodes[0], costly, "pending")
			ids = append(ids[:1], c.submit(touching("a", "b"))...)
			c.decide((i + 1) % 4)
			c.expect(c.nodes[0], ids, "applied", "applied")
		}
		c.expect(c.nodes[0], costly, "0 expired")
		c.auditAll()
	})
}

func TestApplicationThatLostItsDataIsReplayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const heights = 200
		c := newCluster(t, vaultGenesis(2))
		for i := range heights {
			c.submit(touching("a"), []format.Leg{leg("mint", "give", 0, 1), leg("a", "moody", 0, 1)})
			c.decide(i % 2)
		}
		p := c.nodes[1].process("a")
		p.seals.Store(0)
		c.nodes[1].restart("a", vault)
		time.Sleep(5 * time.Second)
		c.audit(c.nodes[1])
		if seals := p.seals.Load(); seals >= heights {
			t.Errorf("the replay hashed %d times", seals)
		}
	})
}

// Pruning goes on while no height is decided, and must not take what the copy needs again.
func TestHistoryHearsAtOnceThatAnApplicationHasComeBackLower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(1))
		for range 5 {
			c.submit(touching("a"))
			c.decide(0)
		}
		n := c.nodes[0]
		n.retained.Store(uint64(c.Newest()))
		n.restart("a", vault)
		time.Sleep(5 * time.Second)
		if retained := n.retained.Load(); retained != 0 {
			t.Errorf("history may prune up to height %d, and the copy came back at 0", retained)
		}
	})
}

// More heights arrive at once than the node holds in memory for its applications.
func TestANodeCatchesUpAheadOfASlowApplicationWhichReadsEachHeightOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const heights = 200
		c := newCluster(t, vaultGenesis(1))
		for range heights {
			c.submit(touching("a"))
			c.decide(0)
		}
		missed := c.blocks
		c = newCluster(t, c.genesis)
		n := c.nodes[0]
		n.process("a").callTime.Store(int64(10 * time.Millisecond))
		time.Sleep(time.Second)

		c.mu.Lock()
		c.blocks = missed
		close(c.grown)
		c.grown = make(chan struct{})
		c.mu.Unlock()
		synctest.Wait()
		if height := n.Height(); height != heights {
			t.Errorf("the node waits for its application at height %d", height)
		}
		n.reads.Store(0) // The quick applications have finished, and may have read too.
		time.Sleep(time.Minute)
		if s := n.Status().Applications[partOf("a")]; s.Height != heights || n.reads.Load() > heights {
			t.Errorf("it is at height %d, after %d reads from history", s.Height, n.reads.Load())
		}
	})
}

func TestOnlyANodeThatHasCaughtUpOnceMayVoteAMomentBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		height := c.decide(0).Height
		if !c.nodes[0].MayVote(height, height+1, false) {
			t.Error("it may not vote, though it has reached the height at which it found the network")
		}
		if c.nodes[0].MayVote(height+1, height+1, false) {
			t.Error("it may vote below the height at which it found the network")
		}
	})
}

func TestANodeMayNotVoteUntilWhatItHasFetchedIsSecured(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		height := c.decide(0).Height
		if c.unsecured.Store(true); c.nodes[0].MayVote(height, height+1, false) {
			t.Error("it may vote, though a power loss would take the heights that it has fetched")
		}
	})
}

func TestOnlyAnApplicationThatRestartsHasToCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		n := c.nodes[3]
		status := func() execute.ApplicationStatus { return n.Status().Applications[partOf("a")] }
		n.process("a").stall(time.Minute)
		for range 20 {
			c.submit(touching("a"))
			c.decide(0)
		}
		if s := status(); !s.CaughtUp || s.Height != 0 {
			t.Errorf("while it hangs: %+v", s)
		}
		time.Sleep(2 * time.Minute)

		n.process("a").stall(time.Minute)
		n.restart("a", vault)
		time.Sleep(5 * time.Second)
		if s := status(); !s.Running || s.CaughtUp {
			t.Errorf("while it replays: %+v", s)
		}
		time.Sleep(2 * time.Minute)
		if s := status(); !s.CaughtUp || s.Height != c.Newest() {
			t.Errorf("after its replay: %+v", s)
		}
	})
}

func TestNodeRestartsWithABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(2))
		for _, n := range c.nodes {
			n.process("a").stall(10 * time.Second)
		}
		ids := c.submit(touching("a"), touching("a", "b"), touching("b"))
		first := c.decide(0)
		for _, n := range c.nodes {
			n.stop()
			n.restart("b", vault)
			n.start()
		}
		time.Sleep(10 * time.Second)
		if err := c.nodes[0].Admit([]*format.Tx{c.txs[ids[2]]})[0]; !errors.Is(err, execute.ErrOrdered) {
			t.Errorf("admission of an applied transaction says %v", err)
		}
		c.unordered = first.Cut // a proposer orders the same bytes again
		c.decide(1)
		c.expect(c.nodes[0], ids, "applied", "applied", "applied")
		if again := c.nodes[0].resultsAt(2, partOf("b")); len(again) > 0 {
			t.Error("a transaction ran twice")
		}
		c.auditAll()
	})
}

func TestSinglesOnlyApplicationSettlesOneHeightLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		g.Applications[partOf("c")].SinglesOnly = true
		c := newCluster(t, g)
		ids := c.submit(touching("c"), touching("a", "c"))
		c.votes(0, c.propose(0))
		if ran := c.nodes[1].process("c").singles.Load(); ran > 0 {
			t.Fatal("it ran a segment whose order is not committed")
		}
		c.decide(1)
		c.expect(c.nodes[0], ids, "pending", "1 singles_only")
		c.decide(2)
		c.expect(c.nodes[0], ids, "applied", "1 singles_only")
	})
}

// wrongVault is a vault that writes something else when it is asked to "take".
func wrongVault(mood uint64) appkit.App {
	wrong := vault
	wrong.Run = func(leg *appkit.Leg) error {
		if leg.Method == "take" {
			books.Set(leg, book{Mood: mood})
		}
		return vault.Run(leg)
	}
	return wrong
}

func (c *cluster) expectAlarm(n *node, height format.Height, culprit format.ID) *replica.Alarm {
	c.t.Helper()
	alarm := n.Status().Applications[partOf("a")].Alarm
	if alarm == nil || alarm.Height != height || alarm.Transaction != culprit {
		c.t.Fatalf("node %d has the alarm %+v, want height %d and transaction %s", n.self, alarm, height, culprit)
	}
	return alarm
}

func TestMinorityThatDiffersStopsUntilMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		odd := c.nodes[3]
		odd.restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		ids := c.submit(touching("a"), []format.Leg{leg("a", "take", 0, 0)}, touching("a"))
		m := c.decide(0)
		c.decide(1)

		_, err := odd.Query(t.Context(), partOf("a"), protocol.QueryRequest{Key: []byte{1}})
		if odd.Ready() || !errors.Is(err, execute.ErrDissenting) {
			t.Errorf("the dissenter is ready (%t) or answers (%v)", odd.Ready(), err)
		}
		comparison := must.Get(replica.Replay(t.Context(), c.expectAlarm(odd, 1, ids[1]).Evidence, openVault(t, c.genesis, "a", vault)))
		if comparison.Replayed != m.Apps[1].Root || comparison.Differences[0].ID != ids[1] || !strings.Contains(comparison.String(), "take 0 0") {
			t.Errorf("the replay shows %s", comparison)
		}

		// The program that went wrong repeats its record, so the operator needs the result itself.
		repeated := must.Get(replica.Replay(t.Context(), c.expectAlarm(odd, 1, ids[1]).Evidence, openVault(t, c.genesis, "a", wrongVault(500))))
		if run := repeated.SuspectRun; len(repeated.Differences) > 0 || run == nil || run.ID != ids[1] || !strings.Contains(repeated.String(), run.Recorded) {
			t.Errorf("the replay of the same program shows %s", repeated)
		}

		odd.restart("a", wrongVault(600))
		if time.Sleep(5 * time.Second); odd.Ready() {
			t.Error("a restart without a repair lets it vote")
		}
		odd.restart("a", vault)
		time.Sleep(5 * time.Second)
		if s := odd.Status(); !s.Ready || s.Applications[1].Alarm != nil {
			t.Errorf("status after the repair: %+v", s)
		}
		c.decide(3)
		c.auditAll()
	})
}

func TestDissentOutlivesTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		odd := c.nodes[3]
		odd.restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		c.submit([]format.Leg{leg("a", "take", 0, 0)})
		c.decide(0)

		// Its replay is slow to come to the bad height again.
		restart := func(app appkit.App) {
			odd.stop()
			odd.restart("a", app)
			odd.process("a").stall(3 * time.Second)
			odd.start()
		}
		restart(wrongVault(500))
		c.submit(touching("a"))
		if votes := c.votes(1, c.propose(1)); votes != 3 || !odd.Status().Applications[partOf("a")].Dissenting {
			t.Errorf("%d votes, and the restarted dissenter says %+v", votes, odd.Status())
		}

		restart(vault)
		if time.Sleep(5 * time.Second); !odd.Ready() {
			t.Error("it does not vote after the repair")
		}
		if restart(vault); !odd.Ready() {
			t.Error("a restart brings back a dissent that was mended")
		}
	})
}

func TestNoSnapshotEndsADissent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		odd := c.nodes[3]
		odd.restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		c.decide(0)
		c.submit([]format.Leg{leg("a", "take", 0, 0)})
		for range 20 {
			c.decide(0)
		}

		for _, damaged := range []bool{false, true} {
			odd.stop()
			odd.process("a").offered.Store(false)
			odd.damaged.Store(damaged)
			odd.start()
			time.Sleep(5 * time.Second)
			if odd.process("a").offered.Load() || odd.Ready() {
				t.Errorf("the dissenter may skip what it got wrong; damaged batches: %v; its status is %+v", damaged, odd.Status())
			}
		}
	})
}

// A read that fails for a moment, as for want of a file descriptor, does not show that the height is gone.
func TestAFailedReadLetsNoSnapshotEndADissent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		odd := c.nodes[3]
		odd.restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		c.decide(0)
		c.submit([]format.Leg{leg("a", "take", 0, 0)})
		for range 20 {
			c.decide(0)
		}

		odd.stop()
		odd.process("a").offered.Store(false)
		odd.failsReads.Store(true)
		odd.start()
		if time.Sleep(5 * time.Second); odd.process("a").offered.Load() {
			t.Error("the dissenter may skip what it got wrong")
		}
		odd.failsReads.Store(false)
		odd.restart("a", vault)
		if time.Sleep(5 * time.Second); !odd.Ready() {
			t.Error("it does not vote after the repair")
		}
	})
}

// A replay that goes wrong sooner must not let the copy off the later height.
func TestADissentEndsOnlyAtTheHighestHeightThatWentWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		odd := c.nodes[3]
		odd.restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		c.submit(touching("a"))
		c.decide(0)
		c.decide(0)
		c.submit([]format.Leg{leg("a", "take", 0, 0)})
		c.decide(0)

		worse := vault
		worse.Run = func(leg *appkit.Leg) error {
			books.Set(leg, book{Mood: 600})
			return vault.Run(leg)
		}
		odd.restart("a", worse)
		time.Sleep(5 * time.Second)
		if alarm := odd.Status().Applications[partOf("a")].Alarm; alarm == nil || alarm.Height != 1 {
			t.Fatalf("the script has failed: the alarm is %+v", alarm)
		}

		// This program gets the first height right, and has yet to show what it makes of the third.
		slow, proceed := vault, make(chan struct{})
		slow.Run = func(leg *appkit.Leg) error {
			if leg.Method == "take" {
				<-proceed
			}
			return vault.Run(leg)
		}
		odd.restart("a", slow)
		time.Sleep(time.Second)
		if s := odd.Status(); s.Ready || !s.Applications[partOf("a")].Dissenting {
			t.Errorf("the dissent has ended before the height that began it: %+v", s)
		}
		close(proceed)
		if time.Sleep(5 * time.Second); !odd.Ready() {
			t.Error("it does not vote after the repair")
		}
	})
}

// Otherwise the node would say that it has all its history while it lacks those results.
func TestHistoryIsToldOfTheHeightsThatAnApplicationWillNotRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		for range 20 {
			c.submit(touching("a"))
			c.decide(0)
		}
		n := c.nodes[3]
		n.stop()
		n.blocks = n.blocks[:5] // an old copy of history alone
		n.records = n.records[:5]
		n.start()
		time.Sleep(5 * time.Second)
		if skipped, _ := n.skipped.Load(partOf("a")); skipped != c.Newest() {
			t.Errorf("it has skipped to %v, want %d", skipped, c.Newest())
		}
	})
}

func TestDisputeStopsTheChainUnlessQuarantined(t *testing.T) {
	for _, quarantine := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			g := vaultGenesis(4)
			g.Quarantine = quarantine
			c := newCluster(t, g)
			c.nodes[2].restart("a", wrongVault(500))
			c.nodes[3].restart("a", wrongVault(600))
			time.Sleep(5 * time.Second)
			ids := c.submit(touching("a"), []format.Leg{leg("a", "take", 0, 0)}, touching("b"))
			m := c.propose(0)
			if votes := c.votes(0, m); votes >= g.Quorum() {
				t.Fatalf("%d votes for a disputed result", votes)
			}
			time.Sleep(5 * time.Second)
			for _, n := range c.nodes {
				c.expectAlarm(n, 1, ids[1])
			}

			// Under quarantine every proposer leaves the application out by itself. Otherwise only
			// one whose own copy is slow does, and that must get no height past the dispute.
			c.submit(touching("a"))
			if !quarantine {
				c.nodes[1].process("a").stall(time.Second)
			}
			without := c.propose(1)
			if votes := c.votes(1, without); !without.Apps[1].IsEmpty() || (votes >= g.Quorum()) != quarantine {
				t.Fatalf("quarantine %t: %d votes for %+v", quarantine, votes, without.Apps[1])
			}
			if quarantine {
				c.commit(without)
				for proposer := range c.nodes {
					later := c.submit(touching("a", "b"), touching("b"))
					c.decide(proposer)
					c.expect(c.nodes[0], append(later, ids...), "pending", "applied", "pending", "pending", "applied")
				}

				// A restart that mends nothing ends the quarantine only until the copies have reported again.
				c.nodes[2].restart("a", wrongVault(500))
				c.nodes[3].restart("a", wrongVault(600))
				time.Sleep(5 * time.Second)
				c.decide(2)
				c.expect(c.nodes[0], ids, "pending", "pending", "applied")
			}

			c.nodes[2].restart("a", vault)
			c.nodes[3].restart("a", vault)
			time.Sleep(5 * time.Second)
			c.decide(2)
			c.expect(c.nodes[0], ids, "applied", "applied", "applied")
			bundle := c.submit(touching("a", "b"))
			c.decide(3)
			c.expectApplied(bundle)
			for _, n := range c.nodes {
				if s := n.Status().Applications[partOf("a")]; s.Disputed || s.Split || s.Alarm != nil {
					t.Errorf("node %d says %+v after the repair", n.self, s)
				}
			}
			c.auditAll()
		})
	}
}

// quarantineBundle has a bundle disputed at height 1, and commits that without it before the reports are next watched.
func quarantineBundle(t *testing.T) (*cluster, format.ID) {
	g := vaultGenesis(4)
	g.Quarantine = true
	c := newCluster(t, g)
	c.nodes[2].restart("a", wrongVault(500))
	c.nodes[3].restart("a", wrongVault(600))
	time.Sleep(5 * time.Second)
	ids := c.submit([]format.Leg{leg("a", "take", 0, 0), touching("b")[0]})
	c.votes(0, c.propose(0))
	time.Sleep(100 * time.Millisecond) // for the reports
	if !c.nodes[1].Status().Applications[partOf("a")].Disputed {
		t.Fatal("the script has failed: there is no dispute")
	}
	c.decide(1)
	time.Sleep(5 * time.Second)
	return c, ids[0]
}

func TestAQuarantinedBundleLeavesEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, bundle := quarantineBundle(t)
		for _, n := range c.nodes {
			if _, err := replica.Replay(t.Context(), c.expectAlarm(n, 1, bundle).Evidence, n.process("a")); err != nil {
				t.Errorf("node %d cannot replay its evidence: %v", n.self, err)
			}
		}
	})
}

// On a fast network a round fails, and the next commits, in less time than reports take.
func TestAQuarantinedBundleLeavesEvidenceIfTheHeightCommitsBeforeTheReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		g.Quarantine = true
		c := newCluster(t, g)
		c.nodes[2].restart("a", wrongVault(500))
		c.nodes[3].restart("a", wrongVault(600))
		time.Sleep(5 * time.Second)
		without := c.propose(1)
		ids := c.submit([]format.Leg{leg("a", "take", 0, 0), touching("b")[0]})
		c.votes(0, c.propose(0))
		for _, n := range c.nodes {
			if n.Status().Applications[partOf("a")].Disputed {
				t.Fatalf("the script has failed: node %d already knows of the dispute", n.self)
			}
		}
		c.commit(without)
		time.Sleep(5 * time.Second)
		for _, n := range c.nodes {
			if _, err := replica.Replay(t.Context(), c.expectAlarm(n, 1, ids[0]).Evidence, n.process("a")); err != nil {
				t.Errorf("node %d cannot replay its evidence: %v", n.self, err)
			}
		}
	})
}

// The bundle will expire, but the single stays queued, and stops its application until that is mended.
func TestAQuarantinedBundlesAlarmGivesWayToThatOfASingle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := quarantineBundle(t)
		single := c.submit([]format.Leg{leg("a", "take", 0, 0)})
		c.votes(0, c.propose(0))
		time.Sleep(time.Second)
		c.decide(1)
		time.Sleep(5 * time.Second)
		for _, n := range c.nodes {
			if _, err := replica.Replay(t.Context(), c.expectAlarm(n, 2, single[0]).Evidence, n.process("a")); err != nil {
				t.Errorf("node %d cannot replay its evidence: %v", n.self, err)
			}
		}
	})
}

func TestAQuarantinedBundleLeavesEvidenceOnANodeThatHadNotFinishedIt(t *testing.T) {
	bug := knownbug.Expect(t, "under quarantine a node that had not finished the disputed legs saves no evidence")
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		g.Quarantine = true
		c := newCluster(t, g)
		c.nodes[2].restart("a", wrongVault(500))
		c.nodes[3].restart("a", wrongVault(600))
		time.Sleep(5 * time.Second)
		slow, without := c.nodes[1], c.propose(1)
		slow.process("a").hangOnLegs.Store(true)
		ids := c.submit([]format.Leg{leg("a", "take", 0, 0), touching("b")[0]})
		m := c.propose(0)
		time.Sleep(linkDelay)
		for _, n := range c.nodes {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			n.Verify(ctx, c.round(0), m.Encode())
			cancel()
		}
		c.commit(without)
		slow.process("a").hangOnLegs.Store(false)
		time.Sleep(5 * time.Second)
		c.expectAlarm(c.nodes[0], 1, ids[0])
		if s := slow.Status().Applications[partOf("a")]; !s.Disputed {
			t.Error("the slow node does not know of the dispute")
		} else if s.Alarm == nil {
			bug.Errorf("it shows the dispute, and has no evidence")
		}
	})
}

// With one validator out, the single is split and not disputed.
func TestAQuarantinedBundlesAlarmGivesWayToASplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		g.Quarantine = true
		c := newCluster(t, g)
		c.nodes[2].restart("a", wrongVault(500))
		c.nodes[3].restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		c.submit([]format.Leg{leg("a", "take", 0, 0), touching("b")[0]})
		c.votes(0, c.propose(0))
		time.Sleep(time.Second)
		c.decide(1)
		time.Sleep(5 * time.Second)
		c.nodes[1].unreachable.Store(true)
		c.nodes[1].alterStandings(func(_ mesh.Peer, s *report.Standing) { s.Reports = nil })
		single := c.submit([]format.Leg{leg("a", "take", 0, 0)})
		c.votes(0, c.propose(0))
		time.Sleep(time.Minute)
		if alarm := c.nodes[0].Status().Applications[partOf("a")].Alarm; alarm == nil || alarm.Transaction != single[0] {
			t.Errorf("the alarm is %+v, and does not name the single", alarm)
		}
	})
}

func TestAQuarantinedBundleCanBeReplayedAfterLaterSingles(t *testing.T) {
	bug := knownbug.Expect(t, "the evidence of a quarantined bundle cannot be replayed once a single has changed the state")
	synctest.Test(t, func(t *testing.T) {
		c, bundle := quarantineBundle(t)
		single := c.submit(touching("a"))
		for proposer := range c.nodes {
			c.decide(proposer)
		}
		c.expect(c.nodes[0], single, "applied")
		if _, err := replica.Replay(t.Context(), c.expectAlarm(c.nodes[0], 1, bundle).Evidence, c.nodes[0].process("a")); err != nil {
			bug.Errorf("%v", err)
		}
	})
}

// restoringSource says once that history has moved to a snapshot.
type restoringSource struct {
	*cluster
	restore func()
}

func (s *restoringSource) Next(ctx context.Context, height format.Height) (*order.Megablock, error) {
	if restore := s.restore; restore != nil {
		s.restore = nil
		restore()
		return nil, execute.ErrRestored
	}
	return s.cluster.Next(ctx, height)
}

// toldLanes remembers the last height that it was told of.
type toldLanes struct {
	*cluster
	height atomic.Uint64
}

func (l *toldLanes) Ordered(height format.Height, _ []*format.Batch) { l.height.Store(uint64(height)) }

// The lanes keep a proposal's data until some heights past their own. Left at the
// height before a snapshot, they would let the log prune what the node votes for.
func TestLanesFollowASnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(1))
		c.decide(0)
		c.decide(0)
		lanes := &toldLanes{cluster: c}
		x := c.jumpingExecutor(t, lanes, c.nodes[0])
		if err := x.Await(t.Context(), 2); err != nil || lanes.height.Load() != 2 {
			t.Errorf("the lanes are at height %d: %v", lanes.height.Load(), err)
		}
	})
}

func TestAProposerThatHasJumpedPassesWhileItsCopiesAreBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.nodes[3].stop()
		for range 2 {
			c.submit(touching("a"))
			c.commit(c.propose(0))
		}
		c.nodes[3].process("a").stall(time.Minute)
		x := c.jumpingExecutor(t, c, c.nodes[3])
		if must.Do(x.Await(t.Context(), 2)); !x.Declines(0, false) {
			t.Error("it would propose")
		}
	})
}

// jumpingExecutor runs one with a node's applications, whose history begins by a jump to that of the first node.
func (c *cluster) jumpingExecutor(t *testing.T, lanes execute.Lanes, like *node) *execute.Executor {
	n := &node{cluster: c, results: map[resultsKey]format.Results{}}
	config := execute.Config{
		Genesis: c.genesis, History: n, Catchup: c, Lanes: lanes, Logger: slog.New(slog.DiscardHandler),
		Source: &restoringSource{c, func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.blocks, n.records = c.nodes[0].blocks, c.nodes[0].records
		}},
	}
	for _, p := range like.processes {
		config.Applications = append(config.Applications, p)
	}
	synctest.Wait()
	x := must.Get(execute.New(config))
	go func() { _ = x.Run(t.Context()) }()
	return x
}

func TestARestartedApplicationHasNotCaughtUpBelowTheHeightOfItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		n := c.nodes[3]
		status := func() execute.ApplicationStatus { return n.Status().Applications[partOf("a")] }
		n.process("a").stall(time.Minute)
		for range 3 {
			c.submit(touching("a"))
			c.decide(0)
		}
		time.Sleep(2 * time.Minute)

		n.process("a").stall(time.Minute)
		n.restart("a", vault)
		time.Sleep(5 * time.Second)
		if s := status(); !s.Running || s.Height >= c.Newest() || s.CaughtUp {
			t.Errorf("while it replays the last few heights: %+v", s)
		}
		time.Sleep(2 * time.Minute)
		if s := status(); !s.CaughtUp {
			t.Errorf("after its replay: %+v", s)
		}
	})
}
