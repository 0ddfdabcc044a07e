package e2e

import (
	"encoding/json"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/client/evm"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

// Each of the two validators is needed, so nothing settles unless both releases compute the same roots.
//
//gate:race never
func TestAnInstanceAndItsGatewayRollFromTheLastRelease(t *testing.T) {
	slowtest.SkipIfShort(t)
	former, err := Format4Release()
	Check(t, err)
	config := must.Get(json.Marshal(evm.Config{Program: evm.Program, Admin: evm.Address(alice), ChainID: chains["bankA"], Coin: "USD"}))
	n := NewNetworkOf(t, append(BuiltIn("ledger"), genesis.Application{Name: "bankA", Config: config}), 1, 1)
	n.EditGenesis(func(g *genesis.Genesis) { g.Format = genesis.Format4 })
	for _, v := range n.Nodes {
		v.Program = former
	}
	launch(n)
	upgrade := func(v *Node) {
		StopCleanly(v)
		v.Program = ""
		Start(v)
		AwaitReady(n.Nodes...)
	}
	w := evmtest.NewWallet("a", chains["bankA"])
	tipping := func() []byte { // at least 21 units
		return w.SignTx(types.DynamicFeeTx{To: &port, Gas: 100_000, GasTipCap: big.NewInt(1e9), GasFeeCap: big.NewInt(1e9)})
	}
	settle(n, client.Leg("ledger", "withdraw", format.Text("USD"), format.Uint(1000)), evm.Deposit("bankA", evm.Address(alice), "USD", evm.All),
		call("bankA", port, "toNative(uint64,address)", 1000, w.Address))

	g := startGatewayOf(former+"-evm", n, "bankA")
	send := func(raw []byte) common.Hash { return ask[common.Hash](g, "eth_sendRawTransaction", hexutil.Bytes(raw)) }
	receiptOf := func(hash common.Hash) (receipt json.RawMessage) {
		Await(t, "a receipt", func() bool {
			receipt = ask[json.RawMessage](g, "eth_getTransactionReceipt", hash)
			return len(receipt) > len("null")
		})
		return receipt
	}
	restart := func(program string) {
		g.kill()
		g.command[0] = program
		g.start()
	}
	first := send(tipping())
	before, missing, waiting := receiptOf(first), tipping(), send(tipping())

	upgrade(n.Nodes[0])
	restart(program())
	send(missing)
	if receiptOf(waiting); string(receiptOf(first)) != string(before) {
		t.Errorf("the receipt %s has become %s", before, receiptOf(first))
	}
	settle(n, evm.Send("bankA", tipping()))
	takeTips := []format.Leg{evm.Withdraw("bankA", "USD", 21), toLedger(Payee)}
	if r := must.Get(n.Client.Submit(Patient(t), SignedBy(Alice, takeTips...))); r.Outcome.Code != "reverted" {
		t.Errorf("under rules 1 a withdrawal of tips is %s", r.Outcome)
	}
	restart(former + "-evm")
	receiptOf(waiting)

	upgrade(n.Nodes[1])
	restart(program())
	if found, err := n.Connect().Schema(Patient(t), "bankA", client.ReadOptions{Route: client.Route{Retry: client.Retry{Tries: 10}}}); err != nil || found.Certificate == nil {
		t.Errorf("before the vote, no node has the charter's schema: %v", err)
	}
	n.Amend("application bankA rules 2")
	Await(t, "the tips", func() bool {
		return must.Get(evm.Submit(Patient(t), n.Client, SignedBy(Alice, takeTips...))).Outcome.Status == format.Applied
	})
	receiptOf(send(tipping()))
}
