package client

// That one node lacks the use of a key or a reference says nothing of the others, so it is sought at one after another.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tidewater.example/megablock/format"
)

// searchPatience is how long a search waits for more answers, if the endpoints hold too little power to be sure of a third.
const searchPatience = 3 * defaultAfter

// A sought entry is one in the history of a key or a reference.
type sought struct {
	format.Subject
	wanted func(Entry) bool
	// hurried is for a payment that is safe to send whatever the search finds, if it has its stored deadline.
	// The search then ends once no endpoint has got further for one try's time, and hardly waits for the last third of the power.
	hurried bool
}

// A search is what the endpoints have shown of a subject's history.
type search struct {
	entry *Entry // one that was wanted
	other *Entry // the newest that was not
	// depths has the first height from which each endpoint has searched in vain, without a gap.
	depths depths
}

// A trail is what the calls of one search share.
type trail struct {
	lastPages  sync.Map // by endpoint, so that a search which runs out of time goes on where it was
	progressed func()

	mu          sync.Mutex
	other       *Entry
	unconfirmed error
}

// findUse looks for a wanted entry. Without one it fails unless enough have answered for their word to count.
func (c *Client) findUse(ctx context.Context, s sought, o ReadOptions) (found search, _ error) {
	began, t, gaveUp := time.Now(), &trail{progressed: func() {}}, ErrGaveUp
	var barred error
	refusals, patience := objections{router: c.router}, searchPatience
	if c.isOwedAThird() {
		patience = defaultAfter
	}
	if s.hurried {
		var giveUp context.CancelCauseFunc
		ctx, giveUp = context.WithCancelCause(ctx)
		defer giveUp(nil)
		timeout := o.Route.Retry.or(c.retry).timeout()
		stall := time.AfterFunc(timeout, func() { giveUp(ErrSilent) })
		defer stall.Stop()
		t.progressed = func() { stall.Reset(timeout) }
		patience = slack
	}
	err := consult(ctx, c, o, func() time.Duration { return patience + time.Since(began) }, c.searchEndpoint(s, t, o), func(r reply[*HistoryPage]) persistence {
		switch {
		case r.err != nil:
			gaveUp = fmt.Errorf("%w: %s", ErrGaveUp, r.err.Error()) // One node's refusal is a hint, and no verdict.
			if refusal, _ := errors.AsType[*Error](r.err); IsOutOfScope(r.err) && refusals.add(r.endpoint, refusal) {
				if barred = refusal; s.hurried {
					return askNoMore
				}
			}
			return askOn
		case len(r.result.Entries) > 0:
			found.entry = &r.result.Entries[0]
			return askNoMore
		}
		found.depths = append(found.depths, depth{r.endpoint, r.result.Oldest})
		return c.hearingFrom(found.depths, 1).persistence()
	})
	c.levelArchives(found.depths)
	t.mu.Lock()
	defer t.mu.Unlock()
	switch found.other = t.other; {
	case found.entry != nil:
		return found, nil
	case t.unconfirmed != nil:
		return found, fmt.Errorf("%w: %w", ErrGaveUp, t.unconfirmed)
	case c.confirmedSince(found.depths, allEndpoints) != 0:
		return found, nil
	}
	return found, cmp.Or(barred, err, gaveUp)
}

// levelArchives lets no named archive reach further back than any other. They may be validators under other URLs, of which one lies.
func (c *Client) levelArchives(ds depths) {
	var shallowest format.Height
	for _, d := range ds {
		if c.isArchive(d.endpoint) {
			shallowest = max(shallowest, d.since)
		}
	}
	for i, d := range ds {
		if c.isArchive(d.endpoint) {
			ds[i].since = shallowest
		}
	}
}

// searchEndpoint returns the page that has a wanted entry, or else the last.
func (c *Client) searchEndpoint(s sought, t *trail, o ReadOptions) call[*HistoryPage] {
	return func(ctx context.Context, l *link) (*HistoryPage, error) {
		for {
			stored, _ := t.lastPages.LoadOrStore(l, new(HistoryPage))
			last := stored.(*HistoryPage)
			page, err := c.askHistory(HistoryQuery{Subject: s.Subject, Cursor: last.Next, NewestFirst: true, Limit: 1}, false, o)(ctx, l)
			if err != nil {
				return nil, t.fail(err)
			}
			page.Oldest = max(page.Oldest, last.Oldest, 1) // It may have filled a gap that the search has passed.
			if len(page.Entries) > 0 && !s.wanted(page.Entries[0]) {
				t.pass(&page.Entries[0])
				page.Entries = nil
			}
			if page.Done || len(page.Entries) > 0 {
				return page, nil
			}
			t.lastPages.Store(l, page)
			t.progressed()
		}
	}
}

// pass notes an entry that is not wanted. A liar may show an old one first.
func (t *trail) pass(e *Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.other == nil || e.Before().Compare(t.other.Before()) > 0 {
		t.other = e
	}
}

// fail notes the error of a call if it bears on the whole search, and returns it.
func (t *trail) fail(err error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if errors.Is(err, errUnconfirmed) {
		t.unconfirmed = err
	}
	return err
}
