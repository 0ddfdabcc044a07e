package client

import (
	"cmp"
	"context"
	"iter"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// MaxHistoryEntries bounds [HistoryQuery.Limit].
const MaxHistoryEntries = 200

const (
	defaultHistoryEntries = 20
	// keptEmptyPages is how many readers can be between an empty page and the next at once.
	keptEmptyPages = 1024
)

// A HistoryQuery asks for a page of the history of an account, an application, a reference or an idempotency key.
// [format.Tx.Subjects] says which transactions that has.
type HistoryQuery struct {
	format.Subject
	// Cursor is where the page begins, usually the Next of the page before. Zero is the oldest
	// height that enough nodes keep, or with NewestFirst the newest.
	Cursor      format.Cursor
	NewestFirst bool
	Limit       int // 20 by default
	// Wait lets the node hold an empty page for up to two seconds, until there is an entry. Unlike
	// [Client.Subscribe], a reader that pages so learns when it has all of a height.
	Wait bool
}

func (q HistoryQuery) limit() int { return cmp.Or(max(q.Limit, 0), defaultHistoryEntries) }

// An Entry is a transaction in a history, with its verified receipt.
// Its signatures are checked again only if the validators that certified it have since lost their power.
type Entry struct {
	*Receipt
	Tx *format.Tx
}

// A HistoryPage is a history from a query's cursor to Next. Each entry is verified, belongs there and is in
// order. That none is left out has no proof, but only an Agreement. Without that there is no page, but an error.
type HistoryPage struct {
	Entries []Entry
	Next    format.Cursor
	// Done means that Next is the end of what enough nodes have, which is the heights from Oldest to Height.
	// A page that is not done may yet be short, or empty.
	Done           bool
	Oldest, Height format.Height
	Agreement      Agreement
}

// History returns a page of a history. Any node can go on from any other's. It ignores [ReadOptions.Height].
func (c *Client) History(ctx context.Context, q HistoryQuery, o ReadOptions) (*HistoryPage, error) {
	return c.history(ctx, q, q.Wait, o)
}

func (c *Client) history(ctx context.Context, q HistoryQuery, wait bool, o ReadOptions) (*HistoryPage, error) {
	o.Height, o.large = 0, wait // A call that waits must not be hedged.
	if err := c.orient(ctx, o); err != nil {
		return nil, err
	}
	// The page after an empty one comes from elsewhere, or one node could keep its reader paging for ever.
	if source, ok := c.emptyPages.Get(q.Cursor); ok {
		o.Route.Entry = c.router.allBut(source)
	}
	first := c.askHistory(q, wait, o)
	r, err := ask(ctx, c, o, func(ctx context.Context, l *link) (reply[*HistoryPage], error) {
		page, err := first(ctx, l)
		return reply[*HistoryPage]{endpoint: l.index, result: page}, err
	})
	if err == nil {
		err = c.complete(ctx, q, r.result, r.endpoint, o)
	}
	if err != nil {
		return nil, err
	}
	if len(r.result.Entries) == 0 && !r.result.Done {
		c.emptyPages.Add(r.result.Next, r.endpoint)
	}
	return r.result, nil
}

func (c *Client) askHistory(q HistoryQuery, wait bool, o ReadOptions) call[*HistoryPage] {
	r := c.newReading(o)
	request := &apiv1.GetHistoryRequest{
		Application: q.Application, Reference: q.Reference, IdempotencyKey: []byte(q.Key), Cursor: q.Cursor.String(), NewestFirst: q.NewestFirst,
		Limit: uint32(max(q.Limit, 0)), Wait: wait, MinHeight: uint64(r.least), Proof: r.proof(),
	}
	if q.Application == "" || q.Account != (format.Address{}) {
		request.Account = q.Account.String()
	}
	return func(ctx context.Context, l *link) (*HistoryPage, error) {
		response, err := l.service.GetHistory(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		page, err := r.historyPage(q, response.Msg)
		if err != nil {
			return nil, err
		}
		if err := c.confirmUnproven(ctx, l, r, page.Height); err != nil {
			return nil, err
		}
		return page, c.checkDated(ctx, q.Subject, page.Entries)
	}
}

func (r reading) historyPage(q HistoryQuery, reply *apiv1.GetHistoryResponse) (*HistoryPage, error) {
	page := &HistoryPage{Done: reply.GetDone(), Oldest: format.Height(reply.GetOldestHeight()), Height: format.Height(reply.GetHeight())}
	if page.Next.UnmarshalText([]byte(reply.GetNext())) != nil || page.Next.Height == 0 || len(reply.GetEntries()) > q.limit() {
		return nil, unverifiable("a page of a history without a cursor, or with too many entries")
	}
	evidence := map[uint64][]*apiv1.Certificate{}
	for _, c := range reply.GetCertificates() {
		evidence[c.GetHeight()] = []*apiv1.Certificate{c}
	}
	end, at := format.Cursor{Height: page.Height + 1}, q.Cursor
	if q.NewestFirst && at == (format.Cursor{}) {
		at = end
	}
	for _, told := range reply.GetEntries() {
		tx, err := format.ParseTx(told.GetTransaction())
		if err != nil {
			return nil, unverifiable("an entry of a history: %w", err)
		}
		receipt, err := r.receipt(tx.ID, told.GetReceipt(), evidence[told.GetReceipt().GetHeight()])
		if err != nil {
			return nil, err
		}
		near, far := q.around(receipt)
		if q.compare(near, at) < 0 || !tx.Concerns(q.Subject, receipt.Receipt) {
			return nil, unverifiable("transaction %s is out of order, or not in that history", tx.ID)
		}
		page.Entries, at = append(page.Entries, Entry{receipt, tx}), far
	}
	if q.compare(page.Next, at) < 0 || page.Next.Compare(end) > 0 || page.Next == q.Cursor && !page.Done {
		return nil, unverifiable("a page of a history ends at %s", page.Next)
	}
	if page.Done && !q.NewestFirst && page.Next != end || !page.Done && len(page.Entries) == 0 && page.Next != (format.Cursor{Height: page.Next.Height}) {
		return nil, unverifiable("a page of a history ends early, at %s", page.Next)
	}
	return page, nil
}

// Subscribe yields a history from a cursor on, oldest first, and then each entry as it is settled. It moves between
// endpoints as they fail, and repeats nothing. For what shows that it leaves nothing out, see [HistoryPage].
// To resume later, keep the last entry's After. To begin now, give the height after that of [Client.Sync].
// It ends with an error when ctx does, or when the tries run out.
//
// Subscriptions to many accounts share one [Client.Watch] once they have caught up, unless they name a [Route.Entry].
func (c *Client) Subscribe(ctx context.Context, subject format.Subject, from format.Cursor, o ReadOptions) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		mayShare, shares := subject == format.Subject{Account: subject.Account} && len(o.Route.Entry) == 0, false
		for q := (HistoryQuery{Subject: subject, Cursor: from, Limit: MaxHistoryEntries}); ; {
			page, err := c.nextPage(ctx, q, shares, o)
			if hasCode(err, apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED) && ctx.Err() == nil {
				continue // the chain stands still, which is no reason to stop following it
			}
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, e := range page.Entries {
				if !yield(e, nil) {
					return
				}
			}
			if q.Cursor = page.Next; page.Done && mayShare && !shares {
				shares = true
				defer c.switchboard.want(c, subject.Account)()
			}
		}
	}
}

// nextPage returns a subscription's next page, from the watch that it shares if that has it.
func (c *Client) nextPage(ctx context.Context, q HistoryQuery, shares bool, o ReadOptions) (*HistoryPage, error) {
	if shares {
		if s := c.switchboard.read(ctx, q.Account, q.Cursor.Height); s != nil {
			entries := s.entries[q.Account]
			for len(entries) > 0 && entries[0].Before().Compare(q.Cursor) < 0 {
				entries = entries[1:]
			}
			return &HistoryPage{Entries: entries, Next: format.Cursor{Height: s.last + 1}}, nil
		}
	}
	return c.history(ctx, q, true, o)
}
