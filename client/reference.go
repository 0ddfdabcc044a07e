package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	// UnpaidSince is set for a number that is forgotten and has no Entry, if over a third of the power says that no transaction
	// with it has applied at this height or a later one, and that none waits. None ever can, so a payment
	// that was first sent after that height needs a new number. See also [ReferenceFate.NeverPaid].
	UnpaidSince format.Height
}

// NeverPaid reports whether the number is forgotten without having paid anything, so that its payment needs a new one.
func (f *ReferenceFate) NeverPaid() bool { return f.UnpaidSince == 1 }

// Reference finds what has become of a reference. Sending it again is always safe, whatever this says.
func (c *Client) Reference(ctx context.Context, account format.Address, reference uint64, o ReadOptions) (_ *ReferenceFate, err error) {
	if o.Height = 0; c.Height() == 0 {
		if _, err := c.Roots(ctx, o); err != nil {
			return nil, err
		}
	}
	fate := &ReferenceFate{Height: c.newReading(o).least}
	type gist struct {
		use     format.Use
		settled bool
	}
	gistOf := func(a rowAnswer) gist {
		if reference == 0 {
			return gist{use: format.Unused}
		}
		return gist{a.of(account).Use(reference), a.settled}
	}
	subject := format.Subject{Account: account, Reference: reference}
	answer, agreement, err := agreeOnAccount(ctx, c, subject, o, gistOf)
	fate.Use, fate.Agreement = gistOf(answer).use, agreement
	var found search
	if o.MinHeight = max(o.MinHeight, answer.height); err == nil && fate.Use != format.Unused {
		found, err = c.findUse(ctx, subject, o, func(Entry) bool { return true })
		fate.Entry, fate.Oldest = found.entry, found.oldest
	}
	if err == nil && fate.Use != format.Unused && fate.Entry == nil {
		err = c.findRejection(ctx, account, reference, o, fate)
	}
	if fate.Entry != nil {
		fate.Use = format.Used
	} else if fate.Use == format.Forgotten && answer.settled && agreement == OfAThird {
		fate.UnpaidSince = found.absentSince
	}
	if err != nil {
		return nil, err
	}
	return fate, nil
}

// A search is what the endpoints have shown of a subject's history.
type search struct {
	entry *Entry // the newest that was wanted
	other *Entry // one that was not
	// oldest is the first height that any of them has searched from without a gap.
	oldest format.Height
	// absentSince is the first from which over a third of the power has, in vain. It is zero if too few have answered.
	absentSince format.Height
	// isWhole says that no height is left unsearched, on the word of that third, or of an endpoint that the caller has chosen to rely on.
	isWhole bool
}

// findUse looks for a wanted entry of a reference or a key at one endpoint after another. That one lacks it says nothing of the others.
func (c *Client) findUse(ctx context.Context, subject format.Subject, o ReadOptions, wanted func(Entry) bool) (found search, _ error) {
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var lastPages sync.Map // by endpoint, so that a search which runs out of time goes on where it was
	var unconfirmed atomic.Pointer[error]
	var other atomic.Pointer[Entry]
	defer func() { found.other = other.Load() }()
	var heard []reply[*HistoryPage]
	gaveUp := ErrGaveUp
	err := gather(asking, c, o, func(ctx context.Context, l *link) (*HistoryPage, error) {
		for {
			stored, _ := lastPages.LoadOrStore(l, new(HistoryPage))
			last := stored.(*HistoryPage)
			q := HistoryQuery{Subject: subject, Cursor: last.Next, NewestFirst: true, Limit: 1}
			page, err := c.askHistory(q, false, o)(ctx, l)
			if errors.Is(err, errUnconfirmed) {
				unconfirmed.Store(&err)
			}
			if err != nil {
				return nil, err
			}
			page.Oldest = max(page.Oldest, last.Oldest, 1) // It may have filled a gap that the search has passed.
			if len(page.Entries) > 0 && !wanted(page.Entries[0]) {
				other.CompareAndSwap(nil, &page.Entries[0])
				page.Entries = nil
			}
			if page.Done || len(page.Entries) > 0 {
				return page, nil
			}
			lastPages.Store(l, page)
		}
	}, func(r reply[*HistoryPage]) bool {
		if r.err != nil {
			gaveUp = fmt.Errorf("%w: %s", ErrGaveUp, r.err.Error()) // One node's refusal is a hint, and no verdict.
			return false
		}
		if len(heard) == 0 && !c.isOwedAThird() {
			time.AfterFunc(searchPatience, giveUp)
		}
		if heard = append(heard, r); len(r.result.Entries) > 0 {
			found.entry = &r.result.Entries[0]
		}
		return found.entry != nil || c.absentSince(heard) == 1
	})
	if len(heard) > 0 {
		found.absentSince = c.absentSince(heard)
		found.oldest = heard[0].result.Oldest
		found.isWhole = found.absentSince == 1 || slices.ContainsFunc(heard, func(r reply[*HistoryPage]) bool {
			var witness testimony
			witness.add(c.router, r.endpoint)
			return r.result.Oldest == 1 && (witness.power == 0 || !c.isOwedAThird())
		})
	}
	if why := unconfirmed.Load(); why != nil && found.entry == nil {
		return found, fmt.Errorf("%w: %w", ErrGaveUp, *why)
	}
	if found.entry != nil || len(heard) > 0 && ctx.Err() == nil {
		return found, nil
	}
	return found, cmp.Or(err, gaveUp)
}

// absentSince sorts the last pages of some searches by their oldest height, and returns the first that over a third of the power has, or zero.
func (c *Client) absentSince(heard []reply[*HistoryPage]) format.Height {
	slices.SortFunc(heard, func(a, b reply[*HistoryPage]) int { return cmp.Compare(a.result.Oldest, b.result.Oldest) })
	var witnesses testimony
	for _, r := range heard {
		if witnesses.add(c.router, r.endpoint); witnesses.convincing(c.router) {
			return r.result.Oldest
		}
	}
	return 0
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
				fate.Entry = &e
				return nil
			}
		}
		done, q.Cursor = page.Done, page.Next
	}
	return nil
}
