package gateway

import (
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func isDropped(err error) bool { return err != nil && strings.Contains(err.Error(), "has dropped") }

// Envelopes are refused and then run, wait past their expiry, lapse, or lose their receipts, and the gateway loses
// power at any time. Meanwhile payers run out of funds and get more, and replace their transactions.
func TestNothingThatIsCalledDroppedEverRuns(t *testing.T) {
	faults := []fault{
		{}, {delay: 30}, {delay: window}, {rejected: true}, {rejected: true}, {answer: client.ErrGaveUp}, {answer: client.ErrGaveUp, delay: 35},
		{answer: errUnfunded, delay: 35}, {answer: errUnfunded, delay: 35}, {answer: errUnfunded, delay: window}, {answer: errUnfunded, delay: window},
	}
	var drops, receipts int
	for seed := range uint64(8) {
		inFakeTime(t, func(t *testing.T) {
			c, rich, dice := startChain(t), evmtest.NewWallet("rich", 1), rand.New(rand.NewPCG(seed, 0))
			p, faultDice := c.startGateway(vfs.NewCrashableMem()), rand.New(rand.NewPCG(seed, 1))
			c.change(func() { c.fault = func() fault { return faults[faultDice.IntN(len(faults))] } })
			told := map[common.Hash]error{}
			send := func(raw []byte) {
				if hash, err := p.accept(raw); err == nil {
					told[hash] = nil
				}
			}
			poll := func(times int) {
				for range times {
					time.Sleep(time.Second)
					for hash, before := range told {
						if _, err := p.receipt(hash); isDropped(err) {
							told[hash] = err
						} else if before != nil {
							t.Fatalf("seed %d: it has forgotten that %v", seed, before)
						}
					}
				}
			}
			for i := range 12 {
				w := evmtest.NewWallet(fmt.Sprint(i), 1)
				c.send(rich.SignTx(paying(w.Address, 100)))
				time.Sleep(time.Second)
				send(w.SignTx(paying(rich.Address, 60)))
				send(w.SignTx(paying(rich.Address, 60)))
				c.change(func() { c.stalled = dice.IntN(4) == 0 })
				poll(dice.IntN(15))
				c.change(func() { c.stalled = false })
				if dice.IntN(2) == 0 {
					p = c.startGateway(p.crash())
				}
				if w.Nonce = dice.Uint64N(2); dice.IntN(2) == 0 {
					send(w.SignTx(plain))
				}
				poll(dice.IntN(5))
				c.send(rich.SignTx(paying(w.Address, 100)))
			}
			c.change(func() { c.fault = nil })
			poll(2 * window * int(interval) / int(time.Second))
			for hash, why := range told {
				receipt, _ := p.receipt(hash)
				waits := must.Get(p.GetTransactionByHash(hash))
				switch ran := c.hasRun(hash); {
				case why != nil && ran:
					t.Errorf("seed %d: a transaction has run, although %v", seed, why)
				case why != nil:
					drops++
				case ran && receipt != nil:
					receipts++
				case ran || waits == nil || waits["nonce"] == "0x0": // A later one may wait behind one that was dropped.
					t.Errorf("seed %d: a transaction has no fate: %v", seed, waits)
				}
			}
		})
	}
	if drops < 10 || receipts < 10 {
		t.Errorf("only %d were dropped, and %d have run", drops, receipts)
	}
}

// The pool hears of a block, and the index gets it, while the sender's next transactions come.
func TestATransactionIsNotCalledDroppedWhileItsBlockIsAdded(t *testing.T) {
	g := offline(t)
	g.pool = newPool(func(w *waiting, why error) { t.Errorf("nonce %d: %v", w.Tx.Nonce(), why) })
	w, entered := evmtest.NewWallet("a", 1), make(chan *waiting, 1)
	all := make([]*waiting, 1000)
	for i := range all {
		all[i] = signed(w, plain)
	}
	go func() {
		defer close(entered)
		for _, next := range all {
			g.withPool(func(p *pool) { must.Do(g.enter(p, next, 0, nil)) })
			entered <- next
		}
	}()
	for next := range entered {
		b := &block{Number: next.Tx.Nonce() + 2, txs: []included{{Hash: next.Tx.Hash(), Tx: next.Tx}}}
		b.txs[0].Run.From, b.txs[0].Run.Nonce = next.From, next.Tx.Nonce()
		must.Do(g.extend([]*block{b}, 0, time.Now()))
	}
}

func TestATransactionAfterADelegationIsSent(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		c, w := startChain(t), evmtest.NewWallet("a", 1)
		p := c.startGateway(vfs.NewCrashableMem())
		w.Nonce = 2
		hash := must.Get(p.accept(w.SignTx(plain)))
		time.Sleep(5 * time.Second)
		delegation := must.Get(types.SignSetCode(w.Key, types.SetCodeAuthorization{Address: *plain.To, Nonce: 1}))
		tx := &types.SetCodeTx{To: *plain.To, Gas: 100_000, AuthList: []types.SetCodeAuthorization{delegation}}
		must.Get(p.accept(must.Get(types.MustSignNewTx(w.Key, types.LatestSignerForChainID(common.Big1), tx).MarshalBinary())))
		p.wantReceipt(hash)
	})
}

func TestAnIndexThatBeganLateKnowsItsSendersNonces(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		c, w := startChain(t), evmtest.NewWallet("a", 1)
		earlier := w.SignTx(plain)
		c.send(earlier)
		c.change(func() { c.oldest, c.fault = c.height+1, func() fault { return fault{delay: window} } })
		p := c.startGateway(vfs.NewCrashableMem())
		if _, err := p.accept(earlier); err == nil { // It would be dropped, as if another had used its nonce.
			t.Error("it takes a transaction that has run before its first block")
		}
		hash := must.Get(p.accept(w.SignTx(plain)))
		disk := p.crash()
		c.change(func() { c.fault = nil })
		c.startGateway(disk).wantReceipt(hash)
	})
}

func TestAnEnvelopeThatWaitsPastItsExpiryHoldsUpADrop(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		c := startChain(t)
		p, next := c.startGateway(vfs.NewCrashableMem()), fault{answer: client.ErrGaveUp}
		c.change(func() {
			c.stalled, c.fault = true, func() (f fault) {
				f, next = next, fault{answer: errUnfunded, delay: window}
				return f
			}
		})
		hash := must.Get(p.accept(evmtest.NewWallet("a", 1).SignTx(plain)))
		time.Sleep(3 * window * interval)
		if _, err := p.receipt(hash); err != nil {
			t.Errorf("while its first envelope waits: %v", err)
		}
		c.change(func() { c.stalled = false })
		p.wantReceipt(hash)
	})
}

// The gateway has no client here, so it could not send the bundle again.
func TestARejectedBundleStaysRejectedAfterAPowerLoss(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		c := startChain(t)
		p, leg := c.startGateway(vfs.NewCrashableMem()), evm.Signed("evm", evm.Signer{}, evm.Port)
		digest := evm.Digest(1, []format.SignedLeg{{Leg: leg, Actor: p.g.Actor()}}, nil)
		must.Do(p.g.storeBundle(keyOf(keyBundle, digest[:]), &relayed{Status: format.Rejected.String()}))
		leg.Call = evm.Padded(evm.WithSignature(leg.Call, [evm.SignatureBytes]byte{1}), 500) // as a stranger may change it
		if r, err := c.startGateway(p.crash()).g.relayBundle(t.Context(), []format.Leg{leg}, nil); err != nil || r.Status != "rejected" {
			t.Errorf("it is %+v (%v)", r, err)
		}
	})
}

func TestARepeatDoesNotUndoItsReplacement(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		c, w := startChain(t), evmtest.NewWallet("rich", 1)
		sign := func(nonce uint64, wei, tip int64) []byte {
			tx := paying(*plain.To, wei)
			w.Nonce, tx.GasTipCap, tx.GasFeeCap = nonce, big.NewInt(tip), big.NewInt(tip)
			return w.SignTx(tx)
		}
		p := c.startGateway(vfs.NewCrashableMem())
		must.Get(p.accept(sign(1, 100, 1)))
		must.Get(p.accept(sign(2, 100, 1)))
		must.Get(p.accept(sign(1, 0, 1)))
		p = c.startGateway(p.crash())
		cancellation := must.Get(p.accept(sign(2, 0, 1))) // What this replaces is not yet dropped.
		for _, raw := range [][]byte{sign(1, 100, 1), sign(1, 200, 0)} {
			if _, err := p.accept(raw); !errors.Is(err, errOutbid) {
				t.Errorf("a repeat, or a lower tip: %v", err)
			}
		}
		must.Get(p.accept(sign(2, 100, 1)))
		must.Get(p.accept(sign(0, 0, 0)))
		p.wantReceipt(cancellation)
		if paid := must.Get(p.GetBalance(t.Context(), *plain.To, nil)); paid.String() != "0x0" {
			t.Errorf("the payee has %s", paid)
		}
	})
}

func TestABundleWhoseNonceAnotherGatewayHasUsedIsNotCalledRejected(t *testing.T) {
	for reason, final := range map[string]bool{fmt.Sprintf(machine.NonceReason, 1): false, "its deadline has passed": true} {
		receipt := &client.Receipt{Receipt: format.Receipt{Outcome: format.Reject(0, "unauthorized", reason)}}
		if r, err := (&relayed{}).settledBy(receipt); (err == nil) != final || final && r.Status != "rejected" {
			t.Errorf("%s: it is %+v (%v)", reason, r, err)
		}
	}
}
