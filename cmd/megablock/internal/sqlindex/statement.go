package sqlindex

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/big"
	"slices"
	"time"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A Period runs from Since up to but not including Until. A zero time is no bound.
type Period struct{ Since, Until time.Time }

func (p Period) isBefore(t time.Time) bool { return !p.Until.IsZero() && !t.Before(p.Until) }
func (p Period) isAfter(t time.Time) bool  { return t.Before(p.Since) }
func (p Period) has(t time.Time) bool      { return !p.isAfter(t) && !p.isBefore(t) }

// A Movement is a change of one of an account's balances in the ledger.
type Movement struct {
	Time         time.Time
	Height       format.Height
	Transaction  string
	Leg          int
	Method       string
	Asset        string
	Amount       *big.Int
	Counterparty string // hexadecimal, or empty
	// Reference is that of the account that the leg acted for: the counterparty of a credit that has one, or else the statement's own.
	Reference string
	Memo      string
	// Key is likewise that account's idempotency key, if it is text.
	Key string
	// TookEffect is the time that the transaction saw, which is before Time if it waited for its application.
	TookEffect time.Time
}

// A Balance is that of one asset, before and after a period.
type Balance struct {
	Asset            string
	Opening, Closing *big.Int
}

// A Statement is an account's balances around a period.
type Statement struct {
	Progress
	// Began and Ended are the times of the first and the last height of the index.
	Began, Ended time.Time
	Balances     []Balance
	// Certificate proves the balances of the index's last height, from which the others follow by the movements.
	Certificate *client.Certificate
	// Unreconciled, unless nil, says what the statement may lack, with a line for each reason.
	Unreconciled error

	account format.Address
	period  Period
	proven  map[string]uint64 // the balances of the last height
	lines   ledger.Tally      // of the movements within the period
}

// ErrStale means that the index's last height cannot be read from the nodes.
var ErrStale = errors.New("no balance can be proven at the index's last height")

// ErrBehind means that the index has not reached a period.
var ErrBehind = errors.New("the index has not reached that period")

// Statement draws up an account's statement. It fails if the index's movements do not lead to the proven balances and tally.
// It has the ledger's own assets, those that the account has moved in the index, and any others that are given.
func (d *Database) Statement(ctx context.Context, chain Chain, g *genesis.Genesis, account format.Address, period Period, others ...string) (*Statement, error) {
	s := &Statement{account: account, period: period}
	if err := d.cover(ctx, s); err != nil {
		return nil, err
	}
	err := d.checkCovers(ctx, account)
	if err != nil {
		return nil, err
	}
	if s.Certificate, err = d.confirm(ctx, chain, s.Last); errors.Is(err, errVoid) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w, which is %d: %w", ErrStale, s.Last, err)
	}
	recount, err := d.beginRecount(ctx, chain, s)
	if err != nil {
		return nil, err
	}
	sums := map[string]*sums{}
	for _, asset := range append(ledger.Assets(g), others...) {
		sumsOf(sums, asset)
	}
	for m, err := range d.movements(ctx, account, s.Last) {
		if err != nil {
			return nil, err
		}
		sumsOf(sums, m.Asset).add(m, period)
		if recount.add(m); period.has(m.Time) {
			s.lines = tallied(s.lines, m)
		}
	}
	if err := s.reconcile(ctx, chain, g, sums); err != nil {
		return nil, err
	}
	return s, d.endRecount(ctx, chain, g, s, recount)
}

// cover gives a statement the index's heights and times. It fails if those cannot give a balance at either end of the period.
func (d *Database) cover(ctx context.Context, s *Statement) (err error) {
	if s.Progress, err = d.Progress(ctx); err != nil {
		return err
	} else if s.Last < s.First {
		return ErrNoIndex
	}
	const ends = "SELECT a.time, b.time FROM megablocks a, megablocks b WHERE a.height = $1 AND b.height = $2"
	if err := d.db.QueryRowContext(ctx, ends, int64(s.First), int64(s.Last)).Scan(timeScanner{&s.Began}, timeScanner{&s.Ended}); err != nil {
		return err
	}
	began, ended := s.Began.Format(time.RFC3339Nano), s.Ended.Format(time.RFC3339Nano)
	switch p := s.period; {
	case p.isBefore(s.Began):
		return fmt.Errorf("the index begins at %s, after that period", began)
	case s.First > 1 && !p.Since.IsZero() && !p.Since.After(s.Began):
		return fmt.Errorf("the index begins at %s, and so lacks the start of that period", began)
	case p.isAfter(s.Ended):
		return fmt.Errorf("%w: it ends at %s", ErrBehind, ended)
	case s.Ended.Before(p.Until):
		s.Doubt(fmt.Errorf("the index ends at %s, before that period does, so the closing balances are of then", ended))
	}
	return nil
}

// Covered returns as much of the period as the index has.
func (s *Statement) Covered() Period {
	p := s.period
	if p.Since.Before(s.Began) {
		p.Since = s.Began
	}
	if !p.isBefore(s.Ended) {
		p.Until = s.Ended
	}
	return p
}

// Doubt adds a reason to [Statement.Unreconciled], unless that is nil.
func (s *Statement) Doubt(reason error) { s.Unreconciled = errors.Join(s.Unreconciled, reason) }

// reconcile works the balances back from the proven ones, and compares them with those before the index.
func (s *Statement) reconcile(ctx context.Context, chain Chain, g *genesis.Genesis, sums map[string]*sums) (err error) {
	assets := slices.Sorted(maps.Keys(sums))
	if s.proven, err = proveBalances(ctx, chain, s.account, assets, s.Last); err != nil {
		return fmt.Errorf("%w, which is %d: %w", ErrStale, s.Last, err)
	}
	var (
		first  map[string]uint64
		unread error
	)
	if s.First == 1 {
		first, unread = ledger.Opening(g, s.account)
	} else {
		first, unread = proveBalances(ctx, chain, s.account, assets, s.First-1)
		// A state is ordered by the hashes of its keys, so no proof lists an account's holdings.
		s.Doubt(fmt.Errorf("the index begins at height %d, so an asset of another application that the account has not moved since is left out, unless --asset names it", s.First))
	}
	if unread != nil {
		s.Doubt(fmt.Errorf("the balances are worked back from proven ones, and nothing shows that no movement is missing: those before height %d cannot be read: %w", s.First, unread))
	}
	for _, asset := range assets {
		t, b := sums[asset], Balance{Asset: asset, Opening: new(big.Int), Closing: new(big.Int).SetUint64(s.proven[asset])}
		b.Opening.Sub(b.Closing.Sub(b.Closing, &t.after), &t.within)
		if start := new(big.Int).Sub(b.Opening, &t.before); unread == nil && start.Cmp(new(big.Int).SetUint64(first[asset])) != 0 {
			return fmt.Errorf("the index's movements of %s do not lead from %d to the proven balance of %d at height %d: "+
				"its tables have been changed, or this network's ledger is not this program's", asset, first[asset], s.proven[asset], s.Last)
		}
		if t.moved > 0 || b.Closing.Sign() != 0 {
			s.Balances = append(s.Balances, b)
		}
	}
	return nil
}

// CheckRecent fails if the period has no end, and the account may have moved between the index's last height and a later one.
// The statement is still right for the times that it covers.
func (s *Statement) CheckRecent(ctx context.Context, chain Chain, height format.Height) error {
	if !s.period.Until.IsZero() || height <= s.Last {
		return nil
	}
	if moved, err := s.movedBy(ctx, chain, height); err != nil {
		return fmt.Errorf("the index ends at height %d, and what the account did up to height %d cannot be read: %w", s.Last, height, err)
	} else if moved {
		return fmt.Errorf("the index ends at height %d, and by height %d the account had moved again: run 'megablock index --once'", s.Last, height)
	}
	return nil
}

// movedBy compares the proven balances. Only the account's history can show an asset that is new to it.
func (s *Statement) movedBy(ctx context.Context, chain Chain, height format.Height) (bool, error) {
	later, err := proveBalances(ctx, chain, s.account, slices.Collect(maps.Keys(s.proven)), height)
	if err != nil || !maps.Equal(later, s.proven) {
		return true, err
	}
	inLedger := func(leg format.Leg) bool { return leg.App == ledger.App.Name }
	q := client.HistoryQuery{Subject: format.Subject{Account: s.account}, Cursor: format.Cursor{Height: s.Last + 1}}
	for q.Cursor.Height <= height {
		page, err := chain.History(ctx, q, client.ReadOptions{MinHeight: height})
		if err != nil {
			return false, err
		}
		for _, e := range page.Entries {
			if e.Height <= height && e.Outcome.Status == format.Applied && slices.ContainsFunc(e.Tx.Legs, inLedger) {
				return true, nil
			}
		}
		q.Cursor = page.Next
	}
	return false, nil
}

// sums add up an asset's movements, by how they lie to a period.
type sums struct {
	before, within, after big.Int
	moved                 int // how many lie within it
}

func sumsOf(all map[string]*sums, asset string) *sums {
	all[asset] = cmp.Or(all[asset], new(sums))
	return all[asset]
}

func (s *sums) add(m Movement, p Period) {
	switch {
	case p.isAfter(m.Time):
		s.before.Add(&s.before, m.Amount)
	case p.isBefore(m.Time):
		s.after.Add(&s.after, m.Amount)
	default:
		s.within.Add(&s.within, m.Amount)
		s.moved++
	}
}

func proveBalances(ctx context.Context, chain Chain, account format.Address, assets []string, height format.Height) (map[string]uint64, error) {
	balances, answers := map[string]uint64{}, map[string]*client.Answer{}
	for _, asset := range assets {
		key, read := ledger.BalanceKey(account, asset)
		var err error
		answer := answers[string(key)]
		if answer == nil {
			if answer, err = chain.Query(ctx, client.Query{Application: ledger.App.Name, Key: key}, client.ReadOptions{Height: height}); err != nil {
				return nil, err
			}
			answers[string(key)] = answer
		}
		if balances[asset], err = read(answer.Value); err != nil {
			return nil, err
		}
	}
	return balances, nil
}

// A Line is a movement, with the balance of its asset after it.
type Line struct {
	Movement
	Balance *big.Int
}

// Lines yields the movements of a statement's period, in the order in which they happened.
func (d *Database) Lines(ctx context.Context, s *Statement) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		balances, lines := map[string]*big.Int{}, ledger.Tally{}
		for _, b := range s.Balances {
			balances[b.Asset] = b.Opening
		}
		for m, err := range d.movements(ctx, s.account, s.Last) {
			if err != nil {
				yield(Line{}, err)
				return
			}
			if !s.period.has(m.Time) {
				continue
			}
			lines = tallied(lines, m)
			balances[m.Asset] = new(big.Int).Add(cmp.Or(balances[m.Asset], new(big.Int)), m.Amount)
			if !yield(Line{m, balances[m.Asset]}, nil) {
				return
			}
		}
		// This is a second reading, and a standby with fewer commits may have answered it.
		if lines != s.lines {
			yield(Line{}, errors.New("the index has changed since the statement was reconciled: draw it up again"))
		}
	}
}

func (d *Database) movements(ctx context.Context, account format.Address, last format.Height) iter.Seq2[Movement, error] {
	key, tookEffect := "t.idempotency_key", "t.took_effect"
	if d.isOld.Load() {
		key, tookEffect = "NULL", "NULL"
	}
	query := `
		SELECT b.time, m.height, t.id, m.leg, l.method, m.asset, CAST(m.amount AS text),
			coalesce(m.counterparty, ''), CASE WHEN t.reference_account = l.actor THEN coalesce(CAST(t.reference AS text), '') ELSE '' END, coalesce(t.memo, ''),
			CASE WHEN t.reference_account = l.actor THEN coalesce(` + key + `, '') ELSE '' END, coalesce(` + tookEffect + `, b.time)
		FROM movements m
		JOIN megablocks b ON b.height = m.height
		JOIN transactions t ON t.height = m.height AND t.position = m.position
		JOIN legs l ON l.height = m.height AND l.position = m.position AND l.leg = m.leg
		WHERE m.account = $1 AND m.height <= $2
		ORDER BY m.height, m.position, m.leg, m.number`
	return func(yield func(Movement, error) bool) {
		rows, err := d.db.QueryContext(ctx, query, account.String(), int64(last))
		if err != nil {
			yield(Movement{}, err)
			return
		}
		defer rows.Close()
		for rows.Next() {
			if m, err := scanMovement(rows); !yield(m, err) || err != nil {
				return
			}
		}
		if err := rows.Err(); err != nil {
			yield(Movement{}, err)
		}
	}
}

func scanMovement(rows *sql.Rows) (m Movement, err error) {
	var digits string
	if err := rows.Scan(timeScanner{&m.Time}, &m.Height, &m.Transaction, &m.Leg, &m.Method, &m.Asset, &digits, &m.Counterparty, &m.Reference, &m.Memo, &m.Key, timeScanner{&m.TookEffect}); err != nil {
		return m, err
	}
	m.Amount = new(big.Int)
	return m, m.Amount.UnmarshalText([]byte(digits))
}

// A timeScanner reads a column of the kind instant.
type timeScanner struct{ into *time.Time }

func (s timeScanner) Scan(value any) (err error) {
	if at, ok := value.(time.Time); ok {
		*s.into = at.UTC()
		return nil
	}
	*s.into, err = time.Parse(sqliteTime, fmt.Sprint(value))
	return err
}
