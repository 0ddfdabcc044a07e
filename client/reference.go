package client

import (
	"cmp"
	"context"

	"tidewater.example/megablock/format"
)

// searchedPages is how much of an account's history is searched for a rejection that its reference's leaves out.
const searchedPages = 10

// A ReferenceFate is what has become of an account's reference.
type ReferenceFate struct {
	// Entry is the one transaction that used the number. If it is nil, Use has no proof, but only that Agreement, as of Height or later.
	// A number that is used or forgotten then belongs to a transaction that still waits, or one below Oldest, or to none.
	Entry          *Entry
	Use            format.Use
	Agreement      Agreement
	Oldest, Height format.Height
	// UnpaidSince is set for a number that is forgotten and has no Entry, if over a third of the power, or a named archive, says that no transaction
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
	answer, ground, err := agreeOnAccount(ctx, c, subject, o, gistOf)
	if IsOutOfScope(err) { // A member is shown its own trades under another's reference, and nothing more.
		found, searchErr := c.findUse(ctx, sought{Subject: subject, wanted: anyEntry}, o)
		if fate.Entry, fate.Use = found.entry, format.Used; fate.Entry == nil {
			return nil, cmp.Or(searchErr, err)
		}
		return fate, nil
	}
	fate.Use, fate.Agreement = gistOf(answer).use, ground.agreement()
	var found search
	if o.MinHeight = max(o.MinHeight, answer.height); err == nil && fate.Use != format.Unused {
		found, err = c.findUse(ctx, sought{Subject: subject, wanted: anyEntry}, o)
		fate.Entry, fate.Oldest = found.entry, c.confirmedSince(found.depths, allEndpoints)
	}
	if err == nil && fate.Use != format.Unused && fate.Entry == nil {
		err = c.findRejection(ctx, account, reference, o, fate)
	}
	if fate.Entry != nil {
		fate.Use = format.Used
	} else if fate.Use == format.Forgotten && answer.settled && ground >= namedArchive {
		fate.UnpaidSince = c.confirmedSince(found.depths, namedArchive)
	}
	if err != nil {
		return nil, err
	}
	return fate, nil
}

func anyEntry(Entry) bool { return true }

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
