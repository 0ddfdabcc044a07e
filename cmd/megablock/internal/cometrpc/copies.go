package cometrpc

// A rejected transaction is public, and anyone can send it again in an envelope of their own.
// So a rejection is its result only while the application's history shows no copy that has applied.

import (
	"context"
	"fmt"
	"sync/atomic"

	results "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// A search is for an applied copy of one transaction. All deliveries of those bytes share it.
type search struct {
	next    atomic.Pointer[format.Cursor] // nil until the first is checked
	applied atomic.Pointer[results.ResultTx]
	// fresh is set once a simulation has taken its sequence, so that no copy can have applied before the search began.
	fresh atomic.Bool
}

func resultOf(tx types.Tx, receipt *client.Receipt) *results.ResultTx {
	result := &results.ResultTx{Hash: tx.Hash(), Tx: tx, Height: int64(receipt.Height)}
	if result.TxResult.Log = fmt.Sprintf("envelope %s: %s", receipt.ID, receipt.Outcome); receipt.Outcome.Status != format.Applied {
		result.TxResult.Code = codeIn(receipt.Outcome.Reason)
	}
	return result
}

// fate returns the result of a finished delivery, as of now. A broadcast's code, like CheckTx's, says nothing of copies from before the first broadcast.
// A lookup's must hold for those too.
func (g *gateway) fate(ctx context.Context, d *delivery, isLookup bool) (*results.ResultTx, error) {
	if d.err != nil || d.result.Height == 0 && !d.isRepeat || d.result.TxResult.IsOK() {
		return d.result, d.err
	}
	err := g.seekCopy(ctx, d)
	switch applied := d.copies.applied.Load(); {
	case applied != nil:
		return applied, nil
	case err != nil:
		return nil, fmt.Errorf("the fate of %X is %w, since the search for a copy that has applied is not done (%w): ask again. Its own %s", d.hash, errUnknown, err, d.result.TxResult.Log)
	case d.result.Height == 0:
	case !d.copies.fresh.Load() && (isLookup || d.mayBeSpent()):
		return nil, fmt.Errorf("the fate of %X is %w, since the same bytes may have applied before %s", d.hash, errUnknown, d.result.TxResult.Log)
	}
	return d.result, nil
}

// mayBeSpent reports whether a rejection may be the application's guard against bytes that have applied.
func (d *delivery) mayBeSpent() bool {
	return !d.isCosmos || d.unordered || d.screened || d.result.TxResult.Code == codeWrongSequence && !d.foreseen
}

// seekCopy reads the application's history up to the newest height, from where the last call has left off.
func (g *gateway) seekCopy(ctx context.Context, d *delivery) error {
	if d.copies.applied.Load() != nil {
		return nil
	}
	newest, err := g.history.newest(ctx)
	for from := *d.copies.next.Load(); err == nil && from.Height <= newest; {
		var p *page
		if p, err = g.history.page(ctx, from); err != nil {
			break
		}
		if receipt := p.applied[d.tx.Key()]; receipt != nil {
			d.copies.applied.Store(resultOf(d.tx, receipt))
			return nil
		}
		from = p.next
		d.copies.next.Store(new(from))
	}
	return err
}
