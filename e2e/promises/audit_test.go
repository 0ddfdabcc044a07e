package promises

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/appkit"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
)

const (
	auditWindow    = 60
	auditRetention = 8 * time.Second
	auditedArchive = 4 // the follower's place among the nodes
)

var tallies = [...]string{"east", "west"}

// tallyApp counts the legs that it has run. Its named query shows the count whether
// it answers or rejects, so the verdict of a wrong height cannot pass for the right one.
func tallyApp(name string) appkit.App {
	add := func(leg *appkit.Leg, microseconds uint64) error {
		time.Sleep(time.Duration(microseconds) * time.Microsecond)
		Count.Set(leg, Count.Get(leg)+1)
		return nil
	}
	even := func(q *appkit.Query, _ struct{}) (uint64, error) {
		n := Count.Get(q)
		if n%2 == 1 {
			return 0, appkit.Reject("odd", "the count is %d", n)
		}
		return n, nil
	}
	return appkit.App{
		Name:  name,
		Run:   appkit.Methods{"add": appkit.Method(add)}.Run,
		Query: appkit.Queries{"even": appkit.Answer(even)}.Run,
	}
}

// The Go client hides refusals, repeated endings and stale answers, and so trial cannot
// see them. This audit records every node's own words while the nodes fail under load.
//
//gate:class quiet
//gate:cores 8
//gate:run -long
//gate:race never
func TestAuditOfTheBareAPI(t *testing.T) {
	if !*Long {
		t.Skip("needs -long")
	}
	a := startAudit(t)
	for _, stage := range []func(){a.surge, a.killApplications, a.failNodes, a.outage, a.archiveAway} {
		stage()
		AwaitReady(a.Nodes...)
	}
	r := a.finish()
	t.Log(r.summary())
	for _, rule := range auditRules {
		t.Run(rule.name, func(t *testing.T) {
			if broken := rule.check(r); len(broken) > 0 {
				t.Fatalf("%d violations:\n%s", len(broken), strings.Join(broken[:min(len(broken), 10)], "\n"))
			}
			for name, plant := range rule.lies {
				if forged := r.clone(); !plant(forged) {
					t.Errorf("the record has no place for the lie %q, so the run did not try this promise", name)
				} else if len(rule.check(forged)) == 0 {
					t.Errorf("the lie %q was not noticed", name)
				}
			}
		})
	}
}

// An audit is four validators and an archive, with their clients.
type audit struct {
	*Network
	*recorder
	gate string // while this file is missing, west does not start
}

func startAudit(t *testing.T) *audit {
	n := NewNetworkOf(t, []genesis.Application{{Name: tallies[0]}, {Name: tallies[1]}}, 1, 1, 1, 1, 0)
	changed := *n.Genesis
	changed.BlockInterval, n.Genesis = genesis.Duration{Duration: BriskInterval}, &changed
	n.SetWindow(auditWindow)
	a := &audit{Network: n, gate: filepath.Join(t.TempDir(), "gate")}
	Check(t, os.WriteFile(a.gate, nil, 0o600))
	for i, v := range n.Nodes {
		v.Configure(func(c *config.Config) {
			c.History.Retention, c.History.Archive = config.Retention{Age: auditRetention}, i == auditedArchive
			c.Applications = map[string]config.Application{
				"east": {Command: []string{Self(t)}},
				"west": {Command: []string{"sh", "-c", fmt.Sprintf("test -e %q && exec %q", a.gate, Self(t))}},
			}
		})
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	a.recorder = startRecorder(n)
	return a
}

func (a *audit) awaitHeights(heights int) {
	a.T.Helper()
	want := a.tip.Load() + uint64(heights)
	Await(a.T, "more heights", func() bool { return a.tip.Load() >= want })
}

// pause stops a node for some heights.
func (a *audit) pause(v *Node, heights int) {
	Signal(syscall.SIGSTOP, v)
	defer Signal(syscall.SIGCONT, v)
	a.awaitHeights(heights)
}

// killApplication also returns if the application is between two lives.
func (a *audit) killApplication(v *Node, name string) {
	_ = syscall.Kill(AwaitPID(a.T, v.Home.ApplicationPIDFile(name)), syscall.SIGKILL)
}

// surge offers more bundles than can settle, and fails nodes meanwhile.
func (a *audit) surge() {
	a.surging.Store(true)
	defer a.surging.Store(false)
	a.awaitHeights(20)
	for _, v := range a.Nodes[:4] { // one of them takes what the archive passes on
		a.pause(v, 8)
		a.awaitHeights(4)
	}
	Kill(a.Nodes[2])
	a.awaitHeights(4)
	Start(a.Nodes[2])
	a.awaitHeights(10)
}

func (a *audit) killApplications() {
	for i := range 30 {
		a.killApplication(a.Nodes[i%len(a.Nodes)], tallies[i%len(tallies)])
		a.awaitHeights(3)
	}
}

func (a *audit) failNodes() {
	for _, v := range a.Nodes[:4] {
		a.pause(v, 20)
		AwaitReady(v)
	}
	v := a.Nodes[3]
	Wipe(v)
	Start(v)
}

// outage takes west down everywhere, for longer than the window and the retention.
func (a *audit) outage() {
	Check(a.T, os.Remove(a.gate))
	for _, v := range a.Nodes {
		a.killApplication(v, "west")
	}
	a.awaitHeights(auditWindow)
	Kill(a.Nodes[1])
	Start(a.Nodes[1])
	a.awaitHeights(auditWindow)
	Check(a.T, os.WriteFile(a.gate, nil, 0o600))
}

// archiveAway keeps the archive down, and off the lists, until no validator has the next height that it needs.
// A validator serves its peers some heights below those that it shows to clients.
func (a *audit) archiveAway() {
	archive := a.Nodes[auditedArchive]
	Kill(archive)
	left := uint64(a.Highest())
	for _, v := range a.Nodes[:4] {
		v.WithoutFollowers(func() {
			Await(a.T, v.Name+" to prune", func() bool { return v.Status().GetOldestHeight() > left+3*auditWindow })
		})
	}
	Start(archive)
	AwaitReady(archive)
	a.awaitHeights(10)
}

func (a *audit) finish() *auditRecord {
	r := a.stop()
	for _, v := range a.Nodes {
		r.restored = append(r.restored, strings.Contains(ReadFile(a.T, v.Home.Path("node.log")), "restored the node's state"))
	}
	return r
}

func init() {
	if name := os.Getenv("MEGABLOCK_APPLICATION"); slices.Contains(tallies[:], name) {
		appkit.Main(tallyApp(name))
		os.Exit(0)
	}
}
