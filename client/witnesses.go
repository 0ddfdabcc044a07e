package client

// Each entry of a history has a proof, and what a page leaves out has none. So other nodes are asked for the same stretch.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A showing is what a witness has of a page's stretch: all its entries from some height on.
type showing struct {
	entries []Entry
	since   format.Height
	next    format.Cursor // where it goes on, if it runs out of time
}

// complete adds to an endpoint's page the entries that witnesses show in its stretch. It fails unless they confirm all of that.
// Only a page that asks for the oldest height is shortened instead, to the heights that enough of them keep.
func (c *Client) complete(ctx context.Context, q HistoryQuery, page *HistoryPage, source int, o ReadOptions) (err error) {
	if q.NewestFirst && q.Cursor == (format.Cursor{}) {
		q.Cursor.Height = page.Height + 1
	}
	first, heard := *page, depths{{source, q.depthOf(page)}}
	var shown []Entry
	review := func() hearing { return c.hearingFrom(heard, q.mustConfirm(page)) }
	if review().persistence() != askNoMore {
		err = consult(ctx, c, ReadOptions{Route: Route{Retry: o.Route.Retry}}, usualPatience, c.askWitness(q, &first, source, o), func(r reply[showing]) persistence {
			if r.err != nil {
				r.result.since = bottomless
			}
			if r.endpoint != source {
				heard, shown, *page = append(heard, depth{r.endpoint, r.result.since}), append(shown, r.result.entries...), first
				q.merge(page, shown)
			}
			return review().persistence()
		})
	}
	h := review()
	if h.basis() != overAThird && (!h.mayDoWithFewer() || ctx.Err() != nil) {
		return fmt.Errorf("too few validators confirm the answer: %w", cmp.Or(err, ended(ctx), ErrGaveUp))
	}
	since := c.confirmedSince(heard, allEndpoints)
	if h.basis() == unconfirmed && !q.shorten(page, since) {
		return &Error{
			Code: apiv1.ErrorCode_ERROR_CODE_PRUNED, Height: page.Height, Oldest: since, Unheard: len(c.links()) - len(heard),
			Message: fmt.Sprintf("too few validators keep height %d to confirm the history, so ask only a node that you trust", q.Cursor.Height),
		}
	}
	page.Oldest, page.Agreement = max(page.Oldest, since), c.hearingFrom(heard, max(q.mustConfirm(page), since)).basis().agreement()
	return nil
}

// askWitness reads an endpoint's entries in the stretch of the source's page. One that has pruned the start is asked for the rest.
func (c *Client) askWitness(q HistoryQuery, page *HistoryPage, source int, o ReadOptions) call[showing] {
	var progress sync.Map // by endpoint
	return func(ctx context.Context, l *link) (showing, error) {
		kept, _ := progress.LoadOrStore(l, showing{next: q.Cursor, since: 1})
		read, rest := kept.(showing), q
		for ; l.index != source; progress.Store(l, read) {
			rest.Cursor = read.next
			next, err := c.askHistory(rest, false, o)(ctx, l)
			if refusal, ok := errors.AsType[*Error](callError(err)); ok && refusal.Code == apiv1.ErrorCode_ERROR_CODE_PRUNED && refusal.Oldest > read.next.Height {
				if read.since, read.next = refusal.Oldest, (format.Cursor{Height: refusal.Oldest}); q.NewestFirst || !q.spans(page, read.next) {
					break
				}
				continue
			} else if err != nil {
				return showing{}, err
			}
			read.entries, read.next, read.since = slices.Concat(read.entries, next.Entries), next.Next, max(read.since, rest.depthOf(next))
			if next.Done || len(read.entries) > q.limit() || !q.spans(page, next.Next) {
				break
			}
		}
		return read, nil
	}
}

// depthOf returns the height at which a page has met the oldest that its node keeps, or else 1.
func (q HistoryQuery) depthOf(page *HistoryPage) format.Height {
	switch {
	case q.NewestFirst && page.Done:
		return page.Next.Height
	case !q.NewestFirst && q.Cursor == (format.Cursor{}):
		return max(page.Oldest, 1)
	}
	return 1
}

// mustConfirm returns the height from which on a page needs its witnesses. Where it meets the oldest height, they need only keep that of its other end.
func (q HistoryQuery) mustConfirm(page *HistoryPage) format.Height {
	if q.NewestFirst && !page.Done || q.Cursor == (format.Cursor{}) {
		return page.Next.Height
	}
	return q.Cursor.Height
}

// shorten makes some height the oldest of a page that has gone below it. It reports whether the query allows that.
func (q HistoryQuery) shorten(page *HistoryPage, oldest format.Height) bool {
	if oldest == 0 || oldest > page.Height+1 || q.Cursor != (format.Cursor{}) && oldest > q.Cursor.Height {
		return false
	}
	page.Entries = slices.DeleteFunc(page.Entries, func(e Entry) bool { return e.Height < oldest })
	page.Next, page.Done = format.Cursor{Height: oldest}, q.NewestFirst || oldest > page.Height
	return true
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
