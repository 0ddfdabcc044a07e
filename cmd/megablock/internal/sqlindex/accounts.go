package sqlindex

// A member that is no auditor may not read megablocks. So an index can have only the histories of some accounts.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// layoutOfAccounts is the [layout] of such an index, which an earlier release must not take for a whole one.
const layoutOfAccounts = 3

// idleEvery is how often such an index notes a height at which its accounts did nothing.
const idleEvery = time.Second

var accountsTable = table{"indexed_accounts", 1, []column{{"account", hex}}}

// Accounts returns those whose histories the index has, in order, or nil if it has everything.
func (d *Database) Accounts(ctx context.Context) (accounts []format.Address, _ error) {
	ctx, cancel := context.WithTimeout(ctx, databasePatience)
	defer cancel()
	var found int
	if err := d.db.QueryRowContext(ctx, "SELECT layout FROM progress").Scan(&found); err != nil || found != layoutOfAccounts {
		return nil, err
	}
	rows, err := d.db.QueryContext(ctx, "SELECT account FROM indexed_accounts ORDER BY account")
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var text []byte
		var account format.Address
		if err := rows.Scan(&text); err != nil {
			return nil, err
		} else if err := account.UnmarshalText(text); err != nil {
			return nil, fatal{err}
		}
		accounts = append(accounts, account)
	}
	return accounts, rows.Err()
}

// checkCovers fails unless the index has all of an account's history.
func (d *Database) checkCovers(ctx context.Context, account format.Address) error {
	accounts, err := d.Accounts(ctx)
	if err == nil && accounts != nil && !slices.Contains(accounts, account) {
		return fmt.Errorf("this index has only the accounts that --account named when it began, and not %s", account.Checksummed())
	}
	return err
}

// A trail is how far an index of accounts has come.
type trail struct {
	first format.Height
	// below is the certificate of its last row in the table of megablocks, or nil before the first.
	below *client.Certificate
	noted time.Time
}

func (t *trail) next() format.Height {
	if t.below == nil {
		return t.first
	}
	return t.below.Manifest.Height + 1
}

// watch is [indexer.read] for such an index. Its table of megablocks has the first height, the last, and those with transactions.
func (x *indexer) watch(ctx context.Context, t *trail, accounts []format.Address, ready chan<- *batch) error {
	for {
		if again, err := x.watchUntilAPause(ctx, t, accounts, ready); err != nil || !again {
			return err
		}
	}
}

// watchUntilAPause reports whether the heights after the last row must be read again. A watch outlasts a recovery that voids heights,
// and idle heights show no link between them. So after any pause in which one would fit, only what the chain still has counts.
func (x *indexer) watchUntilAPause(ctx context.Context, t *trail, accounts []format.Address, ready chan<- *batch) (again bool, _ error) {
	var heard time.Time // of the last height. The first counts as one after a pause.
	passed := false     // It has seen idle heights above its last row.
	for a, err := range x.chain.Watch(ctx, accounts, t.next(), client.ReadOptions{}) {
		if err == nil && t.below == nil && a.Height > t.first {
			err = x.note(ctx, t, &client.Activity{Height: t.first}, ready)
		}
		if err == nil && time.Since(heard) >= idleEvery {
			if passed {
				return true, nil
			} else if t.below != nil {
				_, err = stillHas(ctx, x.chain, t.below.Manifest.Height, t.below.Manifest.Root.String(), t.below.Manifest.Time)
			}
		}
		if heard = time.Now(); err != nil {
			return false, err
		}
		last := x.until != 0 && a.Height >= x.until
		if passed = len(a.Entries) == 0 && !last && t.below != nil && time.Since(t.noted) < idleEvery; !passed {
			if err := x.note(ctx, t, a, ready); err != nil || last {
				return false, err
			}
		}
	}
	return false, nil
}

// note hands on the rows of a height, and stands for the idle ones below it.
func (x *indexer) note(ctx context.Context, t *trail, a *client.Activity, ready chan<- *batch) (err error) {
	var c *client.Certificate
	if len(a.Entries) > 0 {
		c = a.Entries[0].Certificate
	} else if c, err = x.chain.Roots(ctx, client.ReadOptions{Height: a.Height}); err != nil {
		return err
	}
	b, err := x.rowsOfActivity(ctx, a, c)
	if err != nil {
		return err
	}
	b.first = t.next()
	t.below, t.noted = c, time.Now()
	select {
	case ready <- b:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (x *indexer) rowsOfActivity(ctx context.Context, a *client.Activity, c *client.Certificate) (_ *batch, err error) {
	tookEffect := map[format.Height]time.Time{} // by the height that ordered
	for _, e := range a.Entries {
		if _, ok := tookEffect[e.Ordered]; !ok {
			if tookEffect[e.Ordered], err = x.chain.TimeOf(ctx, e.Receipt, client.ReadOptions{}); err != nil {
				return nil, err
			}
		}
	}
	return x.schemas.rowsBy(ctx, a.Height, func(schemaOf schemas) (*batch, error) {
		b := newBatch(a.Height, c)
		for position, e := range a.Entries {
			settled := &client.Settled{Result: format.Result{ID: e.ID, Outcome: e.Outcome, Outputs: e.Outputs}}
			if !e.MayBeTurnedAway() && e.Tx.Legs[0].App != format.NodeApp {
				settled.Tx, settled.Time = e.Tx, tookEffect[e.Ordered].UnixMilli()
			}
			if err := b.addTransaction(place{int64(a.Height), int64(position)}, settled, nil, schemaOf); err != nil {
				return nil, fmt.Errorf("transaction %s of height %d: %w", e.ID, a.Height, err)
			}
		}
		return b, nil
	})
}
