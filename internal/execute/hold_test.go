package execute_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

func TestADissenterThatSkipsItsHeightWaitsForItsOperator(t *testing.T) { skipADissent(t, false) }

// Such a dissent has the height of the replay's checkpoint, and its evidence a lower one.
func TestNoSnapshotEndsADissentThatAReplayHasFound(t *testing.T) {
	slowtest.SkipIfShort(t)
	skipADissent(t, true)
}

func skipADissent(t *testing.T, foundByReplay bool) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(7))
		odd, donor := c.nodes[6], c.nodes[5]
		odd.restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		c.decide(0)
		c.decide(0)
		if foundByReplay {
			time.Sleep(10 * time.Second)
			c.decide(0)
			odd.process("a").stall(10 * time.Minute)
			c.submit(touching("a"))
			c.decide(0)
		}
		ids := c.submit([]format.Leg{leg("a", "take", 0, 0)})
		m := c.decide(0)
		for range 20 {
			c.decide(0)
		}
		if foundByReplay {
			for range genesis.ReadHeights(c.genesis.BlockInterval.Duration) {
				c.decide(0)
			}
			time.Sleep(10 * time.Minute)
			if noted, _, _ := odd.Dissent(partOf("a")); noted <= m.Height {
				t.Fatalf("the script has failed: height %d is wrong, and the dissent is at %d", m.Height, noted)
			}
		} else {
			c.expectAlarm(odd, m.Height, ids[0])
		}

		// Its data is deleted, and another's copy stands for the snapshot that it is then offered.
		odd.stop()
		odd.restart("a", wrongVault(500))
		odd.start()
		time.Sleep(5 * time.Second)
		odd.stop()
		donor.stop()
		odd.process("a").host.Store(donor.process("a").host.Swap(openVault(t, c.genesis, "a", vault)))
		odd.start()
		donor.start()
		time.Sleep(5 * time.Second)
		c.submit(touching("a"))
		if c.decide(0); odd.Ready() || odd.root("a") != c.nodes[0].root("a") {
			t.Errorf("it votes: %t; it follows the chain: %t", odd.Ready(), odd.root("a") == c.nodes[0].root("a"))
		}
		for _, hold := range must.Get(filepath.Glob(filepath.Join(odd.evidence, "*.hold"))) {
			must.Do(os.Remove(hold))
		}
		if c.decide(0); !odd.Ready() {
			t.Error("it does not vote after its operator's word")
		}
	})
}
