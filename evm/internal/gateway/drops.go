package gateway

// A transaction that the gateway has accepted may run until there is proof that it cannot. Only then is it called dropped, and
// that is on the disk before anyone is told. The proof is another transaction with its nonce, or the end of all its envelopes.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
)

// A doubt is an envelope that has no receipt. One without an ID stands for all that expire by some height, as after a restart.
type doubt struct {
	id     format.ID
	expiry format.Height
}

// maxDoubts bounds those of one transaction. More become one without an ID.
const maxDoubts = 8

func (w *waiting) doubt(d doubt) {
	if w.doubts = append(w.doubts, d); len(w.doubts) > maxDoubts {
		var all doubt
		for _, d := range w.doubts {
			all.expiry = max(all.expiry, d.expiry)
		}
		w.doubts = []doubt{all}
	}
}

// expiredDoubts returns those that hold up a drop, and that no height from some on can order.
func (p *pool) expiredDoubts(next format.Height) []doubt {
	found := map[doubt]bool{}
	for _, w := range p.leavers {
		for _, d := range w.doubts {
			if d.expiry < next {
				found[d] = true
			}
		}
	}
	return slices.Collect(maps.Keys(found))
}

// resolve ends the doubts whose envelopes can no longer run. The index must have whatever those have run.
func (p *pool) resolve(isOver func(doubt) bool) {
	for _, w := range p.leavers {
		if w.doubts = slices.DeleteFunc(w.doubts, isOver); len(w.doubts) == 0 {
			p.remove(w, w.leaving)
		}
	}
}

// resolveDoubts looks for the proofs that drops wait for. An envelope that was ordered runs even after its expiry, so that is none.
func (g *Gateway) resolveDoubts(ctx context.Context) {
	for wait.Sleep(ctx, retryAfter) {
		var doubts []doubt
		g.withPool(func(p *pool) { doubts = p.expiredDoubts(g.tip.Next) })
		over := map[doubt]bool{}
		for _, d := range doubts {
			if d.id != (format.ID{}) && g.hasEnded(ctx, d.id) {
				over[d] = true
			}
		}
		// An instance runs its singles in the order of their heights. So once a tick has run, so has all that was ordered below it.
		var ranBelow format.Height
		if len(over) < len(doubts) {
			if r, err := g.tick(ctx); err == nil && r.Part != format.NodePart && g.awaitHeight(ctx, r.Height) == nil {
				ranBelow = r.Ordered
			}
		}
		if len(doubts) > 0 {
			g.withPool(func(p *pool) { p.resolve(func(d doubt) bool { return over[d] || d.expiry < ranBelow }) })
		}
	}
}

// hasEnded reports whether a signing has lapsed, or has a receipt that the index has reached.
func (g *Gateway) hasEnded(ctx context.Context, id format.ID) bool {
	fate, err := g.nodes.Lookup(ctx, id, client.ReadOptions{})
	return err == nil && (fate.Lapsed(id) || fate.State == client.Final && fate.Height < g.newest().Next)
}

// drop stores the reason for whoever asks for the receipt.
func (g *Gateway) drop(w *waiting, why error) {
	if !errors.Is(why, errNonceUsed) {
		why = fmt.Errorf("%w. Whoever has a copy can still send it while the nonce %d is unused, so pay anew only with that nonce", why, w.Tx.Nonce())
	}
	if err := g.index.drop(w.Tx.Hash(), why.Error()); err != nil {
		g.Log.Error("a transaction cannot be dropped, and is sent again after a restart", "hash", w.Tx.Hash(), "error", err)
	}
}

// whyDropped returns nil for a transaction that is not known to be dropped.
func (g *Gateway) whyDropped(hash common.Hash) error {
	why, err := load[string](g.index, keyOf(keyDrop, hash[:]))
	if why == nil || err != nil {
		return err
	}
	g.withPool(func(*pool) {}) // Its write has then been counted, so the answer waits for the sync.
	return errors.New("the gateway has dropped the transaction: " + *why)
}
