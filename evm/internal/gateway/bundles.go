package gateway

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
)

// actor returns the key of the account that relayed legs act for. Any client can act for that, so it is not the one that pays.
func (c Config) actor() ed25519.PrivateKey {
	seed := format.Sum(append([]byte("megablock gateway actor"), c.Key.Seed()...))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Actor returns the account that the legs of a relayed bundle act for.
func (c Config) Actor() format.Address { return format.AddressOf(c.actor()) }

// A relayed is a bundle that the gateway has signed. It is stored before it is sent, under the digest that its Ethereum key has
// signed. That covers the gateway's actor, so only a gateway with this key can send it. Its first outcome is thus its last, even if that is a rejection.
type relayed struct {
	ID format.ID
	Tx []byte // until it has an outcome

	Height          format.Height
	Status, Outcome string
}

// relayBundle returns the outcome of a bundle that an Ethereum key has signed. It pays for one that it has not sent before, if a dry run applies.
func (g *Gateway) relayBundle(ctx context.Context, legs []format.Leg, feeds []format.Feed) (*relayed, error) {
	if slices.ContainsFunc(legs, func(l format.Leg) bool { return l.App == format.NodeApp }) ||
		!slices.ContainsFunc(legs, func(l format.Leg) bool { return l.App == g.Instance && evm.IsSigned(l.Call) }) {
		return nil, fmt.Errorf("a bundle needs an eth_signed leg in %s, and may have no node legs", g.Instance)
	}
	actor, signed := g.Actor(), make([]format.SignedLeg, len(legs))
	for i, l := range legs {
		signed[i] = format.SignedLeg{Leg: l, Actor: actor}
	}
	digest := evm.Digest(g.chain, signed, feeds)
	release, err := g.claim(ctx, digest)
	if err != nil {
		return nil, fmt.Errorf("an earlier request for the bundle is under way, so ask again: %w", err)
	}
	defer release()
	for key := keyOf(keyBundle, digest[:]); ; {
		r, err := load[relayed](g.index, key)
		if r == nil && err == nil {
			if r, err = g.signBundle(ctx, legs, feeds); err == nil {
				err = g.storeBundle(key, r)
			}
		}
		if err == nil && r.Status == "" {
			if r, err = g.submitBundle(ctx, r); err == nil {
				err = g.storeBundle(key, r)
			}
		}
		if err != nil {
			return nil, err
		} else if r != nil {
			_ = g.awaitHeight(ctx, r.Height) // so that the client's next read shows it; the outcome stands either way
			return r, nil
		}
	}
}

// claim waits until no other request is relaying a bundle.
func (g *Gateway) claim(ctx context.Context, digest [32]byte) (release func(), _ error) {
	for mine := make(chan struct{}); ; {
		other, taken := g.relaying.LoadOrStore(digest, mine)
		if !taken {
			return func() { g.relaying.Delete(digest); close(mine) }, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// storeBundle puts a bundle on the disk, or with nil removes it.
func (g *Gateway) storeBundle(key []byte, r *relayed) error {
	change := g.index.write()
	if r == nil {
		change.remove(key)
	} else {
		change.set(key, r)
	}
	if err := change.commit(); err != nil {
		return err
	}
	return g.index.flush()
}

// signBundle pads and signs a bundle that is fit to send.
func (g *Gateway) signBundle(ctx context.Context, legs []format.Leg, feeds []format.Feed) (*relayed, error) {
	if g.GasPrice.Sign() > 0 {
		return nil, errors.New("this gateway demands a price for gas, which a bundle cannot pay")
	}
	t := client.Transaction{Key: g.Key, Cosigners: []crypto.Signer{g.actor()}}
	t.Act(format.OneKey(g.Actor()).Party(), legs...)
	t.Feeds = feeds
	t, trace, err := evm.Pad(ctx, g.Network, t)
	if client.IsOutOfScope(err) {
		err = fmt.Errorf("the gateway's scope needs each leg's application, and the accounts %s and %s: %w", format.AddressOf(g.Key).Checksummed(), g.Actor().Checksummed(), err)
	}
	if err != nil {
		return nil, err
	}
	if trace.Outcome.Status != format.Applied {
		return nil, g.refuseBundle(ctx, legs, trace)
	}
	if err := g.checkActor(ctx, trace); err != nil {
		return nil, fmt.Errorf("the bundle was not sent: %w", err)
	}
	if _, err := g.Network.Sync(ctx); err != nil { // The expiry goes by the client's height.
		return nil, err
	}
	tx, err := g.Network.Sign(t)
	if err != nil {
		return nil, err
	}
	return &relayed{ID: tx.ID, Tx: tx.Bytes}, nil
}

// refuseBundle says "not sent" only if the signer's nonce is unused. The bundle may be older than the index's records.
func (g *Gateway) refuseBundle(ctx context.Context, legs []format.Leg, trace *client.Trace) error {
	for _, l := range legs {
		call, _ := format.ParseCall(l.Call)
		request, _ := machine.ParseRequest(call)
		if l.App != g.Instance || request.Signer == nil {
			continue
		}
		account, err := g.accountAt(ctx, l.App, common.Address(request.Signer.From), trace.Height)
		if err != nil {
			return fmt.Errorf("the bundle would be %s, and whether it has run before cannot be read: %w", trace.Outcome, err)
		}
		if account.Nonce > request.Signer.Nonce {
			return fmt.Errorf("the nonce %d is used, perhaps by this very bundle if it is older than the gateway's index: "+machine.NonceReason, request.Signer.Nonce, account.Nonce)
		}
	}
	return fmt.Errorf("the bundle was not sent, since it would be %s", trace.Outcome)
}

// submitBundle sends the stored signing, perhaps again. It returns that with its outcome, or nil once it is proven that it can never run.
func (g *Gateway) submitBundle(ctx context.Context, r *relayed) (*relayed, error) {
	tx, err := format.ParseTx(r.Tx)
	if err != nil {
		return nil, err
	}
	switch receipt, err := g.Network.SubmitSigned(ctx, tx); {
	case errors.Is(err, client.ErrLapsed), err == nil && receipt.Outcome.Status != format.Applied && receipt.Outcome.Status != format.Rejected:
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("the bundle was sent, and may apply, so send the same request again to learn its outcome: %w", err)
	default:
		return r.settledBy(receipt)
	}
}

// settledBy returns a bundle with its outcome. A used nonce is none, since another gateway with the same key may have sent the bundle first.
func (r *relayed) settledBy(receipt *client.Receipt) (*relayed, error) {
	if _, err := fmt.Sscanf(receipt.Outcome.Reason, machine.NonceReason, new(uint64)); err == nil {
		return nil, fmt.Errorf("the nonce is used, perhaps by this very bundle through another gateway: %s", receipt.Outcome.Reason)
	}
	return &relayed{ID: r.ID, Height: receipt.Height, Status: receipt.Outcome.Status.String(), Outcome: receipt.Outcome.String()}, nil
}
