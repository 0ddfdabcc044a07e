package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater.example/megablock/client/evm"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// The gateway has no credit. The public quota holds a window of its rate, which is less than the price of the largest envelope.
func TestATransactionThatTheGatewayCannotPayForIsDroppedWithTheReason(t *testing.T) {
	n := NewNetworkOf(t, []genesis.Application{instance("bankA", alice)}, 1)
	n.EditGenesis(func(g *genesis.Genesis) { g.Prices = &genesis.Prices{Byte: 1, Leg: 100, PublicRate: 5} })
	launch(n)
	g := startGateway(n, "bankA")
	costly := ask[common.Hash](g, "eth_sendRawTransaction", hexutil.Bytes(evmtest.NewWallet("a", chains["bankA"]).Sign(&alice, 1<<24, nil)))
	cheap := ask[common.Hash](g, "eth_sendRawTransaction", hexutil.Bytes(evmtest.NewWallet("b", chains["bankA"]).Sign(&alice, 21_000, nil)))
	Await(t, "the cheap one's receipt", func() bool { return ask[*struct{}](g, "eth_getTransactionReceipt", cheap) != nil })
	var err error
	Await(t, "the costly one to be dropped", func() bool {
		err = g.CallContext(Patient(t), nil, "eth_getTransactionReceipt", costly)
		return err != nil
	})
	WantText(t, fmt.Sprint(err), "has dropped the transaction", "unfunded")
}

func TestATipNeedsNoFundsWhereThereAreNoCoins(t *testing.T) {
	config := must.Get(json.Marshal(evm.Config{Program: evm.Program, Admin: evm.Address(alice), ChainID: chains["bankA"]}))
	g := startGateway(start(t, 1, genesis.Application{Name: "bankA", Config: config}), "bankA")
	raw := evmtest.NewWallet("a", chains["bankA"]).SignTx(types.DynamicFeeTx{To: &alice, Gas: 21_000, GasTipCap: common.Big1, GasFeeCap: common.Big1})
	hash := ask[common.Hash](g, "eth_sendRawTransaction", hexutil.Bytes(raw))
	type receipt struct{ Status, EffectiveGasPrice string }
	Await(t, "the receipt", func() bool { return ask[*receipt](g, "eth_getTransactionReceipt", hash) != nil })
	if got := ask[receipt](g, "eth_getTransactionReceipt", hash); got != (receipt{"0x1", "0x0"}) {
		t.Errorf("the receipt is %+v", got)
	}
}
