package main

import (
	"errors"
	"fmt"
	"iter"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// followHistory goes on beyond --timeout. The accounts are none if the query is for an application.
func (c *cli) followHistory(s *session, q client.HistoryQuery, accounts []format.Address) error {
	if q.NewestFirst {
		q.Cursor.Height = s.Height() + 1
	}
	c.note("following from %s", q.Cursor)
	entries := s.Subscribe(s.lasting, q.Subject, q.Cursor, client.ReadOptions{})
	if accounts != nil {
		entries = s.watchFrom(q.Cursor, accounts)
	}
	for e, err := range entries {
		if s.lasting.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("%w\nGo on with --after %s", err, q.Cursor)
		}
		entry := s.viewEntry(s.lasting, e)
		c.keepFloor(s)
		if err := c.show(entry); err != nil {
			return err
		}
		q.Cursor = e.After()
	}
	return nil
}

// oldestKept returns the first height from which enough nodes confirm a history. It rises
// only by refusals, for which all nodes are heard. A page's oldest height may be that of one node.
func (s *session) oldestKept(account format.Address) (format.Height, error) {
	for q := (client.HistoryQuery{Subject: format.Subject{Account: account}, Cursor: format.Cursor{Height: 1}, Limit: 1}); ; {
		_, err := s.History(s.lasting, q, client.ReadOptions{})
		refusal, ok := errors.AsType[*client.Error](err)
		if !ok || refusal.Code != apiv1.ErrorCode_ERROR_CODE_PRUNED || refusal.Oldest <= q.Cursor.Height {
			return q.Cursor.Height, err
		}
		q.Cursor.Height = refusal.Oldest
	}
}

// watchFrom yields what touches some accounts from a cursor on. One account's past comes in pages, since a watch reads every height.
func (s *session) watchFrom(cursor format.Cursor, accounts []format.Address) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		if len(accounts) > 1 && cursor.Height == 0 {
			var err error
			if cursor.Height, err = s.oldestKept(accounts[0]); err != nil {
				yield(client.Entry{}, err)
				return
			}
		}
		for done := len(accounts) > 1; !done && cursor.Height <= s.Height(); {
			q := client.HistoryQuery{Subject: format.Subject{Account: accounts[0]}, Cursor: cursor, Limit: client.MaxHistoryEntries}
			page, err := s.History(s.lasting, q, client.ReadOptions{})
			if err != nil {
				yield(client.Entry{}, err)
				return
			}
			for _, e := range page.Entries {
				if !yield(e, nil) {
					return
				}
			}
			cursor, done = page.Next, page.Done
		}
		for activity, err := range s.Watch(s.lasting, accounts, max(cursor.Height, 1), client.ReadOptions{}) {
			if err != nil {
				yield(client.Entry{}, err)
				return
			}
			for _, e := range activity.Entries {
				if e.Before().Compare(cursor) >= 0 && !yield(e.Entry, nil) {
					return
				}
			}
		}
	}
}
