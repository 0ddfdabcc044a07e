package app_test

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/contracts"
	. "tidewater.example/megablock/evm/internal/evmtest" //nolint:staticcheck
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

var nobody = &common.Address{0xab}

func (w *world) wantFates(want ...string) {
	w.t.Helper()
	if got := w.fates(); !slices.Equal(got, want) {
		w.t.Errorf("the transactions end as %v, want %v", got, want)
	}
}

func TestAnEnvelopeSkipsWhatCannotRunAndRunsTheRest(t *testing.T) {
	w := newWorld(t)
	rich, poor, early, foreign := NewWallet("rich", 1), NewWallet("poor", 1), NewWallet("early", 1), NewWallet("rich", 2)
	early.Nonce = 1
	pay := types.DynamicFeeTx{To: nobody, Gas: 21_000, Value: big.NewInt(5), GasTipCap: big.NewInt(2), GasFeeCap: big.NewInt(9)}
	first := rich.SignTx(pay)
	unprotected := must.Get(types.MustSignNewTx(poor.Key, types.HomesteadSigner{}, &types.LegacyTx{To: nobody, Gas: 21_000}).MarshalBinary())
	w.want("", "bob", evm.Send("bankA",
		first, first, poor.SignTx(pay), early.Sign(nobody, 21_000, nil), foreign.Sign(nobody, 21_000, nil), unprotected, make([]byte, 70),
		NewWallet("greedy", 1).Sign(nobody, 5_000_000, nil), NewWallet("mean", 1).Sign(nobody, 20_999, nil),
		rich.Sign(nil, 60_000, program.New().Push(0).Push(0).Op(vm.REVERT).Bytes()), rich.SignTx(pay),
	))
	w.wantFates("ok", "nonce_low", "funds", "nonce_high", "invalid", "invalid", "invalid", "padding", "invalid", "failed", "ok")
	paid, tips := w.account("bankA", *nobody).Balance, w.account("bankA", w.addressOf("bob")).Balance
	if nonce := w.account("bankA", rich.Address).Nonce; nonce != 3 || !slices.Equal(paid, []byte{10}) || new(big.Int).SetBytes(tips).Uint64() != 4*21_000 {
		t.Errorf("the nonce is %d, the payee has %x, and the envelope's sender %x", nonce, paid, tips)
	}

	before := w.Root("bankA")
	w.want(machine.NonceLow, "bob", evm.Send("bankA", first))
	w.want(appkit.CodeMalformed, "bob", evm.Send("bankA"))
	w.want(appkit.CodeMalformed, "bob", evm.Send("bankA", []byte{1}))
	w.want(appkit.CodeMalformed, "bob", evm.Send("bankA", slices.Repeat([][]byte{first}, machine.MaxSent+1)...))
	w.want(appkit.CodeMalformed, "bob", evm.Send("bankA", rich.SignTx(pay)), client.Leg("bankB", "tick"))
	if w.Root("bankA") != before {
		t.Error("a rejected envelope has changed the state")
	}
}

func TestTheShortestTransactionsHaveRoomToBeSkipped(t *testing.T) {
	w := newWorld(t)
	raws := append(slices.Repeat([][]byte{make([]byte, machine.MinTxBytes)}, machine.MaxSent-1), NewWallet("a", 1).Sign(nobody, 21_000, nil))
	if w.want("", "bob", evm.Send("bankA", raws...)); len(w.fates()) != machine.MaxSent {
		t.Errorf("there are %d events", len(w.fates()))
	}
}

func TestPaddingDecidesWhetherATransactionRunsAndNeverHow(t *testing.T) {
	w, a := newWorld(t), NewWallet("a", 1)
	desk := w.deploy("bankA", "Desk")
	for _, c := range []struct {
		function string
		argument int
		gas      uint64
		fate     string
	}{
		{"burn(uint256)", 3_000_000, 4_000_000, "ok"},
		{"noise(uint256)", 1000, 2_000_000, "ok"},
		{"recover(uint256)", 60, 270_000, "ok"},
		{"recover(uint256)", evm.MaxGas / machine.RecoveryGas, 5_000_000, "ok"},
		// No envelope can hold these, so they fail at once.
		{"recover(uint256)", evm.MaxGas/machine.RecoveryGas + 1, 5_000_000, "failed"},
		{"noise(uint256)", 2000, 4_000_000, "failed"},
	} {
		leg := evm.Send("bankA", a.Sign(&desk, c.gas, Calldata(c.function, c.argument)))
		if outcome, _ := w.Run("bob", leg); outcome.Code != evm.CodePadding {
			t.Errorf("without padding, %s of %d is %s", c.function, c.argument, outcome)
		}
		w.want("", "bob", leg)
		if w.wantFates(c.fate); w.account("bankA", a.Address).Nonce != a.Nonce {
			t.Fatalf("%s of %d has not used its nonce", c.function, c.argument)
		}
	}
}

func TestASlowPrecompileCostsTheUsualGasAndWeighsMore(t *testing.T) {
	w, a := newWorld(t), NewWallet("a", 1)
	const g1MSM, calls, gasEach = 0x0c, 10, 12_000
	p := program.New()
	for range calls {
		p.StaticCall(nil, g1MSM, 0, 160, 0, 0)
	}
	leg := evm.Send("bankA", a.Sign(nil, 200_000, p.Bytes()))
	if outcome, _ := w.Run("bob", leg); outcome.Code != evm.CodePadding {
		t.Errorf("with a weight of %d and an allowance of %d it is %s", 3*calls*gasEach, evm.Allowance(len(leg.Call)), outcome)
	}
	w.want("", "bob", leg)
	w.wantFates("ok")
}

func TestAnEnvelopeCannotUseMoreGasThanItsBytesBuy(t *testing.T) {
	w, a := newWorld(t), NewWallet("a", 1)
	desk := w.deploy("bankA", "Desk")
	var raws [][]byte
	for range 4 {
		raws = append(raws, a.Sign(&desk, 150_000, Calldata("burn(uint256)", 1_000_000)))
	}
	w.want("", "bob", evm.Send("bankA", raws...))
	w.wantFates("failed", "failed", "padding", "padding")
}

func TestOnlyHeightsWithWorkAreBlocks(t *testing.T) {
	w := newWorld(t)
	clock := program.New().Op(vm.NUMBER).Push(0).Op(vm.MSTORE, vm.TIMESTAMP).Push(32).Op(vm.MSTORE).Push(1).Op(vm.BLOCKHASH).Push(64).Op(vm.MSTORE).Return(0, 96)
	w.want("", "bob", evm.Create("bankA", program.New().ReturnViaCodeCopy(clock.Bytes()).Bytes()))
	read := call("bankA", common.Address([]byte(w.returned(0)[0].Data)), "")
	w.want("", "bob", client.Leg("bankB", "tick"))
	w.Wait(time.Minute)
	w.want("", "bob", client.Leg("bankA", "tick"), read, read)
	want := format.Values{format.Uint(2), format.Uint(1893456060), format.Bytes(machine.BlockHash(1, 1).Bytes())}
	if !slices.Equal(w.returned(1), want) || !slices.Equal(w.returned(2), want) {
		t.Errorf("two legs of one height see %v and %v, want %v", w.returned(1), w.returned(2), want)
	}
}

func TestTheDeploymentProxyIsThere(t *testing.T) {
	w, code := newWorld(t), Code(t, "Desk")
	proxy := contracts.Predeployed[2].Address
	w.want("", "bob", evm.Send("bankA", NewWallet("a", 1).Sign(&proxy, 2_000_000, append(make([]byte, 32), code...))))
	if w.account("bankA", crypto.CreateAddress2(proxy, [32]byte{}, crypto.Keccak256(code))).Code == nil {
		t.Error("there is no contract")
	}
}

// The first run in this process has cold caches of code, jumps and senders, and the second warm ones.
func TestRootsAreEqualWithColdAndWarmCachesAndInEveryRelease(t *testing.T) {
	counter := program.New().Push(0).Op(vm.SLOAD).Push(1).Op(vm.ADD).Push(0).Op(vm.SSTORE).Push(13).Op(vm.JUMP, vm.INVALID, vm.JUMPDEST).Push(77).Bytes()
	for _, caches := range []string{"cold", "warm"} {
		w, a := newWorld(t), NewWallet("only in this test", 1)
		w.want("", "bob", evm.Send("bankA", a.Sign(nil, 200_000, program.New().ReturnViaCodeCopy(counter).Bytes()), a.Sign(created(a, 0), 50_000, nil)))
		w.wantFates("ok", "ok")
		w.want("", "bob", evm.Send("bankA", a.Sign(created(a, 0), 50_000, nil)))
		w.want("", "bob", client.Leg("ledger", "withdraw", format.Text("USD"), format.Uint(9)), evm.Deposit("bankA", evm.Address(*nobody), "USD", evm.All))
		if got := w.Root("bankA").String(); got != "e049fcd80e5217a2cafaa60817ad474d79fe85da132937d312b049422aa86585" {
			t.Errorf("with %s caches the root is %s: a change of results needs higher Rules", caches, got)
		}
	}
}
