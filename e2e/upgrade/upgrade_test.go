package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// An upgrade is a young network whose counter changes its rules after a height.
type upgrade struct {
	*Network
	halt format.Height
	sums map[format.Height]uint64 // the count at the height of each addition
	sum  uint64
	// prologue is how much each node had logged by the first addition, which comes before any step of the upgrade.
	prologue map[*Node]int
}

// add has seven added, which makes the count grow by step.
func (u *upgrade) add(step uint64) {
	receipt, err := u.Client.Submit(Patient(u.T), AddSeven)
	Check(u.T, err)
	u.sum += step
	u.sums[receipt.Height] = u.sum
	if u.prologue == nil {
		u.prologue = map[*Node]int{}
		for _, v := range u.Nodes {
			log, _ := os.ReadFile(v.Home.Path("node.log"))
			u.prologue[v] = len(log)
		}
	}
}

// alarmed reports whether a node has raised an alarm, other than that a slow machine kept the network from starting.
func (u *upgrade) alarmed(v *Node) bool {
	log, _ := os.ReadFile(v.Home.Path("node.log"))
	stalls := bytes.Count(log[:u.prologue[v]], []byte("ALARM: this node sees nothing commit"))
	return bytes.Count(log, []byte("ALARM")) > stalls
}

// runToHalt runs the first release until the nodes stop by themselves.
func (u *upgrade) runToHalt(nodes ...*Node) {
	for _, v := range nodes {
		v.ServeCounter(Self(u.T))
		v.Configure(func(c *config.Config) { c.HaltHeight = u.halt })
		Start(v)
		v.Process.Doomed.Store(true)
	}
	for _, v := range nodes {
		v.Process.AwaitExit(u.T)
	}
}

// startUpgraded starts the second release, with more variables in its environment.
func (u *upgrade) startUpgraded(v *Node, variables ...string) {
	v.ServeCounter(slices.Concat([]string{"env", fmt.Sprint("COUNTER_RULES_FROM=", u.halt+1)}, variables, []string{Self(u.T)})...)
	v.Configure(func(c *config.Config) { c.HaltHeight = 0 })
	Start(v)
}

// expectBack checks that a node runs the next addition as the others do, and has
// not been [upgrade.alarmed].
func (u *upgrade) expectBack(v *Node) {
	u.T.Helper()
	height := u.Highest()
	Await(u.T, v.Name+"'s counter to catch up", func() bool {
		if u.alarmed(v) {
			u.T.Fatalf("%s raised an alarm", v.Name)
		}
		return slices.ContainsFunc(v.Status().GetApplications(), func(a *apiv1.ApplicationStatus) bool {
			return a.Connected && a.Height >= uint64(height)
		})
	})
	AwaitReady(v)
	u.add(107)
	u.expectCount(v, client.ReadOptions{MinHeight: u.Highest()}, u.sum)
}

func (u *upgrade) expectCount(v *Node, at client.ReadOptions, want uint64) {
	u.T.Helper()
	answer, err := u.Connect(v).Query(Patient(u.T), CountQuery, at)
	Check(u.T, err)
	if !slices.Equal(answer.Value, format.Uint(want).Append(nil)) {
		u.T.Errorf("%s counts %x at %+v, want %d", v.Name, answer.Value, at, want)
	}
}

func TestNodesComeBackAfterAnUpgrade(t *testing.T) {
	n := NewNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 1, 1, 1, 0, 0)
	validators, late, follower, archive := n.Nodes[:3], n.Nodes[3], n.Nodes[4], n.Nodes[5]
	u := &upgrade{Network: n, sums: map[format.Height]uint64{}}
	for _, v := range n.Nodes[:4] {
		v.ServeCounter(Self(t))
		Start(v)
	}
	AwaitReady(n.Nodes[:4]...)
	u.add(7)
	late.Process.Stop()
	u.add(7)

	validators[0].Process.Stop() // without a quorum, the halt height cannot pass meanwhile
	u.halt = n.Highest() + 5
	validators[1].Process.Stop()
	validators[2].Process.Stop()
	u.runToHalt(validators...)
	for _, v := range validators {
		u.startUpgraded(v)
	}
	u.add(107)

	t.Log("a validator that was behind at the upgrade, and a new follower")
	for _, v := range []*Node{late, follower} {
		u.startUpgraded(v)
		u.expectBack(v)
	}

	for _, lost := range []string{late.Home.Data(config.Default()).Application("counter"), late.Home.Path("data")} {
		t.Log("a validator that lost", lost)
		late.Process.Stop()
		Check(t, os.RemoveAll(lost))
		u.startUpgraded(late)
		u.expectBack(late)
	}

	t.Log("an archive may skip nothing, so it needs the first release")
	archive.Configure(func(c *config.Config) { c.History.Archive = true })
	u.startUpgraded(archive)
	Await(t, "the archive to say what it needs", func() bool {
		return strings.Contains(archive.Status().GetDetail(), fmt.Sprint("earlier program with halt_height = ", u.halt))
	})
	archive.AwaitHeight(n.Highest())
	archive.Process.Stop()
	u.runToHalt(archive)
	u.startUpgraded(archive)
	u.expectBack(archive)
	for height, sum := range u.sums {
		u.expectCount(archive, client.ReadOptions{Height: height}, sum)
	}

	t.Log("a second release that is faulty takes its snapshot too, and is found out")
	follower.Process.Stop()
	Check(t, os.RemoveAll(follower.Home.Path("data")))
	u.startUpgraded(follower, "COUNTER_IS_FAULTY=yes")
	Await(t, "the dissent", func() bool {
		u.add(107)
		return follower.Shows(apiv1.Disagreement_KIND_DISSENT)
	})
}

// earlierLedger stands for a version of the built-in ledger with other results. It applies everything, and does nothing.
func earlierLedger() appkit.App {
	app := ledger.App
	app.Run = func(*appkit.Leg) error { return nil }
	return app
}

func TestABuiltInApplicationSkipsTheHeightsBeforeItsRules(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1, 0, 0, 0, 0)
	validator, follower, beside, wrapped, untold := n.Nodes[0], n.Nodes[1], n.Nodes[2], n.Nodes[3], n.Nodes[4]
	validator.Configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"ledger": {Command: []string{"env", "LEDGER_IS_EARLIER=yes", Self(t)}}}
	})
	Start(validator)
	AwaitReady(validator)
	receipt, err := n.Connect(validator).Submit(Patient(t), Tip())
	Check(t, err)
	validator.Process.Stop()
	validator.Configure(func(c *config.Config) { c.HaltHeight = receipt.Height })
	RunFailing(t, "every application has reached", "start", "--home", string(validator.Home))

	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) { c.Applications, c.HaltHeight, c.RulesFrom = nil, 0, receipt.Height+1 })
	}
	untold.Configure(func(c *config.Config) { c.RulesFrom = 0 }) // It must ask the validator.
	socket, err := config.Home(t.TempDir()).Socket("ledger")
	Check(t, err)
	beside.Configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"ledger": {Address: "unix:" + socket}}
	})
	wrapped.Configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"ledger": {Command: []string{"env", Megablock(), "app", "ledger"}}}
	})
	Start(n.Nodes...)
	Spawn(t, beside.Home.Path("ledger.log"), nil, "app", "ledger", "--home", string(beside.Home))
	for _, v := range []*Node{follower, beside, wrapped, untold} {
		Await(t, v.Name+"'s ledger to pass the upgrade", func() bool {
			if v.Shows(apiv1.Disagreement_KIND_DISSENT) {
				t.Fatalf("%s dissents", v.Name)
			}
			return slices.ContainsFunc(v.Status().GetApplications(), func(a *apiv1.ApplicationStatus) bool { return a.Height > uint64(receipt.Height) })
		})
	}
}

func TestANodeHaltsOnlyWithItsApplications(t *testing.T) {
	const halt = 3
	n := NewNetworkOf(t, []genesis.Application{{Name: "counter"}}, 3, 1)
	v, gate := n.Nodes[1], n.Nodes[1].Home.Path("gate")
	n.Nodes[0].ServeCounter(Self(t))
	v.ServeCounter("sh", "-c", fmt.Sprintf("test -e %q && exec %q", gate, Self(t)))
	v.Configure(func(c *config.Config) { c.HaltHeight = halt })
	Start(n.Nodes...)
	v.Process.Doomed.Store(true)

	// By this height a node that did not wait would have gone, since heights are paced.
	n.Nodes[0].AwaitHeight(halt + 50)
	Check(t, os.WriteFile(gate, nil, 0o600))
	WantText(t, v.Process.AwaitExit(t), "exit status 0")

	host, err := appkit.Open(Counter(false), appkit.Options{Genesis: n.Genesis, Dir: v.Home.Data(config.Default()).Application("counter")})
	Check(t, err)
	defer host.Close()
	if info := must.Get(host.Info(t.Context())); info.Height != halt {
		t.Errorf("the application stopped at height %d, want %d", info.Height, halt)
	}
}

func TestAnABCIApplicationSkipsTheHeightsBeforeItsRules(t *testing.T) {
	n := NewNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"snapshots": true}`)}}, 1, 0)
	validator, follower := n.Nodes[0], n.Nodes[1]
	serve := func(v *Node, rulesFrom format.Height) {
		command := []string{Megablock(), "abci", fmt.Sprint("--rules-from=", rulesFrom), Self(t)}
		v.Configure(func(c *config.Config) { c.Applications = map[string]config.Application{"kv": {Command: command}} })
		Start(v)
		AwaitReady(v)
	}
	serve(validator, 0)
	var height format.Height
	for value := 1; value <= 5; value++ { // enough for a snapshot
		receipt, err := n.Client.Submit(Patient(t), SignedBy(Alice, format.Leg{App: "kv", Call: fmt.Append(nil, "count=", value)}))
		Check(t, err)
		height = receipt.Height
	}

	serve(follower, height+1)
	answer, err := n.Connect(follower).Query(Patient(t), client.Query{Application: "kv", Key: []byte("count"), Unproven: true}, client.ReadOptions{MinHeight: height})
	Check(t, err)
	if string(answer.Value) != "5" {
		t.Errorf("count is %q, want 5", answer.Value)
	}
	WantText(t, ReadFile(t, follower.Home.Path("node.log")), "restored an application")
}

func init() {
	if os.Getenv("LEDGER_IS_EARLIER") != "" {
		appkit.Main(earlierLedger())
		os.Exit(0)
	}
}
