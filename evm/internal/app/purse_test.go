package app_test

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/client/evm"
	. "tidewater.example/megablock/evm/internal/evmtest" //nolint:staticcheck
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func fromLedger(amount uint64) format.Leg {
	return client.Leg("ledger", "withdraw", format.Text("USD"), format.Uint(amount))
}

func (w *world) toLedger(name string) format.Leg {
	return client.Leg("ledger", "deposit", w.Address(name).Value(), format.Text("USD"), evm.All)
}

func deposit(instance string, to common.Address, asset string) format.Leg {
	return evm.Deposit(instance, evm.Address(to), asset, evm.All)
}

func (w *world) wantReason(reason, sender string, legs ...format.Leg) {
	w.t.Helper()
	if outcome := w.want("reverted", sender, legs...); outcome.Reason != `"`+reason+`"` {
		w.t.Errorf("the reason is %s, want %q", outcome.Reason, reason)
	}
}

func TestAfterRandomBundlesEverySupplyIsWhatTheNodeCounts(t *testing.T) {
	w, dice := newWorld(t), rand.New(rand.NewPCG(1, 2))
	td, names, instances := w.export("Token", "TD"), []string{"alice", "bob"}, []string{"bankA", "bankB"}
	applied := 0
	for range 300 {
		asset, amount := []string{"USD", "bankA-TD"}[dice.IntN(2)], dice.Uint64N(100)
		legs := []format.Leg{evm.Withdraw(instances[dice.IntN(2)], asset, amount)}
		if dice.IntN(3) == 0 {
			legs = append(legs, fromLedger(amount), deposit(instances[dice.IntN(2)], w.addressOf(names[dice.IntN(2)]), "USD"))[dice.IntN(2):]
		}
		for range dice.IntN(3) {
			portion := []format.Value{evm.All, evm.All, format.Uint(dice.Uint64N(100))}[dice.IntN(3)]
			legs = append(legs, evm.Deposit(instances[dice.IntN(2)], evm.Address(w.addressOf(names[dice.IntN(2)])), asset, portion))
		}
		if w.padded(names[dice.IntN(4)/3], format.Draft{Legs: legs}).Status == format.Applied {
			applied++
		}
	}
	for _, held := range [][2]string{{"bankA", "USD"}, {"bankB", "USD"}, {"bankB", "bankA-TD"}} {
		supply := w.view(held[0], w.tokenOf(held[0], held[1]), "totalSupply()").Big().Uint64()
		if counted := w.Holdings(held[0])[held[1]]; supply != counted || supply == 0 {
			t.Errorf("%s has a supply of %d %s, and the node counts %d", held[0], supply, held[1], counted)
		}
	}
	if backing, abroad := w.tokens("bankA", td, port), w.Holdings("bankB")["bankA-TD"]; backing != 1000*abroad || applied < 30 {
		t.Errorf("after %d bundles Port holds %d for %d abroad", applied, backing, abroad)
	}
}

func TestOnlyTheLegsSenderAndTargetReachThePurse(t *testing.T) {
	w := newWorld(t)
	desk, other := w.deploy("bankB", "Desk"), w.deploy("bankB", "Desk")
	w.want("", "bob", fromLedger(77), call("bankB", desk, "misuse(bytes32,address)", "USD", other), w.toLedger("bob"))
	if got := w.returned(1); !slices.Equal(got, slices.Repeat(format.Values{format.Uint(0)}, 3)) || len(w.Holdings("bankB")) > 0 {
		t.Errorf("a revert, a static call and a stranger end with %v, and the instance holds %v", got, w.Holdings("bankB"))
	}
	w.want("", "bob", fromLedger(77), call("bankB", desk, "grab(bytes32)", "USD"))
	usd := w.tokenOf("bankB", "USD")
	if w.tokens("bankB", usd, desk) != 77 {
		t.Error("the target has not got the tokens")
	}

	w.wantReason("only Port may", "bob", call("bankB", usd, "mint(address,uint256)", desk, 1))
	w.wantReason("only Port may", "bob", call("bankB", usd, "burn(address,uint256)", desk, 1))
	w.wantReason("no such token", "bob", evm.Withdraw("bankB", "bankB-X", 1), w.toLedger("bob"))
	w.wantReason("no such asset", "bob", call("bankB", port, "inPurse(bytes32)", 0))
	w.want("reverted", "bob", evm.Withdraw("bankB", "USD", 1), w.toLedger("bob"))

	// An Ethereum transaction has no purse to lose tokens in.
	a := NewWallet("a", 2)
	w.want("", "bob", fromLedger(5), deposit("bankB", a.Address, "USD"))
	w.want("", "bob", evm.Send("bankB", a.Sign(&port, 100_000, Calldata("give(bytes32,uint64)", "USD", 5))))
	w.wantFates("failed")
}

func TestOnlyTheAdminExportsAndOnlyWhatPortCanBack(t *testing.T) {
	w := newWorld(t)
	token := w.export("FeeToken", "FEE")
	export := func(symbol string) format.Leg {
		return call("bankA", port, "export(string,address,uint96)", 3*32, token, 1, len(symbol), symbol)
	}
	w.wantReason("the token keeps a fee", "alice", evm.Withdraw("bankA", "bankA-FEE", 5), deposit("bankB", *nobody, "bankA-FEE"))
	w.wantReason("only the admin may", "bob", export("X"))
	w.wantReason("already exported", "alice", export("FEE"))
	for _, symbol := range []string{"", "A-B", "A B", "abcdefghijklmnopqrstuvwxyz0"} {
		w.wantReason("bad symbol", "alice", export(symbol))
	}
	w.want("", "alice", call("bankA", port, "setAdmin(address)", w.addressOf("bob")))
	w.wantReason("only the admin may", "alice", export("X"))
	w.want("", "bob", export("abcdefghijklmnopqrstuvwxyz"))
	if w.tokenOf("bankA", "bankA-abcdefghijklmnopqrstuvwxyz") != token || w.tokenOf("bankA", "bankA-2-X") == (common.Address{}) {
		t.Error("Port differs from the node about who issues an asset")
	}
}

func TestTheNativeCoinIsBackedByItsAsset(t *testing.T) {
	w, a := newWorld(t), NewWallet("a", 2)
	w.want("", "bob", fromLedger(10), deposit("bankB", w.addressOf("bob"), "USD"), call("bankB", port, "toNative(uint64,address)", 7, a.Address))
	back := func(wei int64) []byte {
		return a.SignTx(types.DynamicFeeTx{To: &port, Gas: 100_000, Value: big.NewInt(wei), Data: Calldata("fromNative(address)", *nobody)})
	}
	w.want("", "bob", evm.Send("bankB", back(2e12), back(1e12+1)))
	w.wantFates("ok", "failed")
	usd := w.tokenOf("bankB", "USD")
	if coins := new(big.Int).SetBytes(w.account("bankB", a.Address).Balance); coins.Int64() != 5e12 || w.tokens("bankB", usd, *nobody) != 2 || w.tokens("bankB", usd, w.addressOf("bob")) != 3 {
		t.Errorf("ten units have become %d wei, and some tokens", coins)
	}
	w.want("reverted", "bob", call("bankB", port, "toNative(uint64,address)", 4, a.Address))
	w.wantReason("the instance has no coin", "bob", call("bankA", port, "toNative(uint64,address)", 0, a.Address))
}

func TestAContractTellsTheOraclesPriceFromOthers(t *testing.T) {
	w := newWorld(t)
	desk := w.deploy("bankB", "Desk")
	ask := func(feed uint64) format.Leg {
		return client.Leg("oracle", "require", format.Uint(feed), format.Uint(0), format.Uint(9_999_999))
	}
	priced := call("bankB", desk, "priced(bytes32)", format.Bytes(crypto.Keccak256(ask(0).Call)))
	fedBy := func(source format.Leg) format.Outcome {
		legs := []format.Leg{source, priced}
		return w.padded("bob", format.Draft{Legs: legs, Sections: format.Sections{Feeds: []format.Feed{must.Get(format.FeedAt(legs, 1, 3, 0, 0))}}})
	}
	want := format.Values{format.Uint(1_000_000), evm.Address(w.addressOf("bob")).Word()}
	if outcome := fedBy(ask(0)); !slices.Equal(w.returned(1), want) {
		t.Errorf("the oracle's price is %s, with %v", outcome, w.returned(1))
	}
	for _, source := range []format.Leg{ask(1), call("bankA", port, "inPurse(bytes32)", "USD")} {
		if outcome := fedBy(source); outcome.Reason != `"not the oracle's price"` {
			t.Errorf("another value is %s", outcome)
		}
	}
	priced.Call = format.Uint(5).Append(priced.Call)
	w.wantReason("no such fed value", "bob", ask(0), priced)
}

func TestABundlesLegsBuyBoundedGas(t *testing.T) {
	w := newWorld(t)
	desk := w.deploy("bankB", "Desk")
	burn := func(gas int) format.Leg { return call("bankB", desk, "burn(uint256)", gas) }
	w.want("", "bob", burn(1_700_000), burn(1))
	w.want("gas", "bob", burn(1_750_000), burn(1))
	w.want("gas", "bob", burn(2_000_000))
	w.want("gas", "bob", slices.Repeat([]format.Leg{burn(1)}, 8)...)
	w.want("", "bob", call("bankB", desk, "recover(uint256)", 100))
	w.want("gas", "bob", call("bankB", desk, "recover(uint256)", 130))
	w.want("", "bob", call("bankB", desk, "noise(uint256)", 50))
	w.want(appkit.CodeOutput, "bob", call("bankB", desk, "noise(uint256)", 100))
}

func TestAnEthereumKeySignsAWholeBundle(t *testing.T) {
	w, a := newWorld(t), NewWallet("a", 2)
	w.want("", "bob", fromLedger(50), deposit("bankB", a.Address, "USD"))
	signer := evm.Signer{From: evm.Address(a.Address), Deadline: uint64(appkittest.Start.Unix()) + 60, Gas: 400_000}
	sign := func(by *Wallet) []format.Leg {
		return by.SignBundle(w.Address("relay"), 0, nil, evm.Signed("bankB", signer, evm.Port, Pieces("give(bytes32,uint64)", "USD", 7)...), deposit("bankA", *nobody, "USD"))
	}
	legs := sign(a)
	w.want("unauthorized", "relay", legs[0], deposit("bankA", w.addressOf("relay"), "USD"))
	w.want("unauthorized", "relay", legs[0], legs[1], client.Leg("bankA", "tick"))
	w.want("unauthorized", "relay", legs[0])
	w.want("unauthorized", "bob", legs...)
	w.want("unauthorized", "relay", sign(NewWallet("b", 2))...)
	w.want("unauthorized", "relay", sign(NewWallet("a", 1))...)
	fed := format.Draft{Legs: legs, Sections: format.Sections{Feeds: []format.Feed{{Leg: 1, Offset: len(legs[1].Call)}}}}
	if outcome := w.padded("relay", fed); outcome.Code != "unauthorized" {
		t.Errorf("with a feed that was not signed it is %s", outcome)
	}

	w.want("", "relay", legs...) // with padding that was not signed
	w.want("unauthorized", "relay", legs...)
	signer.Nonce++
	w.Wait(61 * time.Second)
	w.want("unauthorized", "relay", sign(a)...)
	if got := w.tokens("bankA", w.tokenOf("bankA", "USD"), *nobody); got != 7 {
		t.Errorf("the payee has %d", got)
	}
}
