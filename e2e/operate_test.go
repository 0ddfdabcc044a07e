package e2e

import (
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
)

func TestApplicationsAreRestartedAndDieWithTheirNode(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1)
	b := &books{network: n}
	stop := b.keepPaying()
	for _, app := range []string{"ledger", "exchange"} {
		b.awaitMore(10)
		for _, v := range n.nodes {
			check(t, syscall.Kill(awaitPID(t, v.home.ApplicationPIDFile(app)), syscall.SIGKILL))
		}
	}
	b.awaitMore(10)
	stop()
	b.checkNewest(n.nodes...)

	if runtime.GOOS != "linux" {
		return
	}
	v := n.nodes[0]
	kill(v)
	for _, app := range apps.Names() {
		pid := awaitPID(t, v.home.ApplicationPIDFile(app))
		await(t, app+" to die with its node", func() bool { return !alive(pid) })
	}
}

func TestAnApplicationCanOutliveItsNode(t *testing.T) {
	n := newNetwork(t, 1)
	v := n.nodes[0]
	socket, err := config.Home(t.TempDir()).Socket("ledger")
	check(t, err)
	v.configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"ledger": {Address: "unix:" + socket}}
	})
	start(v)
	spawn(t, v.home.LogFile("ledger"), nil, "app", "ledger", "--home", string(v.home))

	awaitReady(v)
	b := &books{network: n}
	b.pay(n.client)
	kill(v)
	start(v)
	awaitReady(v)
	b.checkNewest(v)
	b.checkReceipts(v)
}

func TestAValidatorComesBackFromAnEmptyDisk(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	wiped, data := n.nodes[3], filepath.Join(t.TempDir(), "elsewhere")
	check(t, os.Rename(wiped.home.Path("data"), data))
	wiped.configure(func(c *config.Config) { c.Data = data })
	start(n.nodes...)
	b := &books{network: n}
	stop := b.keepPaying()
	b.awaitMore(20)

	wiped.process.stop()
	check(t, os.RemoveAll(data))
	check(t, os.RemoveAll(wiped.signerDir()))
	b.awaitMore(20)
	start(wiped)
	awaitReady(wiped)

	t.Log("the quorum now needs its votes")
	kill(n.nodes[0])
	b.awaitMore(20)
	stop()
	b.checkNewest(n.nodes[1:]...)
	for _, v := range n.nodes[1:] {
		if seen := v.status().GetEquivocations(); len(seen) > 0 {
			t.Errorf("%s saw %v", v.name, seen)
		}
	}
}

func TestAFollowerServesAndPassesSubmissionsOn(t *testing.T) {
	n := newNetwork(t, 1, 1, 0)
	follower := n.nodes[2]
	start(n.nodes[:2]...)
	awaitReady(n.nodes[:2]...)
	b := &books{network: n}
	b.pay(n.client)
	start(follower)
	awaitReady(follower)
	b.checkNewest(follower)
}

func TestHaltHeight(t *testing.T) {
	const halt format.Height = 10
	n := newNetwork(t, 1, 1, 1) // the quorum needs all three, so none is left behind
	for _, v := range n.nodes {
		v.configure(func(c *config.Config) { c.HaltHeight = halt })
		start(v)
		v.process.doomed.Store(true)
	}
	for _, v := range n.nodes {
		wantText(t, v.process.awaitExit(t), "exit status 0")
		runFailing(t, "halt_height", "start", "--home", string(v.home))
		v.configure(func(c *config.Config) { c.HaltHeight = 0 })
	}

	alone := n.nodes[0]
	start(alone)
	alone.awaitHeight(halt)
	if height := alone.status().GetHeight(); height != uint64(halt) {
		t.Errorf("the node halted at height %d, want %d", height, halt)
	}
	start(n.nodes[1:]...)
	awaitReady(n.nodes...)
	b := &books{network: n}
	b.checkNewest(n.nodes...)
	_, err := n.client.Roots(patient(t), client.ReadOptions{Height: halt + 1})
	check(t, err)
}
