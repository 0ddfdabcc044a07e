package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/format"
)

const (
	// searchPatience is how long after the first answer a search waits for endpoints that may never give one.
	searchPatience = 3 * defaultAfter
	// searchedPages is how much of an account's history is searched for a rejection that its reference's leaves out.
	searchedPages = 10
)

// A ReferenceFate is what has become of an account's reference.
type ReferenceFate struct {
	// Entry is the one transaction that used the number. If it is nil, Use has no proof, but only that Agreement, as of Height or later.
	// A number that is used or forgotten then belongs to a transaction that still waits, or one below Oldest, or to none.
	Entry          *Entry
	Use            format.Use
	Agreement      Agreement
	Oldest, Height format.Height
}

// Reference finds what has become of a reference. Sending it again is always safe, whatever this says.
func (c *Client) Reference(ctx context.Context, account format.Address, reference uint64, o ReadOptions) (_ *ReferenceFate, err error) {
	if o.Height = 0; c.Height() == 0 {
		if _, err := c.Roots(ctx, o); err != nil {
			return nil, err
		}
	}
	fate := &ReferenceFate{Height: c.newReading(o).least}
	use := func(row format.Row) format.Use {
		if reference == 0 {
			return format.Unused
		}
		return row.Use(reference)
	}
	answer, agreement, err := agreeOnRow(ctx, c, account, o, use)
	fate.Use, fate.Agreement = use(answer.of(account)), agreement
	if err == nil && fate.Use != format.Unused {
		err = c.findUse(ctx, format.Subject{Account: account, Reference: reference}, o, fate)
	}
	if err == nil && fate.Use != format.Unused && fate.Entry == nil {
		err = c.findRejection(ctx, account, reference, o, fate)
	}
	if err != nil {
		return nil, err
	}
	return fate, nil
}

// findUse looks for the entry of a reference at one endpoint after another. That one lacks it says nothing of the others.
func (c *Client) findUse(ctx context.Context, subject format.Subject, o ReadOptions, fate *ReferenceFate) error {
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var cursors sync.Map // by endpoint, so that a search which runs out of time goes on where it was
	var unconfirmed atomic.Pointer[error]
	heard := false
	err := gather(asking, c, o, func(ctx context.Context, l *link) (*HistoryPage, error) {
		for {
			cursor, _ := cursors.LoadOrStore(l, format.Cursor{})
			q := HistoryQuery{Subject: subject, Cursor: cursor.(format.Cursor), NewestFirst: true, Limit: 1}
			page, err := c.askHistory(q, false, o)(ctx, l)
			if errors.Is(err, errUnconfirmed) {
				unconfirmed.Store(&err)
			}
			if err != nil || page.Done || len(page.Entries) > 0 {
				return page, err
			}
			cursors.Store(l, page.Next)
		}
	}, func(r reply[*HistoryPage]) bool {
		if r.err != nil {
			return false
		}
		if !heard && !c.isOwedAThird() {
			time.AfterFunc(searchPatience, giveUp)
		}
		if !heard || r.result.Oldest < fate.Oldest {
			heard, fate.Oldest = true, r.result.Oldest
		}
		if len(r.result.Entries) > 0 {
			fate.Entry, fate.Use = &r.result.Entries[0], format.Used
		}
		return fate.Entry != nil
	})
	if why := unconfirmed.Load(); why != nil && fate.Entry == nil {
		return fmt.Errorf("%w: %w", ErrGaveUp, *why)
	}
	if fate.Entry != nil || heard && ctx.Err() == nil {
		return nil
	}
	return cmp.Or(err, ErrGaveUp)
}

// findRejection looks for a transaction that used a reference, and was then rejected with a code that ordering gives too.
// The reference's own history leaves those out.
func (c *Client) findRejection(ctx context.Context, account format.Address, reference uint64, o ReadOptions, fate *ReferenceFate) error {
	q := HistoryQuery{Subject: format.Subject{Account: account}, NewestFirst: true, Limit: MaxHistoryEntries}
	for pages, done := 0, false; pages < searchedPages && !done; pages++ {
		page, err := c.History(ctx, q, o)
		if err != nil {
			return err
		}
		for _, e := range page.Entries {
			if holder, n := e.Tx.Reference(); holder != account || n != reference {
				continue
			}
			ran := e.Decides(e.Tx)
			if !ran && e.Tx.IsBundle() && !e.Tx.IsNode() {
				details, err := c.Inspect(ctx, e.Receipt, false, o)
				ran = err == nil && details.Ordered > 0
			}
			if ran && c.checkDated(ctx, format.Subject{Account: account, Reference: reference}, []Entry{e}) == nil {
				fate.Entry, fate.Use = &e, format.Used
				return nil
			}
		}
		done, q.Cursor = page.Done, page.Next
	}
	return nil
}
