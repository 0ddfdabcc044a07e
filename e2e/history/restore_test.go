package history

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
)

// No peer can export a snapshot of an application that is behind on all of them.
// It needs about 3 GiB of disk.
//
//gate:class quiet
//gate:race never
func TestAnApplicationThatWasDownEverywhereReplaysAtOnce(t *testing.T) {
	o := startOutage(t, config.Default().History.Retention, 1, 1)
	o.begin()
	o.fill(1100<<20, 100<<20) // under three minutes of Tidewater's traffic
	o.mend()
	began := time.Now()
	ready := func() bool { return o.Nodes[0].Status().GetReady() && o.Nodes[1].Status().GetReady() }
	if !Within(time.Minute, ready) {
		t.Errorf("a minute after the ledger was mended: %v", o.Nodes[0].Status())
		Within(6*time.Minute, ready)
	}
	t.Logf("ready after %v", time.Since(began).Round(time.Second))
}

// One validator of four serves a false snapshot, and the other two a true one.
func TestAnABCIApplicationIsRestoredPastAPeerWithAFalseSnapshot(t *testing.T) {
	for name, spoiled := range map[string]bool{"control": false, "one false snapshot": true} {
		t.Run(name, func(t *testing.T) {
			n := NewNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"snapshots": true}`)}}, 1, 1, 1, 1)
			n.SetPace(64)
			for _, v := range n.Nodes {
				v.Configure(func(c *config.Config) {
					c.History.Retention = config.Retention{Age: time.Second}
					c.Applications = map[string]config.Application{"kv": {Command: []string{Megablock(), "abci", Self(t)}}}
				})
			}
			old, late := n.Nodes[:3], n.Nodes[3]
			Start(old...)
			AwaitReady(old...)
			c, value := n.Connect(old...), strings.Repeat("a", 90_000)
			var height format.Height
			for key := range 70 { // a snapshot of seven chunks
				receipt, err := c.Submit(Patient(t), SignedBy(Alice, format.Leg{App: "kv", Call: fmt.Append(nil, "key", key, "=", value)}))
				Check(t, err)
				height = receipt.Height
			}
			for _, v := range old {
				Await(t, v.Name+" to prune", func() bool { return v.Status().GetOldestHeight() > uint64(height+n.Genesis.Window) })
			}
			snapshots, err := filepath.Glob(filepath.Join(old[1].KVDir(), "state", "snapshots", "[0-9]*.json"))
			if Check(t, err); len(snapshots) == 0 {
				t.Fatal("the application has taken no snapshot")
			}
			for _, path := range snapshots {
				if spoiled {
					Check(t, os.WriteFile(path, bytes.ReplaceAll([]byte(ReadFile(t, path)), []byte("aaaa"), []byte("aaab")), 0o644))
				}
			}

			Start(late)
			if !Within(time.Minute, func() bool { return late.Status().GetReady() }) {
				attempts := strings.Count(ReadFile(t, late.Home.Path("node.log")), "restoring an application from a snapshot")
				t.Errorf("after a minute and %d imports the application is not back, and it distrusts %v", attempts, late.Status().GetOffences())
			}
		})
	}
}

// An ABCI application need not offer again a snapshot from which it was restored.
func TestReplacingEveryDiskInTurnWithAnABCIApplication(t *testing.T) {
	n := NewNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"snapshots": true}`)}}, 1, 1, 1, 1)
	n.SetPace(64)
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) {
			c.History.Retention = config.Retention{Age: time.Second}
			c.Applications = map[string]config.Application{"kv": {Command: []string{Megablock(), "abci", Self(t)}}}
		})
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	var height format.Height
	for value := range 5 { // a snapshot, and two blocks after it
		receipt, err := n.Client.Submit(Patient(t), SignedBy(Alice, format.Leg{App: "kv", Call: fmt.Append(nil, "count=", value)}))
		Check(t, err)
		height = receipt.Height
	}
	for _, v := range n.Nodes {
		Await(t, v.Name+" to prune", func() bool { return v.Status().GetOldestHeight() > uint64(height+n.Genesis.Window) })
	}
	for _, v := range n.Nodes {
		v.Process.Stop()
		Check(t, os.RemoveAll(v.DataDir()))
		Start(v)
		Run(t, "status", "--wait", "--timeout", "1m", "--home", string(v.Home))
	}
}

// A follower may have links to fewer validators than a quorum.
func TestTheBackfillOfAFollowerWithOneLinkEnds(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1, 1, 1, 1, 0)
	n.SetPace(40)
	validators, follower := n.Nodes[:4], n.Nodes[4]
	for i, v := range validators {
		v.Configure(func(c *config.Config) {
			if c.History.Retention = (config.Retention{Age: time.Second}); i > 0 {
				c.Mesh.Followers = nil
			}
		})
	}
	Start(validators...)
	Await(t, "pruning", func() bool { return validators[0].Status().GetOldestHeight() > 200 })
	Start(follower)
	AwaitReady(follower)
	if !Within(time.Minute, func() bool { return follower.Status().GetBackfillHeights() == 0 }) {
		s := follower.Status()
		t.Errorf("its only peer keeps history from %d, and it from %d, yet it says that %d heights are to come",
			validators[0].Status().GetOldestHeight(), s.GetOldestHeight(), s.GetBackfillHeights())
	}
}
