package state_test

import (
	"errors"
	"maps"
	"math"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/evm/internal/state"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
)

// onTheKit returns a function that runs code in a leg on the kit's real store, and then undoes it.
func onTheKit(t testing.TB) func(func(*appkit.Leg)) {
	var code func(*appkit.Leg)
	g := &genesis.Genesis{Applications: []genesis.Application{{Name: "evm"}}}
	host := must.Get(appkit.Open(appkit.App{Name: "evm", Meter: math.MaxUint64, Run: func(leg *appkit.Leg) error {
		code(leg)
		return appkit.Reject("done", "")
	}}, appkit.Options{Genesis: g, Keep: 1}))
	t.Cleanup(func() { host.Close() })
	first := must.Get(host.Info(t.Context())).Version
	return func(f func(*appkit.Leg)) {
		code = f
		items := []protocol.Item{{Legs: []protocol.Leg{{Call: format.EncodeCall("run")}}, Single: true}}
		response := must.Get(host.Execute(t.Context(), protocol.ExecuteRequest{Parent: first, Height: 1, Items: items}))
		must.Get(host.Execute(t.Context(), protocol.ExecuteRequest{Parent: first, Height: 1, Release: []protocol.Version{response.Version}}))
		if result := response.Results[0]; result.Code != "done" {
			t.Errorf("the leg ends with %s: %s", result.Code, result.Reason)
		}
	}
}

// A world is a leg's state, and remembers every key that a journal has read. A journal reads a record before it writes it.
type world struct {
	state.Source
	leg      *appkit.Leg
	accounts map[common.Address]bool
	slots    map[state.Slot]bool
}

func newWorld(leg *appkit.Leg, first types.GenesisAlloc) *world {
	w := &world{state.Of(leg), leg, map[common.Address]bool{}, map[state.Slot]bool{}}
	j := state.NewJournal(w)
	for _, a := range slices.SortedFunc(maps.Keys(first), common.Address.Cmp) {
		j.SetNonce(a, first[a].Nonce, 0)
		j.SetCode(a, first[a].Code, 0)
		j.AddBalance(a, uint256.MustFromBig(first[a].Balance), 0)
		for key, word := range first[a].Storage {
			j.SetState(a, key, word)
		}
	}
	j.Flush(leg)
	return w
}

func (w *world) Account(a common.Address) state.Account {
	w.accounts[a] = true
	return w.Source.Account(a)
}

func (w *world) Slot(s state.Slot) []byte {
	w.slots[s] = true
	return w.Source.Slot(s)
}

// dump reads the tables back, past every cache.
func (w *world) dump() (types.GenesisAlloc, error) {
	all := types.GenesisAlloc{}
	for a := range w.accounts {
		if record, ok := state.Accounts.Lookup(w.leg, a); ok {
			code := state.Codes.Get(w.leg, common.BytesToHash(record.Code))
			all[a] = types.Account{Nonce: record.Nonce, Balance: new(big.Int).SetBytes(record.Balance), Code: code, Storage: map[common.Hash]common.Hash{}}
		}
	}
	for s := range w.slots {
		if word, ok := state.Slots.Lookup(w.leg, s); ok {
			if _, ok := all[s.Contract]; !ok {
				return nil, errors.New("a slot has no account")
			}
			all[s.Contract].Storage[s.Key] = common.BytesToHash(word)
		}
	}
	return all, nil
}
