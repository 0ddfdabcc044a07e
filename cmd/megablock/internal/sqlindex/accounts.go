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

// watch is [indexer.read] for such an index. Its table of megablocks has the first height, the last, and those with transactions.
func (x *indexer) watch(ctx context.Context, p Progress, accounts []format.Address, ready chan<- *batch) error {
	next, noted := p.Last+1, time.Now()
	note := func(a *client.Activity) error {
		b, err := x.rowsOfActivity(ctx, a)
		if err != nil {
			return err
		}
		b.first, next, noted = next, a.Height+1, time.Now()
		select {
		case ready <- b:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	for a, err := range x.chain.Watch(ctx, accounts, next, client.ReadOptions{}) {
		if err == nil && next == p.First && a.Height > next {
			err = note(&client.Activity{Height: next})
		}
		if err != nil {
			return err
		}
		last := x.until != 0 && a.Height >= x.until
		if len(a.Entries) > 0 || last || next == p.First || time.Since(noted) >= idleEvery {
			if err := note(a); err != nil || last {
				return err
			}
		}
	}
	return nil
}

func (x *indexer) rowsOfActivity(ctx context.Context, a *client.Activity) (_ *batch, err error) {
	var c *client.Certificate
	if len(a.Entries) > 0 {
		c = a.Entries[0].Certificate
	} else if c, err = x.chain.Roots(ctx, client.ReadOptions{Height: a.Height}); err != nil {
		return nil, err
	}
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
			settled := &client.Settled{Result: format.Result{ID: e.ID, Outcome: e.Outcome, Outputs: e.Outputs}, Tx: e.Tx}
			settled.Time = tookEffect[e.Ordered].UnixMilli()
			if err := b.addTransaction(place{int64(a.Height), int64(position)}, settled, nil, schemaOf); err != nil {
				return nil, fmt.Errorf("transaction %s of height %d: %w", e.ID, a.Height, err)
			}
		}
		return b, nil
	})
}
