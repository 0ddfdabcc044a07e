package client

// Each entry of a history has a proof, and what a page leaves out has none. So other nodes are asked for the same stretch.

import (
	"context"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
)

// complete adds to an endpoint's page the entries that witnesses show in its stretch.
func (c *Client) complete(ctx context.Context, q HistoryQuery, page *HistoryPage, source int, o ReadOptions) error {
	var (
		shown    []Entry
		progress sync.Map // by endpoint, so that a witness which runs out of time goes on where it was
	)
	if q.NewestFirst && q.Cursor == (format.Cursor{}) {
		q.Cursor.Height = page.Height + 1
	}
	first := *page
	agreement, err := vouch(ctx, c, o, source, func(ctx context.Context, l *link) ([]Entry, error) {
		kept, _ := progress.LoadOrStore(l, HistoryPage{Next: q.Cursor})
		for read, q := kept.(HistoryPage), q; ; progress.Store(l, read) {
			q.Cursor = read.Next
			next, err := c.askHistory(q, false, o)(ctx, l)
			if err != nil {
				return nil, err
			}
			read.Entries, read.Next = slices.Concat(read.Entries, next.Entries), next.Next
			if next.Done || len(read.Entries) > q.limit() || !q.spans(&first, next.Next) {
				return read.Entries, nil
			}
		}
	}, func(entries []Entry) bool {
		shown = append(shown, entries...)
		return true
	})
	q.merge(page, shown)
	page.Agreement = agreement
	return err
}

// compare orders two cursors as the query's pages do.
func (q HistoryQuery) compare(a, b format.Cursor) int {
	if q.NewestFirst {
		return b.Compare(a)
	}
	return a.Compare(b)
}

// around returns the cursors on the two sides of a receipt, in the query's order.
func (q HistoryQuery) around(r *Receipt) (near, far format.Cursor) {
	if q.NewestFirst {
		return r.After(), r.Before()
	}
	return r.Before(), r.After()
}

// spans reports whether a page speaks of what follows a cursor. One that ends with the oldest height says that nothing does.
func (q HistoryQuery) spans(page *HistoryPage, at format.Cursor) bool {
	return q.compare(at, page.Next) < 0 || q.NewestFirst && page.Done
}

// merge adds the entries that a page spans, and ends it earlier if they are then too many.
func (q HistoryQuery) merge(page *HistoryPage, shown []Entry) {
	all := slices.Clone(page.Entries)
	for _, e := range shown {
		if near, _ := q.around(e.Receipt); q.spans(page, near) {
			all = append(all, e)
		}
	}
	slices.SortStableFunc(all, func(a, b Entry) int { return q.compare(a.Before(), b.Before()) })
	all = slices.CompactFunc(all, func(a, b Entry) bool { return a.Before() == b.Before() })
	if len(all) == len(page.Entries) {
		return
	}
	page.Entries = all[:min(len(all), q.limit())]
	last := page.Entries[len(page.Entries)-1]
	page.Oldest = min(page.Oldest, all[0].Height, last.Height)
	if _, far := q.around(last.Receipt); len(all) > q.limit() {
		page.Next, page.Done = far, false
	} else if q.compare(far, page.Next) > 0 {
		page.Next = far
	}
}
