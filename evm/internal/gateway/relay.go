package gateway

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// maxUnderWay bounds the envelopes without a receipt. A transaction leaves at once while there are
// fewer, and otherwise shares the next envelope with all that have come meanwhile.
const maxUnderWay = 64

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

// drop keeps the reason for whoever asks for the receipt. If the deletion is lost in a crash, the transaction is only tried again.
func (g *Gateway) drop(w *waiting, why error) {
	g.drops.Add(w.Tx.Hash(), why)
	change := g.index.write()
	if change.forget(w.Tx.Hash()); change.commit() != nil {
		g.Log.Error("a dropped transaction stays in the index", "hash", w.Tx.Hash())
	}
}

// restore puts what was waiting at the last stop into the pool. Some of it may have been sent. Sending
// that again is safe, since a nonce can be used only once.
func (g *Gateway) restore() error {
	for w, err := range scan[waiting](g.index, []byte{keyWaiting}, []byte{keyWaiting + 1}) {
		if err == nil {
			err = g.enter(w, 0)
		}
		if err != nil && !errors.Is(err, errNonceUsed) && !errors.Is(err, errUnderWay) {
			return err
		}
	}
	return nil
}

// enter adds a transaction that is in the index to the pool, given a lower bound on its sender's nonce.
func (g *Gateway) enter(w *waiting, nonce uint64) (err error) {
	// A block gets into the index before the pool hears of it. So unless the pool has
	// heard of one during the reads, either they show the transaction, or the pool will hear.
	for overtaken := true; overtaken; {
		heard := g.newest().Latest
		var at *place
		indexed, readErr := g.index.nonceOf(w.From)
		if readErr == nil && w.Tx.Nonce() < indexed { // Otherwise no block has it.
			at, readErr = g.index.placeOf(w.Tx.Hash())
		}
		g.withPool(func(p *pool) {
			switch err, overtaken = readErr, g.tip.Latest != heard; {
			case err != nil, overtaken, p.byHash[w.Tx.Hash()] != nil:
			case at != nil:
				g.drop(w, nil)
			default:
				g.drops.Remove(w.Tx.Hash())
				err = p.add(w, max(nonce, indexed))
			}
		})
	}
	return err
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
	var known bool
	g.withPool(func(p *pool) {
		if known = p.byHash[tx.Hash()] != nil; err == nil {
			err = p.check(w, nonce)
		}
	})
	if known || err != nil {
		if at, _ := g.index.placeOf(tx.Hash()); known || at != nil {
			return tx.Hash(), nil
		}
		return common.Hash{}, err
	}
	if err := g.index.keep(w); err != nil {
		return common.Hash{}, err
	}
	return tx.Hash(), g.enter(w, nonce)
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
func (g *Gateway) checkSender(ctx context.Context, w *waiting) (uint64, error) {
	nonce, err := g.index.nonceOf(w.From)
	var next uint64
	g.withPool(func(p *pool) { next = p.nextNonce(w.From, nonce) })
	if err != nil || w.Tx.Nonce() <= next && w.Tx.Cost().Sign() == 0 {
		return nonce, err
	}
	return inView(ctx, g, nil, func(v *view) (uint64, error) {
		account := v.Account(w.From)
		if balance := new(uint256.Int).SetBytes(account.Balance); balance.CmpBig(w.Tx.Cost()) < 0 {
			return 0, fmt.Errorf("%w: balance %s, tx cost %s", core.ErrInsufficientFunds, balance, w.Tx.Cost())
		}
		return max(nonce, account.Nonce), nil
	})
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
	leg, growth := e.leg(g.Instance)
	t := client.Transaction{Key: g.Key, Legs: []format.Leg{leg}}
	t.Growth = growth
	receipt, err := g.Network.Submit(ctx, t)
	if err == nil {
		err = g.awaitHeight(ctx, receipt.Height)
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

func isUnfunded(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Code == apiv1.ErrorCode_ERROR_CODE_UNFUNDED
}

// actor returns the key of the account that relayed legs act for. Any client can act for that, so it is not the one that pays.
func (g *Gateway) actor() ed25519.PrivateKey {
	seed := format.Sum(append([]byte("megablock gateway actor"), g.Key.Seed()...))
	return ed25519.NewKeyFromSeed(seed[:])
}

// relayBundle pays for a bundle that an Ethereum key has signed, if a dry run shows that it would apply.
func (g *Gateway) relayBundle(ctx context.Context, legs []format.Leg, feeds []format.Feed) (*client.Receipt, error) {
	if slices.ContainsFunc(legs, func(l format.Leg) bool { return l.App == format.NodeApp }) ||
		!slices.ContainsFunc(legs, func(l format.Leg) bool { return l.App == g.Instance && evm.IsSigned(l.Call) }) {
		return nil, fmt.Errorf("a bundle needs an eth_signed leg in %s, and may have no node legs", g.Instance)
	}
	if g.GasPrice.Sign() > 0 {
		return nil, errors.New("this gateway demands a price for gas, which a bundle cannot pay")
	}
	actor := g.actor()
	t := client.Transaction{Key: g.Key, Cosigners: []crypto.Signer{actor}}
	t.Act(format.OneKey(format.AddressOf(actor)).Party(), legs...)
	t.Feeds = feeds
	t, trace, err := evm.Pad(ctx, g.Network, t)
	if err != nil {
		return nil, err
	}
	if trace.Outcome.Status != format.Applied {
		return nil, fmt.Errorf("the bundle was not sent, since it would be %s", trace.Outcome)
	}
	receipt, err := g.Network.Submit(ctx, t)
	if err != nil {
		return nil, err
	}
	_ = g.awaitHeight(ctx, receipt.Height) // so that the client's next read shows it; the receipt stands either way
	return receipt, nil
}
