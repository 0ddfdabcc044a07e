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
