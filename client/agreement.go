package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"tidewater.example/megablock/format"
)

// An Agreement is how many stand behind what has no proof.
type Agreement int

// The agreements, from the weakest.
const (
	// OfEndpoints is all that answered, where the endpoints hold too little power to be sure of more.
	OfEndpoints Agreement = iota
	// OfAThird is over a third of the power, and so at least one honest validator.
	OfAThird
)

// agree asks endpoints until over a third of the power gives one answer. If the endpoints hold so little that a
// faulty third could prevent that, it settles for those that answer within 3 seconds of the first, unless they differ.
func agree[T comparable](ctx context.Context, c *Client, o ReadOptions, do call[T]) (answer T, _ Agreement, _ error) {
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	owed, heard := c.isOwedAThird(), map[T]*testimony{}
	err := gather(asking, c, o, do, func(r reply[T]) bool {
		if r.err != nil {
			return false
		}
		if len(heard) == 0 && !owed {
			time.AfterFunc(defaultAfter, giveUp)
		}
		if answer = r.result; heard[answer] == nil {
			heard[answer] = new(testimony)
		}
		heard[answer].add(c.router, r.endpoint)
		return heard[answer].convincing(c.router)
	})
	switch {
	case len(heard) > 0 && heard[answer].convincing(c.router):
		return answer, OfAThird, nil
	case len(heard) == 1 && !owed && ctx.Err() == nil:
		return answer, OfEndpoints, nil
	}
	return answer, 0, fmt.Errorf("too few validators give the same answer: %w", cmp.Or(err, ErrGaveUp))
}

// isOwedAThird reports whether over a third of the power is sure to answer, since less than a third is faulty.
func (c *Client) isOwedAThird() bool {
	var all testimony
	for endpoint := range c.links() {
		all.add(c.router, endpoint)
	}
	return all.power > c.router.total()*2/3
}

// agreeOnRow is [agree] for something that follows from an account's row. Honest nodes may differ in the rest, such as its quota.
func agreeOnRow[T comparable](ctx context.Context, c *Client, account format.Address, o ReadOptions, of func(format.Row) T) (T, Agreement, error) {
	o.Height = 0
	row := c.askRow(account, o)
	return agree(ctx, c, o, func(ctx context.Context, l *link) (T, error) {
		a, err := row(ctx, l)
		return of(*cmp.Or(a.row, &format.Row{Lock: account})), err
	})
}

// Lock returns what acts for an account: a key, or the hash of a policy. It ignores [ReadOptions.Height].
func (c *Client) Lock(ctx context.Context, account format.Address, o ReadOptions) (format.Address, Agreement, error) {
	return agreeOnRow(ctx, c, account, o, func(row format.Row) format.Address { return row.Lock })
}
