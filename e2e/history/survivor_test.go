package history

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
)

// This is the handbook's "A third has lost its data": "Start that validator. The others fetch the height, and go on."
func TestTheOthersComeBackFromWhoeverHasKeptItsData(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		wiped, dead int
		prunes      bool
	}{
		"two of four are wiped":                   {wiped: 2, prunes: true},
		"three are wiped, and nothing was pruned": {wiped: 3},
		"three are wiped":                         {wiped: 3, prunes: true},
		"two are wiped, and one stays down":       {wiped: 2, dead: 1, prunes: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
			n.SetPace(40)
			for _, v := range n.Nodes {
				v.Configure(func(config *config.Config) {
					if c.prunes {
						config.History.Retention.Age = time.Second
					}
				})
			}
			Start(n.Nodes...)
			AwaitReady(n.Nodes...)
			survivor := n.Nodes[3]
			Await(t, "pruning", func() bool { return !c.prunes || survivor.Status().GetOldestHeight() > 100 })
			b := &Books{Network: n}
			paid := b.Pay(n.Client)
			survivor.AwaitHeight(paid + 10)

			Kill(n.Nodes...)
			for _, v := range n.Nodes[:c.wiped] {
				Check(t, os.RemoveAll(v.DataDir()))
			}
			Start(n.Nodes[:c.wiped]...)
			for _, v := range n.Nodes[:c.wiped] {
				Await(t, "the wiped to meet", func() bool { return int(v.Status().GetPeers()) == c.wiped-1 })
			}
			Start(n.Nodes[c.wiped+c.dead:]...)
			if !Within(100*time.Second, func() bool { return n.Nodes[0].Status().GetReady() }) {
				s := survivor.Status()
				t.Fatalf("a validator has the heights from %d to %d, and the chain has halted: %s", s.GetOldestHeight(), s.GetHeight(), n.Nodes[0].Status().GetDetail())
			}
			b.CheckNewest(n.Nodes[0])
		})
	}
}

// The promise is "while some peer still has its state or the history to replay it".
func TestAnApplicationThatLostItsDataIsReplayedFromAPeersHistory(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
	n.SetPace(40)
	v := n.Nodes[0]
	v.Configure(func(c *config.Config) {
		c.History.Retention, c.History.Snapshots = config.Retention{Age: time.Second}, false
	})
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	(&Books{Network: n}).Pay(n.Client)
	Await(t, "pruning", func() bool { return v.Status().GetOldestHeight() > 100 })
	v.Process.Stop()
	Check(t, os.RemoveAll(v.Home.Data(config.Default()).Application("ledger")))
	Start(v)
	if !Within(30*time.Second, func() bool { return v.Status().GetReady() }) {
		t.Errorf("three peers have every height, and the node says: %s", v.Status().GetDetail())
	}
}

// The same under a node that goes on running, and last knew the application to be durable at the tip.
func TestAnApplicationThatLosesItsDataBesideARunningNodeIsReplayedFromAPeersHistory(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
	n.SetPace(40)
	v, lose := n.Nodes[0], filepath.Join(t.TempDir(), "lose")
	script := fmt.Sprintf("rm %q && rm -r %q/*; exec %q app ledger", lose, v.Home.Data(config.Default()).Application("ledger"), Megablock())
	v.Configure(func(c *config.Config) {
		c.History.Retention, c.History.Snapshots = config.Retention{Age: time.Second}, false
		c.Applications = map[string]config.Application{"ledger": {Command: []string{"sh", "-c", script}}}
	})
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	b := &Books{Network: n}
	b.Pay(n.Client)
	Await(t, "pruning", func() bool { return v.Status().GetOldestHeight() > 20 })
	Check(t, os.WriteFile(lose, nil, 0o600))
	Check(t, syscall.Kill(AwaitPID(t, v.Home.ApplicationPIDFile("ledger")), syscall.SIGKILL))
	v.AwaitHeight(b.Pay(n.Connect(n.Nodes[1:]...)) + 2*n.Genesis.Window)
	AwaitReady(v)
	b.CheckNewest(v)
}
