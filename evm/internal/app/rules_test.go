package app_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/app"
	. "tidewater.example/megablock/evm/internal/evmtest" //nolint:staticcheck
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

func tipping(w *Wallet, wei int64) []byte {
	return w.SignTx(types.DynamicFeeTx{To: nobody, Gas: 21_000, GasTipCap: big.NewInt(wei), GasFeeCap: big.NewInt(wei)})
}

func TestAnAccountWithdrawsItsTipsUnderRules2(t *testing.T) {
	w, a := newWorld(t), NewWallet("a", 2)
	w.SetRules("bankB", 1)
	w.want("", "bob", fromLedger(100), deposit("bankB", w.addressOf("bob"), "USD"), call("bankB", port, "toNative(uint64,address)", 100, a.Address))
	w.want("", "alice", evm.Send("bankB", tipping(a, 1e9+1))) // 21 units, and 21,000 wei
	withdraw := func(code, asset string, amount uint64) {
		t.Helper()
		w.want(code, "alice", evm.Withdraw("bankB", asset, amount), deposit("bankA", *nobody, asset))
	}
	withdraw("reverted", "USD", 20)
	w.SetRules("bankB", 2)
	withdraw("reverted", "USD", 22)
	withdraw("reverted", "EUR", 1)
	withdraw("", "USD", 20)
	if _, messages, _ := machine.Report(w.Outputs().Of(0)); len(messages) != 1 || len(must.Get(machine.UnpackLogs(messages[0].Run.Logs))) != 2 {
		t.Error("the leg has not one receipt, with the logs of a mint and a burn")
	}
	account, tokens := w.account("bankB", w.addressOf("alice")), w.tokens("bankB", w.tokenOf("bankB", "USD"), w.addressOf("alice"))
	if wei := new(big.Int).SetBytes(account.Balance); wei.Int64() != 21_000 || account.Nonce != 1 || tokens != 1 || w.Holdings("bankB")["USD"] != 80 {
		t.Errorf("it is left with %d wei, %d tokens and the nonce %d, and the instance with %v", wei, tokens, account.Nonce, w.Holdings("bankB"))
	}
}

func TestASenderWithoutCoinsPaysNoTipUnderRules2(t *testing.T) {
	w, rich := newWorld(t), NewWallet("rich", 1)
	w.SetRules("bankA", 1)
	w.want(machine.Funds, "bob", evm.Send("bankA", tipping(NewWallet("a", 1), 1)))
	w.SetRules("bankA", 2)
	w.want(machine.Funds, "bob", evm.Send("bankB", tipping(NewWallet("a", 2), 1)))
	w.want("", "bob", evm.Send("bankA", tipping(NewWallet("a", 1), 1), tipping(rich, 2)))
	w.wantFates("ok", "ok")
	if tips := new(big.Int).SetBytes(w.account("bankA", w.addressOf("bob")).Balance); tips.Int64() != 2*21_000 {
		t.Errorf("the tips are %d wei", tips)
	}
}

// order has the issuer of USD send an order about bob, which bankA heeds.
func (w *world) order(method string) {
	w.t.Helper()
	w.want("", "alice", client.Leg("ledger", method, format.Text("USD"), w.Address("bob").Value()), client.Leg("bankA", "heed"), client.Leg("ledger", "heed"))
}

func TestAFrozenAccountsTokensStayWithItUnderRules2(t *testing.T) {
	w, friend := newWorld(t), NewWallet("friend", 1)
	bob := w.addressOf("bob")
	w.want("", "bob", fromLedger(100), deposit("bankA", bob, "USD"))
	usd := w.tokenOf("bankA", "USD")
	w.want("", "bob", call("bankA", usd, "approve(address,uint256)", friend.Address, 100))
	pass := call("bankA", usd, "transfer(address,uint256)", friend.Address, 1)
	pull := func(fate string) {
		t.Helper()
		w.want("", "alice", evm.Send("bankA", friend.Sign(&usd, 100_000, Calldata("transferFrom(address,address,uint256)", bob, friend.Address, 1))))
		w.wantFates(fate)
	}
	w.SetRules("bankA", 1)
	w.order("freeze")
	w.want("", "bob", pass)
	pull("ok")
	w.SetRules("bankA", 2)
	w.order("freeze")
	w.want(appkit.CodeBarred, "bob", pass)
	pull("failed")
	// Anybody may pull nothing from anybody, so that must not fail a transaction whose contract calls a stranger's.
	w.want("", "alice", call("bankA", usd, "transferFrom(address,address,uint256)", bob, friend.Address, 0))
	w.order("unfreeze")
	w.want("", "bob", pass)
	pull("ok")
	if left := w.tokens("bankA", usd, bob); left != 96 {
		t.Errorf("bob has %d", left)
	}
}

func TestAnIssuerSeizesTokensInAnInstance(t *testing.T) {
	bug, w := knownbug.Expect(t, "nothing can be seized in an instance"), newWorld(t)
	w.want("", "bob", fromLedger(100), deposit("bankA", w.addressOf("bob"), "USD"))
	seize := client.Leg("bankA", "seize", w.Address("bob").Value(), format.Text("USD"), format.Uint(100))
	if outcome, _ := w.Run("alice", client.Leg("ledger", "warrant", format.Text("USD")), seize, w.toLedger("alice"), client.Leg("ledger", "heed")); outcome.Code == appkit.CodeUnknownMethod {
		bug.Errorf("the seizure is %s", outcome)
	} else if outcome.Status != format.Applied {
		t.Errorf("the seizure is %s", outcome)
	}
}

func TestAnExportedTokenIsShownWithTheDecimalsOfItsCopies(t *testing.T) {
	w := newWorld(t)
	w.export("Token", "TD")
	w.want("", "alice", evm.Withdraw("bankA", "bankA-TD", 1), deposit("bankB", *nobody, "bankA-TD"))
	if copies, shown := w.view("bankB", w.tokenOf("bankB", "bankA-TD"), "decimals()").Big().Int64(), app.App.Describe().AssetDecimals; int64(shown) != copies {
		t.Errorf("its copies have %d decimals, and the schema says %d", copies, shown)
	}
}

func TestSendIsInNoBundleThatItCannotSeeUnderRules2(t *testing.T) {
	blind := app.App
	blind.Context = false // as before charter format 4
	config := `{"program":"evm","admin":"0x1111111111111111111111111111111111111111","chain_id":1}`
	n := must.Get(appkittest.New(appkittest.Config{Apps: []appkit.App{blind}, Sections: []genesis.Application{{Name: "evm", Config: []byte(config)}}}))
	t.Cleanup(n.Close)
	w, a, tick := &world{n, t}, NewWallet("a", 1), client.Leg("evm", "tick")
	send := func() format.Leg { return evm.Send("evm", tipping(a, 0)) }
	w.SetRules("evm", 1)
	w.want("", "bob", send(), tick)
	w.SetRules("evm", 2)
	w.want("", "bob", send())
	w.want(appkit.CodeMalformed, "bob", send(), tick)
}
