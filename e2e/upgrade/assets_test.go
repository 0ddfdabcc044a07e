package upgrade

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// Alice is also asked for her balance while the ledger is suspended.
func TestTheCouncilMovesNoAsset(t *testing.T) {
	c := startCouncil(t, 1)
	alice, operator := format.AddressOf(Alice), c.Nodes[0].Key(c.Nodes[0].Home.OperatorKeyFile())
	balances := func() []byte {
		return must.Get(c.Client.Query(Patient(t), client.Query{Application: "ledger", Key: AccountKey(alice)}, client.ReadOptions{})).Value
	}
	before := balances()
	if usd, _ := c.Balances(before); usd == 0 {
		t.Fatal("Alice has nothing to take")
	}

	number, transfer := must.Get(c.Client.Votes(Patient(t), client.ReadOptions{})).Number, Tip().Legs[0]
	if _, err := c.Client.Submit(Patient(t), SignedBy(operator, client.Vote(number, transfer)...)); !strings.Contains(fmt.Sprint(err), "node leg") {
		t.Errorf("a motion with a leg of the ledger: %v", err)
	}
	transfer.App = format.NodeApp
	if r := must.Get(c.Client.Submit(Patient(t), SignedBy(operator, client.Vote(number, transfer)...))); r.Outcome.Status == format.Applied {
		t.Error("a motion with the ledger's call has applied")
	}
	c.amend("--home="+c.ClientHome(), "application ledger state suspended, application ledger leg_price 50, grant @"+alice.Checksummed()+" 0 1 16")
	if after := balances(); !bytes.Equal(after, before) {
		t.Errorf("Alice had %x, and has %x", before, after)
	}
}
