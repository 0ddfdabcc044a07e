package gateway

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/evm/internal/app"
	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/evm/internal/state"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// A rig is a pool and an assembler around a real instance.
type rig struct {
	*pool
	network *appkittest.Network
	blocks  assembler
	height  format.Height
	drops   map[common.Hash]error
	ran     []common.Hash
}

func newRig(t *testing.T) *rig {
	config := fmt.Sprintf(`{"program":"evm","admin":%q,"chain_id":1,"balances":{%[1]q:100}}`, evmtest.NewWallet("rich", 1).Address)
	r := &rig{drops: map[common.Hash]error{}, blocks: assembler{instance: "evm", chain: 1}}
	r.network = must.Get(appkittest.New(appkittest.Config{Apps: []appkit.App{app.App}, Sections: []genesis.Application{{Name: "evm", Config: []byte(config)}}}))
	t.Cleanup(r.network.Close)
	r.pool = newPool(func(w *waiting, why error) { r.drops[w.Tx.Hash()] = why })
	return r
}

func (r *rig) run(leg format.Leg) (*format.Tx, format.Receipt) {
	r.height++
	receipt := format.Receipt{Height: r.height}
	receipt.Outcome, _ = r.network.Run("gateway", leg)
	receipt.Outputs = r.network.Outputs()
	return must.Get(format.Draft{Legs: []format.Leg{leg}, Expiry: r.height}.Blank(format.Address{1})), receipt
}

// settle runs an envelope, and indexes it.
func (r *rig) settle(e *envelope) (format.Outcome, format.Output) {
	leg, _ := e.leg("evm")
	tx, receipt := r.run(leg)
	must.Do(r.blocks.add(tx, receipt))
	for _, b := range r.blocks.take(r.height + 1) {
		for i := range b.txs {
			r.included(&b.txs[i])
			r.ran = append(r.ran, b.txs[i].Hash)
		}
	}
	return receipt.Outcome, receipt.Outputs.Of(0)
}

func signed(w *evmtest.Wallet, tx types.DynamicFeeTx) *waiting {
	return &waiting{Tx: must.Get(machine.Decode(w.SignTx(tx))), From: w.Address}
}

var plain = types.DynamicFeeTx{To: &common.Address{0xab}, Gas: 21_000}

// Envelopes overtake each other, lose their receipts and run again later, and some transactions need far more padding than their gas suggests.
func TestEveryTransactionRunsOnceOrIsDroppedWithAReason(t *testing.T) {
	noisy := program.New().Push(0).Op(vm.NOT).Push(0).Op(vm.MSTORE)
	for size := 32; size < 1<<15; size *= 2 {
		noisy.Push(size).Push(0).Push(size).Op(vm.MCOPY)
	}
	noisy.Push(1 << 15).Push(0).Op(vm.LOG0)
	for seed := range uint64(10) {
		r, dice := newRig(t), rand.New(rand.NewPCG(seed, 0))
		var all, doomed []*waiting
		for i := range 6 {
			w := evmtest.NewWallet(fmt.Sprint(i), 1)
			for range 12 {
				all = append(all, signed(w, []types.DynamicFeeTx{plain, plain, {Gas: 9_000_000}, {Gas: 900_000, Data: noisy.Bytes()}}[dice.IntN(4)]))
			}
			doomed = append(doomed, signed(w, types.DynamicFeeTx{To: plain.To, Gas: 21_000, Value: common.Big1}))
		}
		unsent := slices.Concat(all, doomed)
		dice.Shuffle(len(unsent), func(i, j int) { unsent[i], unsent[j] = unsent[j], unsent[i] })
		var underWay, strays []*envelope
		for steps := 0; len(unsent)+len(r.byHash)+len(underWay) > 0; steps++ {
			if steps > 10_000 {
				t.Fatalf("seed %d: %d transactions wait for ever", seed, len(r.byHash))
			}
			switch choice := dice.IntN(10); {
			case choice < 5 && len(unsent) > 0:
				must.Do(r.check(unsent[0], 0))
				must.Do(r.add(unsent[0], 0))
				unsent = unsent[1:]
			case choice < 7:
				if e := r.take(); e != nil {
					underWay = append(underWay, e)
				}
			case choice == 7 && len(strays) > 0:
				r.settle(strays[dice.IntN(len(strays))])
			case len(underWay) > 0:
				i := dice.IntN(len(underWay))
				e, outcome, output := underWay[i], format.Outcome{Status: format.Expired}, format.Output{}
				if underWay = slices.Delete(underWay, i, i+1); dice.IntN(5) == 0 {
					strays = append(strays, e)
				} else {
					outcome, output = r.settle(e)
				}
				r.finish(e, outcome, output)
			}
			for from, q := range r.queues { // as the index does for a queue that is made anew
				r.advance(from, max(q.next, r.nonceOf(from)))
			}
		}
		for _, w := range all {
			if !slices.Contains(r.ran, w.Tx.Hash()) || r.drops[w.Tx.Hash()] != nil {
				t.Fatalf("seed %d: a transaction has not run, or is dropped: %v", seed, r.drops[w.Tx.Hash()])
			}
		}
		for _, w := range doomed {
			if !errors.Is(r.drops[w.Tx.Hash()], core.ErrInsufficientFunds) {
				t.Fatalf("seed %d: one without funds ends with %v", seed, r.drops[w.Tx.Hash()])
			}
		}
		if r.take(); len(r.ran) != len(all) || r.bytes != 0 || len(r.queues) != 0 {
			t.Fatalf("seed %d: %d of %d have run, and %d bytes in %d queues are left", seed, len(r.ran), len(all), r.bytes, len(r.queues))
		}
	}
}

func (r *rig) nonceOf(a common.Address) uint64 {
	account, _ := state.Accounts.Parse(r.network.Get("evm", state.Accounts.Key(a)))
	return account.Nonce
}

func TestAFullStateIsMetWithGrowthAndThenWithADrop(t *testing.T) {
	r := newRig(t)
	first, second := signed(evmtest.NewWallet("a", 1), plain), signed(evmtest.NewWallet("b", 1), plain)
	must.Do(r.add(first, 0))
	must.Do(r.add(second, 0))
	var story []string
	for e := r.take(); e != nil; e = r.take() {
		_, growth := e.leg("evm")
		story = append(story, fmt.Sprint(len(e.txs), growth > 0))
		if e.txs[0] == second {
			outcome, output := r.settle(e)
			r.finish(e, outcome, output)
		} else {
			r.finish(e, format.Reject(0, appkit.CodeFull, "full"), format.Output{})
		}
	}
	if want := "[2 false 1 false 1 false 1 true 1 true 1 true]"; fmt.Sprint(story) != want || r.drops[first.Tx.Hash()] == nil || len(r.ran) != 1 {
		t.Errorf("the envelopes are %v, want %s; %d have run, and the drops are %v", story, want, len(r.ran), r.drops)
	}
}

func TestThePoolsBounds(t *testing.T) {
	r, a := newRig(t), evmtest.NewWallet("a", 1)
	at := func(nonce, gas uint64) *waiting {
		a.Nonce = nonce
		return signed(a, types.DynamicFeeTx{To: plain.To, Gas: gas})
	}
	want := func(w *waiting, want error) {
		t.Helper()
		if err := r.check(w, 5); !errors.Is(err, want) {
			t.Errorf("nonce %d: got %v, want %v", w.Tx.Nonce(), err, want)
		}
	}
	want(at(4, 21_000), core.ErrNonceTooLow)
	want(at(5+maxNonceLead, 21_000), core.ErrNonceTooHigh)
	behindAGap := at(7, 21_000)
	must.Do(r.add(at(5, 21_000), 5))
	must.Do(r.add(behindAGap, 5))
	r.take()
	want(at(5, 22_000), errUnderWay)
	want(at(7, 22_000), nil)
	// These have passed the check just before the others came or were sent, or a crash has brought them back.
	behindAGap.Arrived = 1
	for _, late := range []*waiting{at(4, 23_000), at(5, 23_000), at(7, 23_000)} {
		if r.add(late, 0) == nil || len(r.byHash) != 2 {
			t.Errorf("a late transaction with nonce %d is taken", late.Tx.Nonce())
		}
	}
	behindAGap.Arrived = 0
	if r.add(at(7, 22_000), 5) != nil || r.drops[behindAGap.Tx.Hash()] == nil || len(r.byHash) != 2 {
		t.Error("a transaction that was never sent is not replaced")
	}
	r.bytes += maxWaitingBytes / 2
	want(at(9, 21_000), errPoolFull)
	want(at(6, 21_000), nil)
	r.bytes += maxWaitingBytes / 2
	want(at(6, 21_000), errPoolFull)

	r.included(&included{Run: machine.Run{From: a.Address, Nonce: 5}})
	r.release(a.Address)
	if r.expire(time.Unix(0, 0).Add(gapLife)); len(r.byHash) != 1 {
		t.Error("it expires early, or keeps a transaction whose nonce another has used")
	}
	if r.expire(time.Unix(1, 0).Add(gapLife)); len(r.byHash)+len(r.queues) != 0 {
		t.Error("it never expires")
	}
}

func TestAnythingMissingFromTheHistoryShows(t *testing.T) {
	r, a := newRig(t), evmtest.NewWallet("a", 1)
	tick := client.Leg("evm", "tick")
	create := func() format.Leg { return client.Leg("evm", "send", format.Bytes(a.SignTx(plain))) }
	var txs []*format.Tx
	var receipts []format.Receipt
	for _, leg := range []format.Leg{create(), tick, create(), tick} {
		tx, receipt := r.run(leg)
		txs, receipts = append(txs, tx), append(receipts, receipt)
	}
	for _, c := range []struct {
		seen []int
		want error
	}{{[]int{0, 1, 2, 3}, nil}, {[]int{2, 3}, nil}, {[]int{0, 2}, errGap}, {[]int{0, 1, 3}, errGap}, {[]int{0, 0}, errGap}} {
		blocks, err := assembler{instance: "evm", chain: 1}, error(nil)
		for _, i := range c.seen {
			err = errors.Join(err, blocks.add(txs[i], receipts[i]))
		}
		if !errors.Is(err, c.want) {
			t.Errorf("of the entries %v it says %v", c.seen, err)
		}
	}
}
