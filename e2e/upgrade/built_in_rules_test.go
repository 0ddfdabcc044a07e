package upgrade

import (
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

// rulesAdvice returns the first motion by which a node's status would give applications their newest rules.
func rulesAdvice(v *Node) string {
	_, motion, _ := strings.Cut(strings.Join(v.Status().GetWarnings(), " "), "every node has them, have the council pass '")
	motion, _, _ = strings.Cut(motion, "'")
	return motion
}

// The earlier release founds a chain that lists an account twice, and lets a seller use a reference again.
func TestTheMotionThatTheStatusGivesMendsAnOldChainsApplications(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "invoices"), 1)
	v := n.Nodes[0]
	v.Configure(func(c *config.Config) { c.History.Archive = true })
	n.SetBlockInterval(genesis.MinBlockInterval)
	founded := must.Get(genesis.Load(v.Home.GenesisFile()))
	accounts := must.Get(founded.LoadAccounts())
	n.EditGenesis(func(g *genesis.Genesis) {
		BeforeFormat3(g)
		g.Accounts = must.Get(genesis.SaveAccounts(founded.AccountsPath(), slices.Concat(accounts, accounts[:1])))
	})
	supply := func() uint64 {
		answer := must.Get(n.Client.Query(Patient(t), client.Query{Application: "ledger", Key: format.EncodeCall("supply")}, client.ReadOptions{}))
		return must.Get(format.ParseValues(answer.Value))[0].Uint
	}
	send := func(legs ...format.Leg) string {
		return must.Get(n.Client.Submit(Patient(t), SignedBy(Alice, legs...))).Outcome.Code
	}
	one := format.Uint(1)
	issue, waive := client.Leg("invoices", "issue", format.Uint(5000), Payee.Value(), one, format.Uint(3600), format.Uint(0)),
		client.Leg("invoices", "waive", format.AddressOf(Alice).Value(), format.Uint(5000), one)

	v.Program = must.Get(CharteredRelease())
	Start(v)
	AwaitReady(v)
	n.AwaitCharter(HasEveryOperator)
	if codes := send(issue) + send(waive) + send(issue) + send(waive) + send(Tip().Legs...); codes != "" {
		t.Fatalf("the earlier release rejects as %s", codes)
	}
	tooHigh := supply()
	StopCleanly(v)
	v.Program = ""
	Start(v)
	AwaitReady(v)
	n.Pass(rulesAdvice(v))
	// The waiver was written for an earlier invoice.
	if codes := send(issue) + send(Tip().Legs...) + "," + send(waive); codes != ",changed" || rulesAdvice(v) != "" {
		t.Errorf("under the new rules the codes are %q, and the status advises %q", codes, rulesAdvice(v))
	}

	t.Log("both applications replay all of it, and every root is checked")
	StopCleanly(v)
	Check(t, os.RemoveAll(v.ApplicationDir("")))
	Start(v)
	AwaitReady(v)
	if got := supply(); got != tooHigh-apps.Funding {
		t.Errorf("the supply was %d, and is %d", tooHigh, got)
	}
}
