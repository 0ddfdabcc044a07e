package clients

import (
	"os"
	"slices"
	"syscall"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/node/supervise"
)

func TestBothClientsGiveAnIssuersOrders(t *testing.T) {
	n := StartNetwork(t, 1)
	n.AwaitCharter(HasEveryOperator)
	outcomeOf := func(tx client.Transaction) format.Outcome {
		receipt, err := n.Client.Submit(Patient(t), tx)
		Check(t, err)
		return receipt.Outcome
	}
	trade := SignedBy(Alice, client.Leg("exchange", "trade", format.Uint(0), format.Text("USD"), format.Uint(1000), format.Uint(0)))
	bundles, unbound, err := n.Client.Heeded(Patient(t), client.ReadOptions{}, client.Leg("ledger", "pause", format.Text("USD")))
	if Check(t, err); len(bundles) != 1 || len(bundles[0]) != 13 || unbound != nil {
		t.Fatalf("got %q, and unbound are %v", bundles, unbound)
	}
	if ordered, traded := outcomeOf(SignedBy(Alice, bundles[0]...)), outcomeOf(trade); ordered.Status != format.Applied || traded.Code != appkit.CodeBarred {
		t.Errorf("the order is %v, and then a trade %v", ordered, traded)
	}
	if got := typescripttest.Answer(t, n.Genesis, 0, typescripttest.Question{"order", Alice.Seed(), "resume", "USD"}); got != `[1,13,[],"applied"]` {
		t.Errorf("TypeScript: %s", got)
	}
	if traded := outcomeOf(trade); traded.Status != format.Applied {
		t.Errorf("once it is resumed, a trade is %v", traded)
	}
}

func TestAnApplicationThatHangsDoesNotHoldUpAnOrder(t *testing.T) {
	n := StartNetwork(t, 1)
	n.AwaitCharter(HasEveryOperator)
	pause := client.Leg("ledger", "pause", format.Text("USD"))
	_, _, err := n.Client.Heeded(Patient(t), client.ReadOptions{}, pause) // The node now has every schema.
	Check(t, err)
	notary := must.Get(os.FindProcess(must.Get(supervise.ReadPID(n.Nodes[0].Home.ApplicationPIDFile("notary")))))
	Check(t, notary.Signal(syscall.SIGSTOP))
	defer func() { _ = notary.Signal(syscall.SIGCONT) }()

	bundles, unbound, err := n.Client.Heeded(Patient(t), client.ReadOptions{}, pause)
	if Check(t, err); !slices.Equal(unbound, []string{"notary"}) {
		t.Fatalf("unbound are %v", unbound)
	}
	receipt, err := n.Client.Submit(Patient(t), SignedBy(Alice, bundles[0]...))
	if Check(t, err); receipt.Outcome.Status != format.Applied {
		t.Errorf("the order is %v", receipt.Outcome)
	}
	if got := typescripttest.Answer(t, n.Genesis, 0, typescripttest.Question{"order", Alice.Seed(), "resume", "USD"}); got != `[1,12,["notary"],"applied"]` {
		t.Errorf("TypeScript: %s", got)
	}
}
