package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
)

// No peer can export a snapshot of an application that is behind on all of them.
// It needs about 3 GiB of disk.
func TestAnApplicationThatWasDownEverywhereReplaysAtOnce(t *testing.T) {
	o := startOutage(t, config.Default().History.Retention, 1, 1)
	o.begin()
	o.fill(1100<<20, 100<<20) // under three minutes of Tidewater's traffic
	o.mend()
	began := time.Now()
	ready := func() bool { return o.nodes[0].status().GetReady() && o.nodes[1].status().GetReady() }
	if !within(time.Minute, ready) {
		t.Errorf("a minute after the ledger was mended: %v", o.nodes[0].status())
		within(6*time.Minute, ready)
	}
	t.Logf("ready after %v", time.Since(began).Round(time.Second))
}

// One validator of four serves a false snapshot, and the other two a true one.
func TestAnABCIApplicationIsRestoredPastAPeerWithAFalseSnapshot(t *testing.T) {
	for name, spoiled := range map[string]bool{"control": false, "one false snapshot": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"snapshots": true}`)}}, 1, 1, 1, 1)
			n.setPace(64)
			for _, v := range n.nodes {
				v.configure(func(c *config.Config) {
					c.History.Retention = config.Retention{Age: time.Second}
					c.Applications = map[string]config.Application{"kv": {Command: []string{megablock, "abci", self(t)}}}
				})
			}
			old, late := n.nodes[:3], n.nodes[3]
			start(old...)
			awaitReady(old...)
			c, value := n.connect(old...), strings.Repeat("a", 90_000)
			var height format.Height
			for key := range 70 { // a snapshot of seven chunks
				receipt, err := c.Submit(patient(t), signedBy(alice, format.Leg{App: "kv", Call: fmt.Append(nil, "key", key, "=", value)}))
				check(t, err)
				height = receipt.Height
			}
			for _, v := range old {
				await(t, v.name+" to prune", func() bool { return v.status().GetOldestHeight() > uint64(height+n.genesis.Window) })
			}
			snapshots, err := filepath.Glob(filepath.Join(old[1].kvDir(), "state", "snapshots", "[0-9]*.json"))
			if check(t, err); len(snapshots) == 0 {
				t.Fatal("the application has taken no snapshot")
			}
			for _, path := range snapshots {
				if spoiled {
					check(t, os.WriteFile(path, bytes.ReplaceAll([]byte(readFile(t, path)), []byte("aaaa"), []byte("aaab")), 0o644))
				}
			}

			start(late)
			if !within(time.Minute, func() bool { return late.status().GetReady() }) {
				attempts := strings.Count(readFile(t, late.home.Path("node.log")), "restoring an application from a snapshot")
				t.Errorf("after a minute and %d imports the application is not back, and it distrusts %v", attempts, late.status().GetOffences())
			}
		})
	}
}

// An ABCI application need not offer again a snapshot from which it was restored.
func TestReplacingEveryDiskInTurnWithAnABCIApplication(t *testing.T) {
	n := newNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"snapshots": true}`)}}, 1, 1, 1, 1)
	n.setPace(64)
	for _, v := range n.nodes {
		v.configure(func(c *config.Config) {
			c.History.Retention = config.Retention{Age: time.Second}
			c.Applications = map[string]config.Application{"kv": {Command: []string{megablock, "abci", self(t)}}}
		})
	}
	start(n.nodes...)
	awaitReady(n.nodes...)
	var height format.Height
	for value := range 5 { // a snapshot, and two blocks after it
		receipt, err := n.client.Submit(patient(t), signedBy(alice, format.Leg{App: "kv", Call: fmt.Append(nil, "count=", value)}))
		check(t, err)
		height = receipt.Height
	}
	for _, v := range n.nodes {
		await(t, v.name+" to prune", func() bool { return v.status().GetOldestHeight() > uint64(height+n.genesis.Window) })
	}
	for _, v := range n.nodes {
		v.process.stop()
		check(t, os.RemoveAll(v.dataDir()))
		start(v)
		run(t, "status", "--wait", "--timeout", "1m", "--home", string(v.home))
	}
}

// A follower may have links to fewer validators than a quorum.
func TestTheBackfillOfAFollowerWithOneLinkEnds(t *testing.T) {
	n := newNetworkOf(t, builtIn("ledger"), 1, 1, 1, 1, 0)
	n.setPace(40)
	validators, follower := n.nodes[:4], n.nodes[4]
	for i, v := range validators {
		v.configure(func(c *config.Config) {
			if c.History.Retention = (config.Retention{Age: time.Second}); i > 0 {
				c.Mesh.Followers = nil
			}
		})
	}
	start(validators...)
	await(t, "pruning", func() bool { return validators[0].status().GetOldestHeight() > 200 })
	start(follower)
	awaitReady(follower)
	if !within(time.Minute, func() bool { return follower.status().GetBackfillHeights() == 0 }) {
		s := follower.status()
		t.Errorf("its only peer keeps history from %d, and it from %d, yet it says that %d heights are to come",
			validators[0].status().GetOldestHeight(), s.GetOldestHeight(), s.GetBackfillHeights())
	}
}
