package abci

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

// buildRegister builds testdata/register as its author would, in a module of its own.
func buildRegister(t *testing.T) string {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"go.mod":  strings.Replace(ReadFile(t, "../../examples/tips/go.mod"), "../..", must.Get(filepath.Abs("../..")), 1),
		"go.sum":  ReadFile(t, "../../examples/tips/go.sum"),
		"main.go": ReadFile(t, "testdata/register/main.go"),
	} {
		Check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	build := exec.Command("go", "build", "-C", dir, "-o", "register")
	build.Env = BuildEnvironment()
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return filepath.Join(dir, "register")
}

const rollSettings = `{"snapshots": true, "committed_reads": true, "key_path": "/", "historical_paths": ["/"]}`

// rollRelease returns the command for a release of the [rollBook] that never kills itself.
func rollRelease(t *testing.T, release int) []string {
	absent := filepath.Join(os.DevNull, "hazard")
	return []string{Megablock(), "abci", fmt.Sprint("--rules=", release-1), "--", "env", "ROLL_BOOK_HAZARD=" + absent, fmt.Sprint("ROLL_BOOK_RELEASE=", release), Self(t)}
}

// A tenant is an application under load, with all that its clients have been told.
type tenant struct {
	rollRecord
	legs      func(sender int, name string) []format.Leg
	sentAfter sync.Map // by name, a height that was committed by then
}

func (a *tenant) keepSending(ctx context.Context, c *client.Client, sender int) {
	for i, pace := 0, time.Tick(BlockInterval/4); ctx.Err() == nil; i++ {
		name := fmt.Sprint(sender, ".", i)
		a.sentAfter.Store(name, c.Height())
		if receipt, err := c.Submit(ctx, SignedBy(Alice, a.legs(sender, name)...)); err == nil {
			a.mu.Lock()
			a.receipts[name] = receipt
			a.mu.Unlock()
		}
		<-pace
	}
}

// A career is the heights from which a tenant's charters hold.
type career struct{ upgraded, suspended, resumed format.Height }

// judge checks which rules have run each name, and that none ran during the suspension. The rest is as for any roll.
func (a *tenant) judge(t *testing.T, last rollRead, c career) {
	for entry := range strings.FieldsSeq(last.names) {
		name, plus := strings.CutSuffix(entry, "+")
		stored, known := a.sentAfter.Load(name)
		if !known {
			t.Fatalf("nobody has sent %s", entry)
		}
		sent, receipt := stored.(format.Height), a.receipts[name]
		if !plus && sent >= c.upgraded || plus && receipt != nil && receipt.Height < c.upgraded {
			t.Errorf("%s was sent after height %d, has %+v, and ran under the wrong rules: %+v", entry, sent, receipt, c)
		}
		if sent >= c.suspended && receipt != nil && receipt.Height < c.resumed {
			t.Errorf("%s ran at height %d, during the suspension: %+v", entry, receipt.Height, c)
		}
	}
	for name, receipt := range a.receipts {
		if receipt.Outcome.Code == format.CodeSuspended && c.suspended <= receipt.Height && receipt.Height < c.resumed {
			a.receipts[name].Outcome.Status = format.Refused // It is justified, and must not show.
		}
	}
	for i, read := range a.reads {
		if both := min(len(read.names), len(last.names)); read.names[:both] != last.names[:both] {
			t.Fatalf("the reads at the heights %d and %d differ", read.height, last.height)
		}
		a.reads[i].names = strings.ReplaceAll(read.names, "+", "")
	}
	a.check(t, rollRead{last.height, strings.ReplaceAll(last.names, "+", "")})
}

func TestOtherPeoplesApplicationsKeepTheirWordFromInstallationOn(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1, 1, 1, 1)
	program := buildRegister(t)
	install := func(v *Node, onTheKit, release int) {
		v.Configure(func(c *config.Config) {
			c.Applications = map[string]config.Application{
				"register": {Command: []string{"env", fmt.Sprint("RELEASE=", onTheKit), program}},
				"kv":       {Command: rollRelease(t, release)},
			}
		})
	}
	for _, v := range n.Nodes {
		install(v, 1, 1)
	}
	OutliveRetention(n)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	pass := func(motion string, holds func(genesis.Tenant) bool) format.Height {
		t.Log(motion)
		n.Enact(motion)
		return n.AwaitCharter(func(c *genesis.Charter) bool { return c.Part("kv") >= 0 && holds(c.Applications[c.Part("kv")]) }).Start
	}
	pass(fmt.Sprintf(`install register 1 bundles "", install kv 0 singles_only %q`, rollSettings), func(genesis.Tenant) bool { return true })

	register := &tenant{legs: func(sender int, name string) []format.Leg { // Every second sender sends bundles.
		return append([]format.Leg{client.Leg("register", "enter", format.Text(name))}, Tip().Legs[:sender%2]...)
	}}
	kv := &tenant{legs: func(_ int, name string) []format.Leg { return []format.Leg{{App: "kv", Call: []byte(name)}} }}
	register.query, kv.query = client.Query{Application: "register", Key: format.EncodeCall("names")}, rollQuery
	tenants := []*tenant{register, kv}
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	finish := func() { stop(); clients.Wait() }
	defer finish()
	for _, a := range tenants {
		a.receipts = map[string]*client.Receipt{}
		for i, v := range n.Nodes {
			c := n.Connect(v)
			clients.Go(func() { a.keepSending(ctx, n.Client, i) })
			clients.Go(func() { a.keepReading(ctx, c) })
		}
	}
	goOn := func() {
		for _, a := range tenants {
			target := a.applied() + 40
			Await(t, a.query.Application+" to apply more", func() bool { return a.applied() >= target })
		}
		AwaitReady(n.Nodes...)
	}
	// Each round kills both applications on one node, and deletes their directories on the next.
	strike := func(round int) {
		killed, wiped := n.Nodes[round], n.Nodes[round+1]
		Kill(wiped)
		for _, a := range tenants {
			name := a.query.Application
			killed.KillApplication(name)
			Await(t, "its directory to go", func() bool { return os.RemoveAll(wiped.ApplicationDir(name)) == nil })
		}
		Start(wiped)
		for _, a := range tenants {
			a.awaitRead(killed, n.Highest())
			a.awaitRead(wiped, n.Highest())
		}
		AwaitReady(n.Nodes...)
	}
	// The program on the kit is replaced before the vote, and the ABCI one when its node asks for that.
	replace := func(release int, sign string) {
		for _, v := range n.Nodes {
			Await(t, v.Name+" to ask for the new program", func() bool { return strings.Contains(v.Logs(), sign) })
		}
		for _, v := range n.Nodes {
			StopCleanly(v)
			install(v, 2, release)
			Start(v)
			Await(t, v.Name+" to vote", func() bool { return v.Status().GetVoting() })
		}
	}

	goOn()
	strike(0)
	replace(1, "")
	goOn()
	var c career
	c.upgraded = pass("application register rules 2, application kv rules 1", func(kv genesis.Tenant) bool { return kv.Rules == 1 })
	replace(2, "the charter asks for rules 1")
	goOn()
	strike(1)
	c.suspended = pass("application register state suspended, application kv state suspended", func(kv genesis.Tenant) bool { return kv.Suspended })
	strike(2)
	c.resumed = pass("application register state running, application kv state running", func(kv genesis.Tenant) bool { return !kv.Suspended })
	goOn()
	Wipe(n.Nodes[0])
	Start(n.Nodes[0])
	goOn()
	Kill(n.Nodes...)
	Start(n.Nodes...)
	goOn()

	finish()
	for _, a := range tenants {
		var last rollRead
		for _, v := range n.Nodes {
			last = a.awaitRead(v, n.Highest())
		}
		a.judge(t, last, c)
	}
}
