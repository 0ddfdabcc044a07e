package app_test

import (
	"encoding/json"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/app"
	. "tidewater.example/megablock/evm/internal/evmtest" //nolint:staticcheck
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/evm/internal/state"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

var (
	port   = common.Address(evm.Port)
	chains = map[string]uint64{"bankA": 1, "bankB": 2}
)

// A world has the built-in applications and two instances. The admin of both is the account alice. The
// wallet "rich" has 100 coins in bankA, and the coin of bankB is the ledger's USD.
type world struct {
	*appkittest.Network
	t testing.TB
}

func newWorld(t testing.TB) *world {
	all, sections := apps.All(), apps.Genesis(2)
	alice := must.Get(appkittest.New(appkittest.Config{Apps: []appkit.App{{Name: "x", Run: app.App.Run}}}))
	defer alice.Close()
	for name, chain := range chains {
		instance := app.App
		instance.Name = name
		config := evm.Config{Program: "evm", Admin: evm.AddressOf(alice.Address("alice")), ChainID: chain, Coin: "USD"}
		if name == "bankA" {
			config.Coin, config.Balances = "", map[evm.Address]uint64{evm.Address(NewWallet("rich", 1).Address): 100}
		}
		all, sections = append(all, instance), append(sections, genesis.Application{Name: name, Config: must.Get(json.Marshal(config))})
	}
	n := must.Get(appkittest.New(appkittest.Config{Apps: all, Sections: sections, Accounts: []string{"alice", "bob"}}))
	t.Cleanup(n.Close)
	return &world{n, t}
}

func (w *world) addressOf(name string) common.Address {
	return common.Address(evm.AddressOf(w.Address(name)))
}

// padded runs a transaction again for as long as it asks for padding, as the clients do.
func (w *world) padded(sender string, draft format.Draft) format.Outcome {
	w.t.Helper()
	draft.Legs = append([]format.Leg(nil), draft.Legs...)
	for range 10 {
		outcome, _ := w.RunDraft(sender, draft)
		size := evm.Needed(outcome)
		if size == 0 {
			return outcome
		}
		leg := &draft.Legs[outcome.Leg]
		if size <= len(leg.Call) {
			w.t.Fatalf("a call of %d bytes is told that %s", len(leg.Call), outcome.Reason)
		}
		leg.Call = evm.Padded(leg.Call, size)
	}
	w.t.Fatal("it goes on asking for padding")
	return format.Outcome{}
}

// want runs a padded transaction, which must end with a code, or apply if that is empty.
func (w *world) want(code, sender string, legs ...format.Leg) format.Outcome {
	w.t.Helper()
	outcome := w.padded(sender, format.Draft{Legs: legs})
	if outcome.Code != code {
		w.t.Fatalf("the outcome is %s, want %q", outcome, code)
	}
	return outcome
}

func (w *world) returned(leg int) format.Values {
	values, _, _ := w.Outputs().Of(leg).Decode()
	return values
}

// fates returns what became of each transaction of the last send: "ok", "failed", or why it was skipped.
func (w *world) fates() (fates []string) {
	_, events := w.Outputs().Of(0).Lists()
	for _, event := range events {
		if run, ok := machine.Runs.Parse(event); ok {
			fates = append(fates, map[bool]string{true: "ok", false: "failed"}[run.Succeeded])
		} else if skip, ok := machine.Skips.Parse(event); ok {
			fates = append(fates, skip.Why)
		}
	}
	return fates
}

func call(instance string, to common.Address, signature string, args ...any) format.Leg {
	return evm.Call(instance, evm.Address(to), Pieces(signature, args...)...)
}

// deploy has alice create a contract.
func (w *world) deploy(instance, contract string) common.Address {
	w.t.Helper()
	w.want("", "alice", evm.Create(instance, Code(w.t, contract)))
	return common.Address([]byte(w.returned(0)[0].Data))
}

// view returns the first word that a function returns.
func (w *world) view(instance string, to common.Address, signature string, args ...any) common.Hash {
	w.t.Helper()
	w.want("", "viewer", call(instance, to, signature, args...))
	word, _ := machine.AppendPiece(nil, w.returned(0)[0])
	return common.Hash(word)
}

func (w *world) tokenOf(instance, asset string) common.Address {
	return common.BytesToAddress(w.view(instance, port, "tokenOf(bytes32)", asset).Bytes())
}

func (w *world) tokens(instance string, token, holder common.Address) uint64 {
	return w.view(instance, token, "balanceOf(address)", holder).Big().Uint64()
}

func (w *world) account(instance string, a common.Address) (account state.Account) {
	if value := w.Get(instance, state.Accounts.Key(a)); value != nil {
		account = must.Get(state.Accounts.Parse(value))
	}
	return account
}

// export has alice deploy a token in bankA, and let it travel as bankA-SYMBOL at a scale of 1,000.
func (w *world) export(contract, symbol string) common.Address {
	token := w.deploy("bankA", contract)
	w.want("", "alice", call("bankA", port, "export(string,address,uint96)", 3*32, token, 1000, len(symbol), symbol))
	w.want("", "alice", call("bankA", token, "approve(address,uint256)", port, format.Bytes(common.MaxHash[:])))
	return token
}

func created(by *Wallet, nonce uint64) *common.Address {
	return new(crypto.CreateAddress(by.Address, nonce))
}
