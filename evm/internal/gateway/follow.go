package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// flushEvery bounds the progress that a crash loses. The nodes may soon prune those heights, even if they were empty.
const flushEvery = 2 * time.Second

// follow extends the index by the instance's history, and reads that again whenever a node has left something out.
// Every other time it goes back to the last block, since a stored index may be past the heights that it lacks.
func (g *Gateway) follow(ctx context.Context) error {
	for back := false; ; back = !back {
		t := g.newest()
		from := t.Next
		if back && t.Latest > 0 {
			from = t.block.Height + 1
		}
		switch err := g.followFrom(ctx, from); {
		case isPruned(err) && from == t.Next:
			return fmt.Errorf("the index cannot go on: name an archive with --node. Or remove %s to begin at the oldest height "+
				"that is kept, which also forgets the transactions that wait: %w", g.Dir, err)
		case errors.Is(err, errOtherHistory) && t.Latest > 0 && from == t.block.Height+1:
			return g.misfit(err)
		case isPruned(err), errors.Is(err, errGap):
			g.Log.Warn("a node has left out some of the instance's history, which is read again; if this lasts, name other nodes", "error", err)
		default:
			return err
		}
		if !wait.Sleep(ctx, retryAfter) {
			return ctx.Err()
		}
	}
}

// errOtherHistory marks a gap in entries that an honest validator has vouched for.
var errOtherHistory = errors.New("the index does not fit the network's history")

func (g *Gateway) misfit(err error) error {
	return fmt.Errorf("%w. If heights were voided, remove %s, which also forgets the transactions that wait", err, g.Dir)
}

func isPruned(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Code == apiv1.ErrorCode_ERROR_CODE_PRUNED && refusal.Unheard == 0
}

// followFrom always ends with an error. It gives the index only heights that it knows it has whole.
func (g *Gateway) followFrom(ctx context.Context, from format.Height) error {
	at := g.newest().progress
	a := assembler{instance: g.Instance, chain: g.chain, begun: at.Latest > 0, number: at.Latest, receipts: at.Receipts}
	q := client.HistoryQuery{Subject: format.Subject{Application: g.Instance}, Cursor: format.Cursor{Height: from}, Limit: client.MaxHistoryEntries, Wait: true}
	// vouched says that an honest validator, or the instance's head, stands behind all that has been read.
	for vouched, flushed := true, time.Now(); ; {
		page, err := g.nodes.History(ctx, q, client.ReadOptions{})
		if isPruned(err) {
			return err
		} else if err != nil {
			if !wait.Sleep(ctx, retryAfter) {
				return ctx.Err()
			}
			g.Log.Warn("the instance's history cannot be read, and is tried again", "error", err)
			continue
		}
		vouched = vouched && page.Agreement >= client.OfAThird
		var current time.Time
		for _, entry := range page.Entries {
			if err := a.add(entry.Tx, entry.Receipt.Receipt); err != nil && vouched {
				return fmt.Errorf("%w: %w", errOtherHistory, err)
			} else if err != nil {
				return err
			}
			current = time.UnixMilli(entry.Certificate.HeaderTime)
		}
		if !vouched && page.Done {
			if vouched, err = g.matchesHead(ctx, &a, page.Next.Height-1); err != nil {
				return err
			}
		}
		whole := page.Next.Height
		if !vouched {
			whole = a.lastHeight() // Each block's numbers vouch for the one before.
		} else if page.Done {
			current = time.Now()
		}
		err = g.extend(a.take(whole), whole, current)
		if err == nil && time.Since(flushed) >= flushEvery {
			err, flushed = g.index.flush(), time.Now()
		}
		if err != nil {
			return err
		}
		q.Cursor = page.Next
	}
}

// matchesHead holds what was read through a height against the instance's proven head. It reports false if that cannot be read.
func (g *Gateway) matchesHead(ctx context.Context, a *assembler, height format.Height) (bool, error) {
	head, err := g.head(ctx, height)
	if err != nil {
		if ctx.Err() == nil {
			g.Log.Warn("the instance's head cannot be read, so its newest block is held back", "error", err)
		}
		return false, nil
	}
	if head.Number != a.number || head.Receipts != a.receipts {
		return false, fmt.Errorf("%w: it ends with block %d and receipt %d, and the state with %d and %d", errGap, a.number, a.receipts, head.Number, head.Receipts)
	}
	return true, nil
}

// head reads the instance's head at a height, or the newest if that is zero.
func (g *Gateway) head(ctx context.Context, height format.Height) (machine.Head, error) {
	answer, err := g.nodes.Query(ctx, client.Query{Application: g.Instance, Key: machine.HeadKey}, client.ReadOptions{Height: height})
	if err != nil {
		return machine.Head{}, err
	}
	head, err := machine.Heads.Parse(answer.Value)
	if err != nil {
		err = fmt.Errorf("%s is no EVM instance: %w", g.Instance, err)
	}
	return head, err
}

// extend adds all blocks that were settled below a height.
func (g *Gateway) extend(blocks []*block, next format.Height, current time.Time) (err error) {
	t, w := g.newest(), g.index.write()
	for _, b := range blocks {
		if t.Latest == 0 {
			if t.First = b.Number; b.Number == 1 {
				t.First = 0
				w.addBlock(g.chain, &block{Time: uint64(g.nodes.Network().Time.Unix())})
			}
		}
		w.addBlock(g.chain, b)
		t.Latest, t.Receipts, t.block = b.Number, b.receipts, b
	}
	t.Next = max(t.Next, next)
	w.set([]byte{keyProgress}, t.progress)
	g.withPool(func(p *pool) {
		if err = w.commit(); err != nil {
			return
		}
		for _, b := range blocks {
			for i := range b.txs {
				p.included(&b.txs[i])
			}
			b.txs = nil
		}
		if current.After(t.current) {
			t.current = current
		}
		close(t.grown)
		t.grown = make(chan struct{})
		g.tip = t
	})
	return err
}
