package command

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
)

func TestApplicationsAreRestartedAndDieWithTheirNode(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1)
	b := &Books{Network: n}
	stop := b.KeepPaying()
	for _, app := range []string{"ledger", "exchange"} {
		b.AwaitMore(10)
		for _, v := range n.Nodes {
			Check(t, syscall.Kill(AwaitPID(t, v.Home.ApplicationPIDFile(app)), syscall.SIGKILL))
		}
	}
	b.AwaitMore(10)
	stop()
	b.CheckNewest(n.Nodes...)

	if runtime.GOOS != "linux" {
		return
	}
	v := n.Nodes[0]
	Kill(v)
	for _, app := range apps.Names() {
		pid := AwaitPID(t, v.Home.ApplicationPIDFile(app))
		Await(t, app+" to die with its node", func() bool { return !Alive(pid) })
	}
}

func TestAnApplicationCanOutliveItsNode(t *testing.T) {
	n := NewNetwork(t, 1)
	v := n.Nodes[0]
	socket, err := config.Home(t.TempDir()).Socket("ledger")
	Check(t, err)
	v.Configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"ledger": {Address: "unix:" + socket}}
	})
	Start(v)
	Spawn(t, v.Home.LogFile("ledger"), nil, "app", "ledger", "--home", string(v.Home))

	AwaitReady(v)
	b := &Books{Network: n}
	b.Pay(n.Client)
	Kill(v)
	Start(v)
	AwaitReady(v)
	b.CheckNewest(v)
	b.CheckReceipts(v)
}

func TestAValidatorComesBackFromAnEmptyDisk(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1, 1)
	wiped, data := n.Nodes[3], filepath.Join(t.TempDir(), "elsewhere")
	Check(t, os.Rename(wiped.Home.Path("data"), data))
	wiped.Configure(func(c *config.Config) { c.Data = data })
	Start(n.Nodes...)
	b := &Books{Network: n}
	stop := b.KeepPaying()
	b.AwaitMore(20)

	wiped.Process.Stop()
	Check(t, os.RemoveAll(data))
	Check(t, os.RemoveAll(wiped.SignerDir()))
	b.AwaitMore(20)
	Start(wiped)
	AwaitReady(wiped)

	t.Log("the quorum now needs its votes")
	Kill(n.Nodes[0])
	b.AwaitMore(20)
	stop()
	b.CheckNewest(n.Nodes[1:]...)
	for _, v := range n.Nodes[1:] {
		if seen := v.Status().GetEquivocations(); len(seen) > 0 {
			t.Errorf("%s saw %v", v.Name, seen)
		}
	}
}

func TestAFollowerServesAndPassesSubmissionsOn(t *testing.T) {
	n := NewNetwork(t, 1, 1, 0)
	follower := n.Nodes[2]
	Start(n.Nodes[:2]...)
	AwaitReady(n.Nodes[:2]...)
	b := &Books{Network: n}
	b.Pay(n.Client)
	Start(follower)
	AwaitReady(follower)
	b.CheckNewest(follower)
}

func TestHaltHeight(t *testing.T) {
	const halt format.Height = 10
	n := NewNetwork(t, 1, 1, 1) // the quorum needs all three, so none is left behind
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) { c.HaltHeight = halt })
		Start(v)
		v.Process.Doomed.Store(true)
	}
	for _, v := range n.Nodes {
		WantText(t, v.Process.AwaitExit(t), "exit status 0")
		RunFailing(t, "halt_height", "start", "--home", string(v.Home))
		v.Configure(func(c *config.Config) { c.HaltHeight = 0 })
	}

	alone := n.Nodes[0]
	Start(alone)
	alone.AwaitHeight(halt)
	if height := alone.Status().GetHeight(); height != uint64(halt) {
		t.Errorf("the node halted at height %d, want %d", height, halt)
	}
	Start(n.Nodes[1:]...)
	AwaitReady(n.Nodes...)
	b := &Books{Network: n}
	b.CheckNewest(n.Nodes...)
	_, err := n.Client.Roots(Patient(t), client.ReadOptions{Height: halt + 1})
	Check(t, err)
}
