package state_test

import (
	"math/big"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/tests"
	"github.com/holiman/uint256"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/evm/internal/state"
	"tidewater.example/megablock/internal/base/must"
)

const chain = 7

var (
	coinbase  = common.Address{0xcb}
	contracts = []common.Address{{0xc1}, {0xc2}, {0xc3}, {0xc4}}
	wallets   = []*evmtest.Wallet{evmtest.NewWallet("a", chain), evmtest.NewWallet("b", chain), evmtest.NewWallet("c", chain)}
	// everyone has an absent account, ecrecover, and the first contract that one of the others would create.
	everyone = append([]common.Address{
		wallets[0].Address, wallets[1].Address, wallets[2].Address, coinbase, {0xab}, {19: 1}, crypto.CreateAddress(contracts[0], 1),
	}, contracts...)
)

// An author writes programs that use every part of the state, among so few addresses and slots that they meet.
type author struct{ *rand.Rand }

func (a author) anyone() common.Address { return everyone[a.IntN(len(everyone))] }

func (a author) callee() common.Address {
	if a.IntN(4) == 0 {
		return a.anyone()
	}
	return contracts[a.IntN(len(contracts))]
}

func (a author) code(depth int) []byte {
	p := program.New()
	show := func() { p.Push(0).Push(0).Op(vm.LOG1) } // the top of the stack
	for range 1 + a.IntN(8) {
		switch a.IntN(12) {
		case 0, 1:
			p.Sstore(a.IntN(3), a.IntN(3))
		case 2:
			p.Tstore(a.IntN(2), a.IntN(3))
		case 3:
			p.Push(a.IntN(3)).Op([]vm.OpCode{vm.SLOAD, vm.TLOAD}[a.IntN(2)])
			show()
		case 4, 5:
			p.Push(a.anyone()).Op([]vm.OpCode{vm.BALANCE, vm.EXTCODEHASH, vm.EXTCODESIZE}[a.IntN(3)])
			show()
		case 6, 7:
			p.Call(uint256.NewInt(200_000), a.callee(), a.IntN(2), 0, 0, 0, 0)
			show()
		case 8:
			p.DelegateCall(uint256.NewInt(200_000), a.callee(), 0, 0, 0, 0)
			show()
		case 9:
			p.StaticCall(uint256.NewInt(50_000), a.callee(), 0, 0, 0, 0)
			show()
		default:
			if depth > 0 {
				p.Create2ThenCall(a.creation(depth-1), a.IntN(2))
			}
		}
	}
	switch a.IntN(8) {
	case 0, 1:
		p.Push(0).Push(0).Op(vm.REVERT)
	case 2, 3:
		p.Selfdestruct(a.anyone())
	case 4:
		p.Op(vm.ADDRESS, vm.SELFDESTRUCT)
	}
	return p.Bytes()
}

func (a author) creation(depth int) []byte {
	if a.IntN(4) == 0 {
		return a.code(depth)
	}
	return program.New().Sstore(a.IntN(3), a.IntN(3)).ReturnViaCodeCopy(a.code(depth)).Bytes()
}

func (a author) message(nonceOf func(common.Address) uint64) *core.Message {
	m := machine.FreeMessage(wallets[a.IntN(len(wallets))].Address, new(a.callee()), uint64(100_000+a.IntN(1_500_000)), nil)
	price := uint256.NewInt(uint64(a.IntN(2)))
	m.Nonce, m.Value, m.GasPrice, m.GasFeeCap, m.GasTipCap = nonceOf(m.From), uint256.NewInt(uint64(a.IntN(3))), price, price, price
	switch w := wallets[a.IntN(len(wallets))]; a.IntN(6) {
	case 0:
		m.To, m.Data, m.GasLimit = nil, a.creation(1), 2_000_000
	case 1:
		m.AccessList = types.AccessList{{Address: a.callee(), StorageKeys: []common.Hash{{31: byte(a.IntN(3))}}}}
	case 2:
		delegate := []common.Address{a.callee(), {}}[a.IntN(2)]
		m.SetCodeAuthorizations = []types.SetCodeAuthorization{must.Get(types.SignSetCode(w.Key, types.SetCodeAuthorization{Address: delegate, Nonce: nonceOf(w.Address)}))}
	}
	return m
}

// TestRandomProgramsRunAsOnGoEthereumsState compares gas, logs and Ethereum's root after each of a series of transactions.
func TestRandomProgramsRunAsOnGoEthereumsState(t *testing.T) {
	inLeg, rules, head := onTheKit(t), machine.Rules(chain), machine.Head{Chain: chain, Number: 1, Time: 1}
	succeeded := 0
	for seed := range uint64(400) {
		a := author{rand.New(rand.NewPCG(seed, 0))}
		first := types.GenesisAlloc{}
		for _, c := range contracts {
			first[c] = types.Account{Nonce: 1, Balance: big.NewInt(2), Code: a.code(2), Storage: map[common.Hash]common.Hash{{31: 1}: {31: 1}}}
		}
		for _, w := range wallets[:2] {
			first[w.Address] = types.Account{Balance: big.NewInt(1e18)}
		}
		theirs := tests.MakePreState(rawdb.NewMemoryDatabase(), first, false, rawdb.HashScheme)
		inLeg(func(leg *appkit.Leg) {
			w, db := newWorld(leg, first), theirs.StateDB
			j := state.NewJournal(w)
			ours := head.Start(j, coinbase) // One serves the whole series, as in an envelope.
			defer ours.Close()
			for step := range 6 {
				j.Reset()
				m, hash := a.message(db.GetNonce), common.Hash{byte(step)}
				got, err := ours.Apply(m, evm.MaxGas)

				db.SetTxContext(hash, step, 0)
				before := db.Snapshot()
				want, wantErr := core.ApplyMessage(vm.NewEVM(vm.BlockContext{
					CanTransfer: core.CanTransfer, Transfer: core.Transfer, Coinbase: coinbase, GasLimit: evm.MaxGas,
					BlockNumber: common.Big1, Time: 1, Random: new(common.Hash), BaseFee: common.Big0, BlobBaseFee: common.Big1,
				}, db, rules, vm.Config{}), m, nil)
				if wantErr != nil {
					db.RevertToSnapshot(before)
				}
				if (err == nil) != (wantErr == nil) || !reflect.DeepEqual(got.ExecutionResult, want) {
					t.Errorf("seed %d, step %d: got %+v and %v, want %+v and %v", seed, step, got.ExecutionResult, err, want, wantErr)
					return
				}
				if err != nil {
					continue
				}
				if j.Flush(leg); !want.Failed() {
					succeeded++
				}
				if hashOf(j.Logs()) != hashOf(db.GetLogs(hash, 1, common.Hash{}, 1)) || rootOf(rules, must.Get(w.dump())) != db.IntermediateRoot(rules.Rules(common.Big1, true, 1)) {
					t.Errorf("seed %d, step %d: the logs or the root differ", seed, step)
					return
				}
			}
		})
		theirs.Close()
	}
	if succeeded < 800 {
		t.Errorf("only %d transactions have succeeded", succeeded)
	}
}
