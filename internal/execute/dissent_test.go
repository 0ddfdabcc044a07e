package execute_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A copy that crashes before its first save is back at height 0, although nobody has deleted anything.
func TestADissenterThatHasNeverSavedTakesNoSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		odd := c.nodes[3]
		odd.restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		ids := c.submit([]format.Leg{leg("a", "take", 0, 0)})
		m := c.decide(0)
		for range 20 {
			c.decide(0)
		}
		c.expectAlarm(odd, m.Height, ids[0])

		odd.process("a").offered.Store(false)
		odd.restart("a", wrongVault(500))
		if time.Sleep(5 * time.Second); odd.process("a").offered.Load() {
			t.Errorf("it may skip height %d, which it got wrong, though history has every height", m.Height)
		}
		if odd.Ready() {
			t.Error("it votes, although it was given no snapshot")
		}
	})
}

// An operator who deletes a copy's data must not have to wait for a replay of the whole chain.
func TestOnlyADissenterThatHasLostWhatItSavedMayTakeASnapshot(t *testing.T) {
	for name, saves := range map[string]bool{"it has saved": true, "it has committed, and saved nothing": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, vaultGenesis(4))
				odd := c.nodes[3]
				odd.process("a").neverSaves.Store(!saves)
				odd.restart("a", wrongVault(500))
				time.Sleep(5 * time.Second)
				c.decide(0)
				c.decide(0)
				ids := c.submit([]format.Leg{leg("a", "take", 0, 0)})
				m := c.decide(0)
				for range 20 {
					c.decide(0)
				}
				c.expectAlarm(odd, m.Height, ids[0])

				odd.stop()
				odd.process("a").offered.Store(false)
				odd.restart("a", wrongVault(500))
				odd.start()
				if time.Sleep(5 * time.Second); odd.process("a").offered.Load() != saves || odd.Ready() {
					t.Errorf("it is offered a snapshot: %v; it votes: %v", odd.process("a").offered.Load(), odd.Ready())
				}
				odd.restart("a", vault)
				if time.Sleep(5 * time.Second); !odd.Ready() {
					t.Error("it does not vote after the repair")
				}
			})
		})
	}
}

// A replay hashes only its checkpoints, so it must run its heights again to find the one that went wrong.
func TestNoSnapshotHidesADifferenceThatAReplayHasMet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.decide(0)
		c.submit([]format.Leg{leg("a", "take", 0, 0)})
		m := c.decide(0)
		for range genesis.ReadHeights(c.genesis.BlockInterval.Duration) + 10 {
			c.decide(0)
		}

		odd, wrong := c.nodes[3], wrongVault(500)
		run, goesWrong := wrong.Run, sync.OnceFunc(func() { odd.process("a").offered.Store(false) })
		wrong.Run = func(leg *appkit.Leg) error {
			goesWrong()
			return run(leg)
		}
		odd.restart("a", wrong)
		if time.Sleep(5 * time.Second); odd.process("a").offered.Load() {
			t.Errorf("the copy may be replaced after it has got height %d wrong, and before any alarm", m.Height)
		}
		if alarm := odd.Status().Applications[partOf("a")].Alarm; alarm == nil || alarm.Height != m.Height {
			t.Errorf("it was given no snapshot, and its alarm is %+v", alarm)
		}
	})
}

// The node may stop after a replay has gone wrong, and before the first wrong height has been found.
func TestARestartForgetsNoDifferenceThatAReplayHasMet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.decide(0)
		c.submit([]format.Leg{leg("a", "take", 0, 0)})
		m := c.decide(0)
		for range genesis.ReadHeights(c.genesis.BlockInterval.Duration) + 10 {
			c.decide(0)
		}

		var runs atomic.Int64
		odd, wrong := c.nodes[3], wrongVault(500)
		run := wrong.Run
		wrong.Run = func(leg *appkit.Leg) error {
			if runs.Add(1) == 1 { // The replay ends, and the search for the wrong height waits.
				odd.process("a").stall(10 * time.Second)
			}
			return run(leg)
		}
		odd.restart("a", wrong)
		if time.Sleep(5 * time.Second); runs.Load() != 1 || odd.Status().Applications[partOf("a")].Alarm != nil {
			t.Fatalf("the script has failed: %d runs, and the status is %+v", runs.Load(), odd.Status())
		}

		odd.stop()
		odd.process("a").offered.Store(false)
		odd.start()
		if time.Sleep(15 * time.Second); odd.process("a").offered.Load() {
			t.Error("the copy may be replaced after its replay has gone wrong, and before any alarm")
		}
		if alarm := odd.Status().Applications[partOf("a")].Alarm; alarm == nil || alarm.Height != m.Height || odd.Ready() {
			t.Errorf("it has got height %d wrong, and its alarm is %+v; it votes: %v", m.Height, alarm, odd.Ready())
		}
		odd.restart("a", vault)
		if time.Sleep(5 * time.Second); !odd.Ready() {
			t.Error("it does not vote after the repair")
		}
	})
}

func TestTheDissentOfAReplayEndsIfItsHeightsAgreeWhenTheyRunAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.decide(0)
		c.submit([]format.Leg{leg("a", "take", 0, 0)})
		for range genesis.ReadHeights(c.genesis.BlockInterval.Duration) + 10 {
			c.decide(0)
		}

		var runs atomic.Int64
		odd, flaky := c.nodes[3], vault
		flaky.Run = func(leg *appkit.Leg) error {
			if runs.Add(1) > 1 {
				return vault.Run(leg)
			}
			odd.process("a").stall(10 * time.Second)
			return wrongVault(500).Run(leg)
		}
		odd.restart("a", flaky)
		if time.Sleep(5 * time.Second); odd.Ready() {
			t.Error("it votes, although its replay has gone wrong")
		}
		time.Sleep(10 * time.Second)
		if s := odd.Status(); !s.Ready || s.Applications[partOf("a")].Alarm != nil {
			t.Errorf("the heights have agreed, and its status is %+v", s)
		}
		if noted, _, _ := odd.Dissent(partOf("a")); noted != 0 {
			t.Errorf("a dissent at height %d is still noted", noted)
		}
	})
}

func TestARestartedDissenterKnowsItsHeightAndEvidenceAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		odd := c.nodes[3]
		odd.restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		c.submit([]format.Leg{leg("a", "take", 0, 0)})
		c.decide(0)
		time.Sleep(5 * time.Second)
		raised := *odd.Status().Applications[partOf("a")].Alarm

		odd.stop()
		odd.restart("a", wrongVault(500))
		odd.process("a").stall(3 * time.Second) // Its replay is slow to come to that height again.
		odd.start()
		if s := odd.Status().Applications[partOf("a")]; s.Alarm != nil || s.Dissent == nil || s.Dissent.Height != raised.Height || s.Dissent.Evidence != raised.Evidence {
			t.Errorf("its alarm was %+v, and before it has raised that again it knows %+v", raised, s.Dissent)
		}
	})
}

func TestAFollowerDoesNotDissentOverAnApplicationThatItOmits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		odd := c.nodes[3]
		odd.restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		c.submit([]format.Leg{leg("a", "take", 0, 0)})
		c.decide(0)
		for _, omitted := range []bool{true, false} {
			odd.stop()
			odd.follower, odd.omits = true, func(part format.Part) bool { return omitted && part == partOf("a") }
			odd.start()
			time.Sleep(5 * time.Second)
			if status := odd.Status(); status.Ready != omitted || status.Applications[partOf("a")].Dissenting == omitted {
				t.Errorf("omitted is %t, and its status is %+v", omitted, status)
			}
		}
	})
}
