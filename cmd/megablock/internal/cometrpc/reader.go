package cometrpc

import (
	"context"
	"fmt"

	"github.com/cometbft/cometbft/types"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// keptPages bounds the pages that a reader remembers. Searches that run together began within a caller's wait, and so at few places.
const keptPages = 256

// A reader reads the application's history for all searches. Were each to read for itself,
// a burst of rejections would verify every entry of the burst once for each of them.
type reader struct {
	Config
	life  context.Context
	calls singleflight.Group
	pages *lru.Cache[format.Cursor, *page]
}

// A page has the receipts of the transactions that have applied in a stretch of the history.
type page struct {
	applied map[types.TxKey]*client.Receipt
	next    format.Cursor
}

func newReader(life context.Context, config Config) *reader {
	pages, _ := lru.New[format.Cursor, *page](keptPages) // fails only for no room at all
	return &reader{Config: config, life: life, pages: pages}
}

// newest returns a height that is no lower than the network's was at the time of the call.
func (r *reader) newest(ctx context.Context) (format.Height, error) {
	// The first call may join one that began too early. The second then cannot.
	_, _ = share(ctx, r, "newest", r.Network.Sync)
	return share(ctx, r, "newest", r.Network.Sync)
}

// page returns what follows a cursor.
func (r *reader) page(ctx context.Context, from format.Cursor) (*page, error) {
	return share(ctx, r, fmt.Sprintf("%#v", from), func(ctx context.Context) (*page, error) {
		if known, ok := r.pages.Get(from); ok {
			return known, nil
		}
		q := client.HistoryQuery{Subject: format.Subject{Application: r.Application}, Cursor: from, Limit: client.MaxHistoryEntries}
		read, err := r.Network.History(ctx, q, client.ReadOptions{})
		if err != nil {
			return nil, err
		}
		p := &page{applied: map[types.TxKey]*client.Receipt{}, next: read.Next}
		for _, e := range read.Entries {
			for _, leg := range e.Tx.Legs {
				if key := types.Tx(leg.Call).Key(); leg.App == r.Application && e.Outcome.Status == format.Applied && p.applied[key] == nil {
					p.applied[key] = e.Receipt
				}
			}
		}
		if p.next != from { // Otherwise more may follow that cursor later.
			r.pages.Add(from, p)
		}
		return p, nil
	})
}

// share runs a read, unless one with the same key is under way. A caller that gives up does not end it for the others.
func share[T any](ctx context.Context, r *reader, key string, read func(context.Context) (T, error)) (result T, _ error) {
	done := r.calls.DoChan(key, func() (any, error) {
		ctx, cancel := context.WithTimeout(r.life, r.Timeout)
		defer cancel()
		return read(ctx)
	})
	select {
	case shared := <-done:
		result, _ = shared.Val.(T)
		return result, shared.Err
	case <-ctx.Done():
		return result, ctx.Err()
	}
}
