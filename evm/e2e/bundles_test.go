package e2e

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/client/evm"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/format"
)

// paying returns the parameter of megablock_sendBundle for a wallet that puts ten dollars into the purse, and legs that spend those.
func (g *gateway) paying(w *evmtest.Wallet, spending ...format.Leg) map[string]any {
	signer := evm.Signer{From: evm.Address(w.Address), Nonce: w.Nonce, Deadline: math.MaxUint64, Gas: 200_000}
	give := evm.Signed("bankA", signer, evm.Port, evmtest.Pieces("give(bytes32,uint64)", "USD", 10)...)
	var legs []map[string]any
	for _, l := range w.SignBundle(format.Address(ask[hexutil.Bytes](g, "megablock_actor")), 0, nil, append([]format.Leg{give}, spending...)...) {
		legs = append(legs, map[string]any{"application": l.App, "call": hexutil.Bytes(l.Call)})
	}
	return map[string]any{"legs": legs}
}

func fund(n *Network, w *evmtest.Wallet) {
	settle(n, client.Leg("ledger", "withdraw", format.Text("USD"), format.Uint(1000)), evm.Deposit("bankA", evm.Address(w.Address), "USD", evm.All))
}

func toLedger(account format.Address) format.Leg {
	return client.Leg("ledger", "deposit", account.Value(), format.Text("USD"), evm.All)
}

type outcome struct{ ID, Status string }

func TestEveryRepeatOfABundleGetsItsOneOutcome(t *testing.T) {
	n, w := start(t, 1, append(BuiltIn("ledger"), instance("bankA", alice))...), evmtest.NewWallet("a", chains["bankA"])
	fund(n, w)
	g := startGateway(n, "bankA")
	for ; w.Nonce < 6; w.Nonce++ {
		bundle := g.paying(w, toLedger(Payee))
		var (
			first    outcome
			repeats  [3]outcome
			requests sync.WaitGroup
		)
		requests.Go(func() { _ = g.CallContext(Patient(t), &first, "megablock_sendBundle", bundle) })
		time.Sleep(time.Duration(w.Nonce*w.Nonce) * 10 * time.Millisecond) // so that the kills meet different steps
		g.kill()
		requests.Wait()
		g.start()
		for i := range repeats {
			requests.Go(func() {
				if err := g.CallContext(Patient(t), &repeats[i], "megablock_sendBundle", bundle); err != nil {
					t.Error(err)
				}
			})
		}
		requests.Wait()
		if one := repeats[0]; one.Status != "applied" || repeats != [3]outcome{one, one, one} || first != one && first != (outcome{}) {
			t.Fatalf("the first answer is %v, and the repeats' are %v", first, repeats)
		}
	}
}

func TestAGatewayRelaysNothingThatItsActorWouldKeep(t *testing.T) {
	n, w := start(t, 1, append(BuiltIn("ledger"), instance("bankA", alice))...), evmtest.NewWallet("a", chains["bankA"])
	fund(n, w)
	g := startGateway(n, "bankA")
	actor := format.Address(ask[hexutil.Bytes](g, "megablock_actor"))
	toActor := evm.Deposit("bankA", evm.AddressOf(actor), "USD", evm.All)
	for want, legs := range map[string][]format.Leg{
		"a record":   {toLedger(actor)},
		"the tokens": {toActor, evm.Withdraw("bankA", "USD", 9), toLedger(Payee)},
	} {
		WantText(t, fmt.Sprint(g.CallContext(Patient(t), nil, "megablock_sendBundle", g.paying(w, legs...))), "not sent", want)
	}
	passing := g.paying(w, toActor, evm.Withdraw("bankA", "USD", 10), toLedger(format.Address(common.Hash{1})))
	if got := ask[outcome](g, "megablock_sendBundle", passing); got.Status != "applied" {
		t.Errorf("a bundle that only passes money through the actor is %s", got.Status)
	}
}
