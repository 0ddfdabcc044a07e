package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// upgraded returns the counter's second release, which adds a hundred to each sum,
// if it is told from which height that runs.
func upgraded(app appkit.App, from string) appkit.App {
	if from == "" {
		return app
	}
	app.RulesFrom = map[string]format.Height{"testnet": format.Height(must.Get(strconv.Atoi(from)))}
	first := app.Run
	app.Run = func(leg *appkit.Leg) error {
		count.Set(leg, count.Get(leg)+100)
		return first(leg)
	}
	return app
}

// An upgrade is a young network whose counter changes its rules after a height.
type upgrade struct {
	*network
	halt format.Height
	sums map[format.Height]uint64 // the count at the height of each addition
	sum  uint64
}

// add has seven added, which makes the count grow by step.
func (u *upgrade) add(step uint64) {
	receipt, err := u.client.Submit(patient(u.t), addSeven)
	check(u.t, err)
	u.sum += step
	u.sums[receipt.Height] = u.sum
}

// runToHalt runs the first release until the nodes stop by themselves.
func (u *upgrade) runToHalt(nodes ...*node) {
	for _, v := range nodes {
		v.serveCounter(self(u.t))
		v.configure(func(c *config.Config) { c.HaltHeight = u.halt })
		start(v)
		v.process.doomed.Store(true)
	}
	for _, v := range nodes {
		v.process.awaitExit(u.t)
	}
}

// startUpgraded starts the second release, with more variables in its environment.
func (u *upgrade) startUpgraded(v *node, variables ...string) {
	v.serveCounter(slices.Concat([]string{"env", fmt.Sprint("COUNTER_RULES_FROM=", u.halt+1)}, variables, []string{self(u.t)})...)
	v.configure(func(c *config.Config) { c.HaltHeight = 0 })
	start(v)
}

// expectBack checks that a node runs the next addition as the others do, and has
// never raised an alarm.
func (u *upgrade) expectBack(v *node) {
	u.t.Helper()
	height := u.highest()
	await(u.t, v.name+"'s counter to catch up", func() bool {
		if log, _ := os.ReadFile(v.home.Path("node.log")); strings.Contains(string(log), "ALARM") {
			u.t.Fatalf("%s raised an alarm", v.name)
		}
		return slices.ContainsFunc(v.status().GetApplications(), func(a *apiv1.ApplicationStatus) bool {
			return a.Connected && a.Height >= uint64(height)
		})
	})
	awaitReady(v)
	u.add(107)
	u.expectCount(v, client.ReadOptions{MinHeight: u.highest()}, u.sum)
}

func (u *upgrade) expectCount(v *node, at client.ReadOptions, want uint64) {
	u.t.Helper()
	answer, err := u.connect(v).Query(patient(u.t), countQuery, at)
	check(u.t, err)
	if !slices.Equal(answer.Value, format.Uint(want).Append(nil)) {
		u.t.Errorf("%s counts %x at %+v, want %d", v.name, answer.Value, at, want)
	}
}

func TestNodesComeBackAfterAnUpgrade(t *testing.T) {
	n := newNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 1, 1, 1, 0, 0)
	validators, late, follower, archive := n.nodes[:3], n.nodes[3], n.nodes[4], n.nodes[5]
	u := &upgrade{network: n, sums: map[format.Height]uint64{}}
	for _, v := range n.nodes[:4] {
		v.serveCounter(self(t))
		start(v)
	}
	awaitReady(n.nodes[:4]...)
	u.add(7)
	late.process.stop()
	u.add(7)

	validators[0].process.stop() // without a quorum, the halt height cannot pass meanwhile
	u.halt = n.highest() + 5
	validators[1].process.stop()
	validators[2].process.stop()
	u.runToHalt(validators...)
	for _, v := range validators {
		u.startUpgraded(v)
	}
	u.add(107)

	t.Log("a validator that was behind at the upgrade, and a new follower")
	for _, v := range []*node{late, follower} {
		u.startUpgraded(v)
		u.expectBack(v)
	}

	for _, lost := range []string{late.home.Data(config.Default()).Application("counter"), late.home.Path("data")} {
		t.Log("a validator that lost", lost)
		late.process.stop()
		check(t, os.RemoveAll(lost))
		u.startUpgraded(late)
		u.expectBack(late)
	}

	t.Log("an archive may skip nothing, so it needs the first release")
	archive.configure(func(c *config.Config) { c.History.Archive = true })
	u.startUpgraded(archive)
	await(t, "the archive to say what it needs", func() bool {
		return strings.Contains(archive.status().GetDetail(), fmt.Sprint("earlier program with halt_height = ", u.halt))
	})
	archive.awaitHeight(n.highest())
	archive.process.stop()
	u.runToHalt(archive)
	u.startUpgraded(archive)
	u.expectBack(archive)
	for height, sum := range u.sums {
		u.expectCount(archive, client.ReadOptions{Height: height}, sum)
	}

	t.Log("a second release that is faulty takes its snapshot too, and is found out")
	follower.process.stop()
	check(t, os.RemoveAll(follower.home.Path("data")))
	u.startUpgraded(follower, "COUNTER_IS_FAULTY=yes")
	await(t, "the dissent", func() bool {
		u.add(107)
		return follower.shows(apiv1.Disagreement_KIND_DISSENT)
	})
}

// earlierLedger stands for a version of the built-in ledger with other results. It applies everything, and does nothing.
func earlierLedger() appkit.App {
	app := ledger.App
	app.Run = func(*appkit.Leg) error { return nil }
	return app
}

func TestABuiltInApplicationSkipsTheHeightsBeforeItsRules(t *testing.T) {
	n := newNetworkOf(t, builtIn("ledger"), 1, 0, 0, 0)
	validator, follower, beside, wrapped := n.nodes[0], n.nodes[1], n.nodes[2], n.nodes[3]
	validator.configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"ledger": {Command: []string{"env", "LEDGER_IS_EARLIER=yes", self(t)}}}
	})
	start(validator)
	awaitReady(validator)
	receipt, err := n.connect(validator).Submit(patient(t), tip())
	check(t, err)
	validator.process.stop()
	validator.configure(func(c *config.Config) { c.HaltHeight = receipt.Height })
	runFailing(t, "every application has reached", "start", "--home", string(validator.home))

	for _, v := range n.nodes {
		v.configure(func(c *config.Config) { c.Applications, c.HaltHeight, c.RulesFrom = nil, 0, receipt.Height+1 })
	}
	socket, err := config.Home(t.TempDir()).Socket("ledger")
	check(t, err)
	beside.configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"ledger": {Address: "unix:" + socket}}
	})
	wrapped.configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"ledger": {Command: []string{"env", megablock, "app", "ledger"}}}
	})
	start(n.nodes...)
	spawn(t, beside.home.Path("ledger.log"), nil, "app", "ledger", "--home", string(beside.home))
	for _, v := range []*node{follower, beside, wrapped} {
		await(t, v.name+"'s ledger to pass the upgrade", func() bool {
			if v.shows(apiv1.Disagreement_KIND_DISSENT) {
				t.Fatalf("%s dissents", v.name)
			}
			return slices.ContainsFunc(v.status().GetApplications(), func(a *apiv1.ApplicationStatus) bool { return a.Height > uint64(receipt.Height) })
		})
	}
}

func TestANodeHaltsOnlyWithItsApplications(t *testing.T) {
	const halt = 3
	n := newNetworkOf(t, []genesis.Application{{Name: "counter"}}, 3, 1)
	v, gate := n.nodes[1], n.nodes[1].home.Path("gate")
	n.nodes[0].serveCounter(self(t))
	v.serveCounter("sh", "-c", fmt.Sprintf("test -e %q && exec %q", gate, self(t)))
	v.configure(func(c *config.Config) { c.HaltHeight = halt })
	start(n.nodes...)
	v.process.doomed.Store(true)

	// By this height a node that did not wait would have gone, since heights are paced.
	n.nodes[0].awaitHeight(halt + 50)
	check(t, os.WriteFile(gate, nil, 0o600))
	wantText(t, v.process.awaitExit(t), "exit status 0")

	host, err := appkit.Open(counter(false), appkit.Options{Genesis: n.genesis, Dir: v.home.Data(config.Default()).Application("counter")})
	check(t, err)
	defer host.Close()
	if info := must.Get(host.Info(t.Context())); info.Height != halt {
		t.Errorf("the application stopped at height %d, want %d", info.Height, halt)
	}
}

func TestAnABCIApplicationSkipsTheHeightsBeforeItsRules(t *testing.T) {
	n := newNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"snapshots": true}`)}}, 1, 0)
	validator, follower := n.nodes[0], n.nodes[1]
	serve := func(v *node, rulesFrom format.Height) {
		command := []string{megablock, "abci", fmt.Sprint("--rules-from=", rulesFrom), self(t)}
		v.configure(func(c *config.Config) { c.Applications = map[string]config.Application{"kv": {Command: command}} })
		start(v)
		awaitReady(v)
	}
	serve(validator, 0)
	var height format.Height
	for value := 1; value <= 5; value++ { // enough for a snapshot
		receipt, err := n.client.Submit(patient(t), signedBy(alice, format.Leg{App: "kv", Call: fmt.Append(nil, "count=", value)}))
		check(t, err)
		height = receipt.Height
	}

	serve(follower, height+1)
	answer, err := n.connect(follower).Query(patient(t), client.Query{Application: "kv", Key: []byte("count"), Unproven: true}, client.ReadOptions{MinHeight: height})
	check(t, err)
	if string(answer.Value) != "5" {
		t.Errorf("count is %q, want 5", answer.Value)
	}
	wantText(t, readFile(t, follower.home.Path("node.log")), "restored an application")
}
