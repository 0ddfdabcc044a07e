package upgrade

import (
	"slices"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A migration is an upgrade of the counter to rules 2 that goes wrong, while the ledger and the exchange are under load.
type migration struct {
	*council
	stopPaying func()
}

// addAndPay is a bundle of the counter and the ledger. The books do not count its asset.
var addAndPay = SignedBy(Alice, AddSeven.Legs[0], client.Leg("ledger", "transfer", Payee.Value(), format.Text("GBP"), format.Uint(1)))

// migrate starts a validator for each flaw of [Botched], counts to 7, and puts rules 2 in force.
func migrate(t *testing.T, quarantine bool, flaws ...string) *migration {
	n := NewNetworkOf(t, append(BuiltIn("ledger", "exchange"), genesis.Application{Name: "counter"}), slices.Repeat([]int64{1}, len(flaws))...)
	n.EditGenesis(func(g *genesis.Genesis) { g.Quarantine = quarantine })
	for _, v := range n.Nodes {
		v.ServeCounter(Self(t))
	}
	m := &migration{council: convene(n)}
	for i, v := range n.Nodes {
		m.install(v, flaws[i])
	}
	AwaitReady(n.Nodes...)
	m.stopPaying = m.KeepPaying()
	m.want(m.begin(AddSeven), "")
	m.change(counterRules(2))
	return m
}

func counterRules(rules uint64) format.Leg {
	return client.NodeLeg("application", format.Text("counter"), format.Text("rules"), format.Uint(rules))
}

func counterState(state string) format.Leg {
	return client.NodeLeg("application", format.Text("counter"), format.Text("state"), format.Text(state))
}

func (m *migration) change(motion ...format.Leg) { m.awaitStart(m.pass(motion...)) }

func (m *migration) begin(tx client.Transaction) *Submission {
	return Begin(m.Client, client.Submission{Sign: func() (*format.Tx, error) { return m.Client.Sign(tx) }})
}

// want waits for a receipt with a code, which is empty if the transaction has applied.
func (m *migration) want(s *Submission, code string) {
	m.T.Helper()
	if outcome := s.Await(m.T).Outcome; outcome.Code != code {
		m.T.Fatalf("the outcome is %+v, want the code %q", outcome, code)
	}
}

func (m *migration) install(v *Node, flaw string) {
	StopCleanly(v)
	v.ServeCounter("env", "COUNTER_FLAW="+flaw, Self(m.T))
	Start(v)
}

func (m *migration) awaitDispute() {
	for _, v := range m.Nodes {
		Await(m.T, v.Name+" to show the dispute", func() bool { return v.Shows(apiv1.Disagreement_KIND_DISPUTE) })
	}
}

// wantRecovered checks that the counter takes singles and bundles again, that only so many other additions have
// applied since the upgrade, and that every payment has applied once.
func (m *migration) wantRecovered(additions uint64) {
	m.T.Helper()
	m.want(m.begin(addAndPay), "")
	m.want(m.begin(AddSeven), "")
	u := &upgrade{Network: m.Network}
	for _, v := range m.Nodes {
		Await(m.T, v.Name+" to end its alarms", func() bool { return len(v.Status().GetDisagreements()) == 0 })
		u.expectCount(v, client.ReadOptions{MinHeight: m.Highest()}, 7+107*(additions+2))
	}
	m.stopPaying()
	m.CheckNewest(m.Nodes...)
}

func TestASecondUpgradeMendsOneThatRejects(t *testing.T) {
	m := migrate(t, false, "rejects", "rejects")
	m.want(m.begin(AddSeven), "botched")
	m.want(m.begin(addAndPay), "botched")
	m.AwaitMore(20)
	m.change(counterRules(3))
	m.wantRecovered(0)
}

func TestAnUpgradeThatAThirdLacksHoldsUpOnlyItsApplication(t *testing.T) {
	m := migrate(t, false, "none", "none", "")
	single, bundle := m.begin(AddSeven), m.begin(addAndPay)
	m.AwaitMore(20)
	m.change(counterState("suspended"))
	m.want(bundle, format.CodeSuspended)
	if single.Ended() {
		t.Fatalf("two thirds have settled a call: %+v", single.Receipt)
	}
	m.install(m.Nodes[2], "none")
	m.want(single, "")
	m.change(counterState("running"))
	m.wantRecovered(1)
}

func TestASuspensionAndASecondUpgradeMendOneThatDivergesInABundle(t *testing.T) {
	m := migrate(t, true, "none", "none", "diverges", "diverges")
	bundle := m.begin(addAndPay)
	m.awaitDispute()
	m.AwaitMore(20)
	m.change(counterState("suspended"))
	m.want(bundle, format.CodeSuspended)
	m.change(counterRules(3), counterState("running"))
	m.wantRecovered(0)
}

func TestAnUpgradeThatDivergesInASingleWaitsForAMendedProgram(t *testing.T) {
	m := migrate(t, true, "none", "none", "diverges", "diverges")
	single := m.begin(AddSeven)
	m.awaitDispute()
	m.AwaitMore(20)
	m.change(counterRules(3))
	if single.Ended() {
		t.Fatalf("a disputed call has settled: %+v", single.Receipt)
	}
	m.install(m.Nodes[2], "none")
	m.want(single, "")
	Await(t, "the dissent", func() bool { return m.Nodes[3].Shows(apiv1.Disagreement_KIND_DISSENT) })
	m.install(m.Nodes[3], "none")
	m.wantRecovered(1)
}
