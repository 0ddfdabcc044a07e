package sqlindex

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// Sums cannot show that movements which cancel are missing or changed. So a statement also
// compares its movements with the account's [ledger.Tally], which the ledger's state proves.

// tallied returns a tally with one more movement.
func tallied(t ledger.Tally, m Movement) ledger.Tally {
	p := ledger.Posting{Asset: m.Asset, Debit: m.Amount.Sign() < 0}
	if amount := new(big.Int).Abs(m.Amount); amount.IsUint64() {
		p.Amount = amount.Uint64()
	}
	if m.Counterparty != "" && p.Counterparty.UnmarshalText([]byte(m.Counterparty)) != nil {
		p.Amount = 0 // No true posting has that.
	}
	return t.After(p)
}

func proveTally(ctx context.Context, chain Chain, account format.Address, height format.Height) (ledger.Tally, error) {
	if height == 0 {
		return ledger.Tally{}, nil
	}
	key, read := ledger.TallyKey(account)
	answer, err := chain.Query(ctx, client.Query{Application: ledger.App.Name, Key: key}, client.ReadOptions{Height: height})
	if err != nil {
		return ledger.Tally{}, err
	}
	return read(answer.Value)
}

// A recount follows an account's movements from its proven tally before the index to that at the index's last height.
type recount struct {
	tally, want ledger.Tally
	unread      error // why the tally before the index is not known

	// The first movements may be from before the ledger kept tallies. older is how many of those are still to come, and
	// lastOlder the height of the last.
	older     int64
	lastOlder format.Height
}

func (d *Database) beginRecount(ctx context.Context, chain Chain, s *Statement) (r *recount, err error) {
	r = new(recount)
	if r.want, err = proveTally(ctx, chain, s.account, s.Last); err != nil {
		return nil, fmt.Errorf("%w, which is %d: %w", ErrStale, s.Last, err)
	}
	r.tally, r.unread = proveTally(ctx, chain, s.account, s.First-1)
	err = d.db.QueryRowContext(ctx, "SELECT count(*) FROM movements WHERE account = $1 AND height <= $2", s.account.String(), int64(s.Last)).Scan(&r.older)
	r.older -= int64(r.want.Postings - r.tally.Postings)
	return r, err
}

func (r *recount) add(m Movement) {
	if r.older > 0 {
		r.older, r.lastOlder = r.older-1, m.Height
	} else {
		r.tally = tallied(r.tally, m)
	}
}

// endRecount fails if the movements are not the ledger's, and doubts a statement whose period has heights that the tally does not cover.
func (d *Database) endRecount(ctx context.Context, chain Chain, g *genesis.Genesis, s *Statement, r *recount) error {
	if r.unread != nil {
		s.Doubt(fmt.Errorf("the number of the account's movements before height %d cannot be read: %w", s.First, r.unread))
		return nil
	}
	height, at, err := d.lastUntallied(ctx, chain, g, s)
	switch {
	case err != nil:
		return err
	case r.tally != r.want || r.lastOlder > height:
		return fmt.Errorf("the index's movements are not the %d that the ledger has counted for the account by height %d: "+
			"its tables have been changed, or this network's ledger is not this program's", r.want.Postings, s.Last)
	case height >= s.First && !s.period.isAfter(at):
		s.Doubt(fmt.Errorf("movements that cancel could be missing up to height %d, at %s: the ledger counts them only from its rules %d on",
			height, at.Format(time.RFC3339Nano), ledger.TallyRules))
	}
	return nil
}

// lastUntallied returns a height after which the ledger is known to have tallied every posting, and its time.
//
// The start of the rules is not enough, since singles that were ordered before it keep their rules however late they run.
// But they run in order, so all have run by the first transaction whose expiry shows that it was ordered under the new rules.
func (d *Database) lastUntallied(ctx context.Context, chain Chain, g *genesis.Genesis, s *Statement) (height format.Height, at time.Time, err error) {
	if g.Format >= genesis.Format4 {
		return 0, at, nil
	}
	if _, err := chain.Terms(ctx, client.ReadOptions{}); err != nil { // which fetches the charters
		return 0, at, err
	}
	charters := chain.Charters()
	first := slices.IndexFunc(charters, func(c *genesis.Charter) bool {
		part := c.Part(ledger.App.Name)
		return part >= 0 && c.Applications[part].Rules >= ledger.TallyRules
	})
	if first < 0 {
		return s.Last, s.Ended, nil
	}
	const query = `
		SELECT b.height, b.time FROM transactions t
		JOIN megablocks b ON b.height = t.height
		WHERE t.height >= $1 AND t.height <= $2 AND substr(t.id, 1, 16) >= $3
			AND EXISTS (SELECT 1 FROM movements m WHERE m.height = t.height AND m.position = t.position)
		ORDER BY t.height LIMIT 1`
	start := charters[first].Start
	err = d.db.QueryRowContext(ctx, query, int64(start), int64(s.Last), fmt.Sprintf("%016x", uint64(start+g.Window-1))).Scan(&height, timeScanner{&at})
	if errors.Is(err, sql.ErrNoRows) {
		return s.Last, s.Ended, nil
	}
	return height, at, err
}
