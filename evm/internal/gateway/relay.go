package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// maxUnderWay bounds the envelopes without a receipt. A transaction leaves at once while there are
// fewer, and otherwise shares the next envelope with all that have come meanwhile.
const maxUnderWay = 64

// maxEnvelopeLife bounds the heights in which an envelope can be ordered, since a drop may have to wait for those. They take at least 15 seconds.
const maxEnvelopeLife = 300

// maxGapReads bounds the nonces that one round of [Gateway.watchGaps] reads.
const maxGapReads = 256

func (g *Gateway) withPool(use func(*pool)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if use(g.pool); len(g.pool.ready) > 0 {
		select {
		case g.wake <- struct{}{}:
		default:
		}
	}
}

// restore puts what was waiting at the last stop into the pool, given a height that was committed since. Any of it may be
// in an envelope that can still run. Sending that again is safe, since a nonce can be used only once.
func (g *Gateway) restore(p *pool, height format.Height) error {
	earlier := doubt{expiry: height + g.nodes.Network().Window}
	for w, err := range scan[waiting](g.index, []byte{keyWaiting}, []byte{keyWaiting + 1}) {
		var nonce uint64
		if err == nil {
			nonce, err = g.index.nonceOf(w.From)
		}
		if err != nil {
			return err
		}
		w.doubt(earlier)
		_ = p.add(w, nonce) // It has dropped what it refuses.
	}
	return nil
}

// admit accepts a signed transaction, which survives a crash after the next [index.sync]. It is no error to send one again.
func (g *Gateway) admit(ctx context.Context, raw []byte) (common.Hash, error) {
	tx, err := machine.Decode(raw)
	if err == nil {
		err = g.checkAlone(tx)
	}
	if err != nil {
		return common.Hash{}, err
	}
	w := &waiting{Tx: tx, Arrived: uint64(time.Now().UnixNano())}
	if w.From, err = machine.Recover(tx); err != nil {
		return common.Hash{}, fmt.Errorf("invalid sender: %w", err)
	}
	nonce, err := g.checkSender(ctx, w)
	g.withPool(func(p *pool) { err = g.enter(p, w, nonce, err) })
	if err != nil {
		return common.Hash{}, err
	}
	return tx.Hash(), nil
}

// enter adds a transaction unless the gateway has it already, given the results of [Gateway.checkSender].
func (g *Gateway) enter(p *pool, w *waiting, nonce uint64, refusal error) error {
	indexed, err := g.index.nonceOf(w.From) // A block may have come since.
	if err != nil {
		return err
	}
	held, nonce := p.byHash[w.Tx.Hash()], max(nonce, indexed)
	if held != nil && held.leaving == nil {
		p.advance(w.From, nonce)
		return nil
	}
	if refusal = cmp.Or(refusal, p.check(w, nonce), g.checkRepeat(p, w)); refusal != nil {
		at, err := g.index.placeOf(w.Tx.Hash())
		if at != nil || held != nil || err != nil { // It has run, or yet may.
			return err
		}
		return refusal
	}
	if err := g.index.keep(w); err != nil {
		return err
	}
	return p.add(w, nonce)
}

// checkRepeat keeps a transaction that has left the pool from taking its nonce back, since wallets repeat old ones by themselves.
func (g *Gateway) checkRepeat(p *pool, w *waiting) error {
	if q := p.queues[w.From]; q == nil || q.txs[w.Tx.Nonce()] == nil {
		return nil
	}
	why, err := load[string](g.index, keyOf(keyDrop, w.Tx.Hash().Bytes()))
	if why != nil || p.leavers[w.Tx.Hash()] != nil {
		return errOutbid
	}
	return err
}

// checkAlone refuses what could not run on any state.
func (g *Gateway) checkAlone(tx *types.Transaction) error {
	rules := machine.Rules(g.chain).Rules(common.Big1, true, 1)
	value, tooLarge := uint256.FromBig(tx.Value())
	if tooLarge || tx.GasFeeCap().BitLen() > 256 {
		return errors.New("the value or the price has over 256 bits")
	}
	intrinsic, err := core.IntrinsicGas(tx.Data(), tx.AccessList(), tx.SetCodeAuthorizations(), common.Address{}, tx.To(), value, rules)
	floor, floorErr := core.FloorDataGas(rules, common.Address{}, tx.To(), value, tx.Data(), tx.AccessList())
	switch {
	case tx.ChainId().Uint64() != g.chain:
		return fmt.Errorf("invalid chain id: have %d, want %d", tx.ChainId(), g.chain)
	case tx.Gas() < max(intrinsic, floor):
		return fmt.Errorf("%w: gas %d, minimum needed %d", core.ErrIntrinsicGas, tx.Gas(), max(intrinsic, floor))
	case tx.To() == nil && len(tx.Data()) > params.MaxInitCodeSize:
		return fmt.Errorf("max initcode size exceeded: the most is %d bytes", params.MaxInitCodeSize)
	case tx.GasTipCap().Cmp(tx.GasFeeCap()) > 0:
		return core.ErrTipAboveFeeCap
	case tx.GasTipCap().Cmp(g.GasPrice) < 0:
		return fmt.Errorf("transaction underpriced: this gateway wants a tip of %d wei", g.GasPrice)
	}
	return errors.Join(err, floorErr)
}

// checkSender returns a lower bound on the sender's nonce. The usual transaction costs nothing and has the next nonce, and needs no read.
// It does if the index knows neither the sender nor the first blocks, since one of those may have this very transaction.
func (g *Gateway) checkSender(ctx context.Context, w *waiting) (uint64, error) {
	nonce, err := g.index.nonceOf(w.From)
	var next uint64
	var known bool
	cost := w.Tx.Cost()
	if g.coinless { // From rules 2 on, the instance charges no tip then.
		cost = w.Tx.Value()
	}
	g.withPool(func(p *pool) { next, known = p.nextNonce(w.From, nonce), nonce > 0 || g.tip.First == 0 })
	if err != nil || known && w.Tx.Nonce() <= next && cost.Sign() == 0 {
		return nonce, err
	}
	return inView(ctx, g, nil, func(v *view) (uint64, error) {
		account := v.Account(w.From)
		if balance := new(uint256.Int).SetBytes(account.Balance); balance.CmpBig(cost) < 0 {
			return 0, fmt.Errorf("%w: balance %s, tx cost %s", core.ErrInsufficientFunds, balance, cost)
		}
		return max(nonce, account.Nonce), nil
	})
}

// watchGaps reads the nonces of the senders that wait behind a gap. A delegation raises a nonce without a transaction
// of that sender, and an index that began late lacks its earlier ones. It also drops what has waited too long.
func (g *Gateway) watchGaps(ctx context.Context) {
	for swept := time.Now(); wait.Sleep(ctx, retryAfter); {
		var senders []common.Address
		t := g.newest()
		g.withPool(func(p *pool) { senders = p.behindGaps(t.Receipts, maxGapReads) })
		for _, from := range senders {
			nonce, err := inView(ctx, g, numbered(t.Latest), func(v *view) (uint64, error) { return v.Account(from).Nonce, nil })
			if err != nil {
				break // The next round tries again.
			}
			g.withPool(func(p *pool) { p.observe(from, nonce, t.Receipts) })
		}
		if time.Since(swept) > time.Minute {
			swept = time.Now()
			g.withPool(func(p *pool) { p.expire(swept) })
		}
	}
}

// relay sends the pool's envelopes until ctx ends.
func (g *Gateway) relay(ctx context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	for range maxUnderWay {
		senders.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case <-g.wake:
				}
				var e *envelope
				if g.withPool(func(p *pool) { e = p.take() }); e != nil {
					outcome, output := g.send(ctx, e)
					g.withPool(func(p *pool) { p.finish(e, outcome, output) })
				}
			}
		})
	}
}

// send returns what [pool.finish] needs. It pauses after a failure that is not the instance's verdict.
func (g *Gateway) send(ctx context.Context, e *envelope) (format.Outcome, format.Output) {
	tx, err := g.sign(e)
	var receipt *client.Receipt
	if err == nil {
		if receipt, err = g.nodes.SubmitSigned(ctx, tx); err == nil {
			err = g.awaitHeight(ctx, receipt.Height)
		}
		if err != nil && client.OutlookOf(err) == client.MaySettle {
			e.unanswered = tx.ID
		}
	}
	outcome := format.Outcome{Status: format.Expired}
	switch {
	case isUnfunded(err):
		outcome = format.Outcome{Status: format.Refused, Code: format.CodeUnfunded, Reason: "the gateway's account has too little credit"}
	case err != nil:
	case receipt.Part != format.NodePart:
		return receipt.Outcome, receipt.Outputs.Of(0)
	default:
		outcome, err = receipt.Outcome, errors.New(receipt.Outcome.String())
	}
	if wait.Sleep(ctx, retryAfter) {
		g.Log.Warn("an envelope has not run", "transactions", len(e.txs), "error", err)
	}
	return outcome, format.Output{}
}

func (g *Gateway) sign(e *envelope) (*format.Tx, error) {
	leg, growth := e.leg(g.Instance)
	life := min((g.nodes.Network().Window+1)/2, maxEnvelopeLife)
	draft := format.Draft{Genesis: g.network, Salt: rand.Uint64(), Expiry: max(g.nodes.Height(), g.newest().Next-1) + life, Legs: []format.Leg{leg}}
	draft.Growth = growth
	return draft.Sign(g.Key)
}

func isUnfunded(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Code == apiv1.ErrorCode_ERROR_CODE_UNFUNDED
}
