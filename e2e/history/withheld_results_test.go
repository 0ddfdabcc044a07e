package history

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/mesh"
	whole "tidewater.example/megablock/internal/node"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A resultsMiser is a validator's network that gives no peer the results of a sub-block, and sends nothing while it is locked.
type resultsMiser struct {
	mesh.Network
	*sync.RWMutex
}

func (m resultsMiser) wait() {
	m.RLock()
	defer m.RUnlock()
}

func (m resultsMiser) Send(to mesh.Peer, topic mesh.Topic, message []byte) {
	m.wait()
	m.Network.Send(to, topic, message)
}

func (m resultsMiser) Broadcast(topic mesh.Topic, message []byte) {
	m.wait()
	m.Network.Broadcast(topic, message)
}

func (m resultsMiser) Serve(topic mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	const pagesTopic, resultsKind = 0x40, 5
	m.Network.Serve(topic, func(ctx context.Context, from mesh.Peer, request []byte) ([]byte, error) {
		if m.wait(); topic.ID == pagesTopic && len(request) > 0 && request[0] == resultsKind {
			return nil, errors.New("no")
		}
		return answer(ctx, from, request)
	})
}

// The three honest validators crash between their votes on a height and its commit, and their ledger is mended only
// a gigabyte later. The faulty validator's copy has lived, so it alone can offer a snapshot. It needs 4.5 GiB of disk.
func TestASnapshotOfAnApplicationSkipsNoResultsThatOnlyAReplayCanBring(t *testing.T) {
	n := NewNetworkOf(t, append(BuiltIn("ledger"), genesis.Application{Name: "counter"}), 1, 1, 1, 1)
	TakeDisk(t)
	n.SetPace(100)
	honest, faulty := n.Nodes[:3], n.Nodes[3]
	o := &outage{Network: n, gate: filepath.Join(t.TempDir(), "gate")}
	o.mend()
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) {
			c.Applications = map[string]config.Application{"counter": {Command: []string{Self(t)}}}
			if v != faulty {
				c.Applications["ledger"] = config.Application{Command: []string{"sh", "-c", fmt.Sprintf("test -e %q && exec %q app ledger", o.gate, Megablock())}}
			}
		})
	}
	var (
		running sync.WaitGroup
		late    sync.RWMutex
	)
	t.Cleanup(running.Wait)
	running.Go(func() {
		_ = whole.Run(t.Context(), whole.Options{
			Home: faulty.Home, Logger: slog.New(slog.DiscardHandler), AppCommand: []string{Megablock(), "app"}, BuiltIn: apps.Names(),
			WrapNetwork: func(plain mesh.Network) mesh.Network { return resultsMiser{plain, &late} },
		})
	})
	Start(honest...)
	AwaitReady(n.Nodes...)

	nobodyHas := func(r *client.Receipt) bool {
		return !slices.ContainsFunc(honest, func(v *Node) bool { return v.StateOf(r.ID) == apiv1.Fate_STATE_FINAL })
	}
	var saved *client.Receipt
	for attempt := 0; saved == nil; attempt++ {
		if attempt == 30 {
			t.Fatal("no kill has fallen between a vote and its commit")
		}
		o.mend()
		AwaitReady(honest...)
		// On loopback a vote takes a moment. Here it takes a second, since one validator pauses and the faulty one is late.
		newest := payUntil(t, n.Connect(faulty), func() {
			Signal(syscall.SIGSTOP, honest[2])
			time.Sleep(time.Second + time.Duration(attempt)*7*time.Millisecond)
			late.Lock()
			defer late.Unlock()
			time.Sleep(200 * time.Millisecond)
			Check(t, os.Remove(o.gate))
			Kill(honest...) // A node that outlived its application would still have the results.
		})
		Start(honest...)
		reached := n.Highest()
		for _, v := range honest {
			v.AwaitHeight(reached + 2*replica.NearHeights)
		}
		if newest != nil && nobodyHas(newest) {
			saved = newest
			t.Logf("attempt %d has fallen between a vote and its commit", attempt)
		}
	}
	o.fill(1050<<20, 100<<20)
	o.mend()
	AwaitReady(honest...)
	if !Within(90*time.Second, func() bool { return !nobodyHas(saved) }) {
		t.Errorf("a client holds a verified receipt of height %d, and the honest validators say %v, %v and %v",
			saved.Height, honest[0].StateOf(saved.ID), honest[1].StateOf(saved.ID), honest[2].StateOf(saved.ID))
	}
}

// A validator holds a height that its ledger has yet to run, and is then away until the others have pruned
// that and more. So the ledger must import, and its old state is all that the receipt can still be made from.
func TestAnApplicationRunsWhatOnlyItsNodeHasBeforeItImportsPastAGap(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
	n.SetPace(40)
	v, others := n.Nodes[0], n.Nodes[1:]
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	v.Process.Stop()
	receipt, err := n.Connect(others...).Submit(Patient(t), Tip())
	Check(t, err)
	others[0].AwaitHeight(receipt.Height + 2*replica.NearHeights) // Nearer the tip it would take the results from a peer.

	v.Configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"ledger": {Command: []string{"false"}}}
	})
	Start(v)
	v.AwaitHeight(receipt.Height + 1)
	for _, other := range others {
		other.Process.Stop()
		other.Configure(func(c *config.Config) { c.History.Retention.Age = time.Second })
	}
	Start(others...)
	AwaitReady(others...)
	v.Process.Stop()
	left := n.Highest()
	for _, other := range others {
		Await(t, other.Name+" to prune", func() bool { return other.Status().GetOldestHeight() > uint64(left+2*n.Genesis.Window) })
	}

	v.Configure(func(c *config.Config) { c.Applications = nil })
	Start(v)
	AwaitReady(v)
	if state := v.StateOf(receipt.ID); state != apiv1.Fate_STATE_FINAL || v.Status().GetOldestHeight() <= uint64(left) {
		t.Errorf("the validator is kept from %d, and of the receipt of height %d it says %v", v.Status().GetOldestHeight(), receipt.Height, state)
	}
}

// payUntil sends tips, calls fault amid them, and returns the last receipt that came.
func payUntil(t *testing.T, c *client.Client, fault func()) (newest *client.Receipt) {
	ctx, cancel := context.WithCancel(t.Context())
	var (
		payers sync.WaitGroup
		mu     sync.Mutex
	)
	for i := range 16 {
		payers.Go(func() {
			time.Sleep(time.Duration(i) * 17 * time.Millisecond)
			for ctx.Err() == nil {
				receipt, err := c.Submit(ctx, Tip())
				mu.Lock()
				if err == nil && (newest == nil || receipt.Height > newest.Height) {
					newest = receipt
				}
				mu.Unlock()
			}
		})
	}
	time.Sleep(time.Second)
	fault()
	time.Sleep(3 * time.Second)
	cancel()
	payers.Wait()
	return newest
}
