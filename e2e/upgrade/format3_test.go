package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/testnet"
)

// passFormat3 has an old network take the status's advice, and then use the new rules. It returns a check of what a node keeps of that.
func passFormat3(n *Network) (check func(*Node)) {
	t, v := n.T, n.Nodes[1]
	asks := func() bool {
		return slices.ContainsFunc(v.Status().GetWarnings(), func(w string) bool { return strings.Contains(w, "amend set format 4") })
	}
	Await(t, "the status to ask for the motion", asks)
	n.Pass("set format 4", fmt.Sprint("grant ", format.Address{}.Value(), " 625 100 16"))
	Await(t, "the status to be content", func() bool { return !asks() })

	payment := Payment()
	payment.Key, payment.Reference = testnet.Key("", ""), 1
	price := must.Get(n.Client.Price(Patient(t), payment, client.ReadOptions{}))
	if r := must.Get(n.Client.Submit(Patient(t), payment)); r.Marks().RowCharge != 7 {
		t.Fatalf("a first reference is %v, with the marks %+v", r.Outcome, r.Marks())
	}
	n.Pass(RunJSON[struct{ Call string }](t, "amend", "keys", v.Name, "--home", string(v.Home)).Call)
	return func(keeper *Node) {
		c := n.Connect(keeper)
		var fate *client.ReferenceFate
		Await(t, "the reference's entry", func() bool {
			fate, _ = c.Reference(Patient(t), format.AddressOf(payment.Key), 1, client.ReadOptions{})
			return fate != nil && fate.Entry != nil
		})
		if charge, err := c.Charge(Patient(t), fate.Entry.Receipt, payment, client.ReadOptions{}); charge != price+7 {
			t.Errorf("the first reference has cost %d, %v, at a price of %d", charge, err, price)
		}
	}
}

func TestTheCouncilCorrectsAConfigThatKeptAnApplicationFromStarting(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 0)
	n.EditGenesis(func(g *genesis.Genesis) { g.Applications[0].Config = json.RawMessage(`"a slip"`) })
	ServeKV(KVStore(t, "socket"), n.Nodes...)
	n.SetBlockInterval(genesis.MinBlockInterval)
	late := n.Nodes[2]
	Start(n.Nodes[:2]...)
	pass := func(motion int, calls string) {
		args := []string{"amend", "--home", n.ClientHome(), "--force", "--wait", "--timeout", Patience.String(), fmt.Sprint("--motion=", motion), calls}
		Run(t, append(args, "--key", n.Nodes[0].Home.OperatorKeyFile(), "--key", n.Nodes[1].Home.OperatorKeyFile())...)
	}
	n.AwaitCharter(HasEveryOperator)
	pass(1, `install kv 0 singles_only "{\"commited_reads\":true}", application kv state suspended, application ledger state suspended, `+
		`install notary 2 bundles "", application notary state suspended`)
	Await(t, "the notary to store a first state", func() bool { return strings.Contains(n.Nodes[0].Logs(), "application is running application=notary") })
	pass(2, `application kv config "{\"committed_reads\":true,\"deterministic_prepare\":true}", application kv state running, `+
		`application notary config "{}", application notary state running, `+
		fmt.Sprintf("application ledger config %q, application ledger state running", BuiltIn("ledger")[0].Config))
	AwaitReady(n.Nodes[:2]...)
	height := ApplyKV(n, "count=1")
	(&Books{Network: n}).Pay(n.Client)
	stamp := client.Leg("notary", "stamp", format.Uint(0), format.Bytes(make([]byte, 32)), format.Uint(0))
	must.Get(n.Client.Submit(Patient(t), SignedBy(Alice, stamp)))
	Start(late)
	AwaitReady(late)
	WantKVCount(n, "1", height, n.Nodes...)

	receipt := must.Get(n.Client.Submit(Patient(t), SignedBy(n.Nodes[0].Key(n.Nodes[0].Home.OperatorKeyFile()),
		client.Vote(3, client.NodeLeg("application", format.Text("exchange"), format.Text("config"), format.Text("{}")))...)))
	WantText(t, receipt.Outcome.Reason, "has started from its config")
}

func TestAValidatorFoundsNoChainThatGivesItAnotherOperator(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1)
	v := n.Nodes[0]
	Check(t, os.Remove(v.Home.OperatorAddressFile()))
	Check(t, keyfile.SaveAddress(v.Home.OperatorAddressFile(), format.AddressOf(Alice)))
	Start(v)
	Await(t, "the objection", func() bool { return strings.Contains(v.Logs(), "the wrong operator") })
	StopCleanly(v)
	Check(t, os.Remove(v.Home.OperatorAddressFile()))
	Check(t, os.Remove(v.Home.OperatorKeyFile()))
	Start(v)
	if got := n.AwaitCharter(HasEveryOperator).Operators[0].Key; got != n.Genesis.Validators[0].Operator {
		t.Errorf("the operator is %s", got)
	}
}
