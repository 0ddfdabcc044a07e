package sqlindex

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

func (balanceChain) Roots(_ context.Context, o client.ReadOptions) (*client.Certificate, error) {
	return certificateOf(o.Height), nil
}

func (balanceChain) History(_ context.Context, _ client.HistoryQuery, o client.ReadOptions) (*client.HistoryPage, error) {
	return &client.HistoryPage{Next: format.Cursor{Height: o.MinHeight + 1}, Done: true}, nil
}

func day(n int) time.Time { return time.Unix(0, 0).AddDate(0, 0, n) }

// quietIndex returns an index of the days from first to the ninth, in which nothing happened.
func quietIndex(t *testing.T, first format.Height) *Database {
	d := must.Get(Open(filepath.Join(t.TempDir(), "index.db"), format.Hash{1}, true))
	t.Cleanup(func() { d.Close() })
	must.Do(d.Create(t.Context(), first))
	for height := first; height <= 9; height++ {
		must.Do(d.write(t.Context(), batchOf(height)))
	}
	return d
}

func TestAStatementIsReconciledOnlyForAPeriodThatTheIndexHas(t *testing.T) {
	for _, c := range []struct {
		first          format.Height
		period         Period
		refusal, doubt string
	}{
		{1, Period{day(2), day(9)}, "<nil>", "<nil>"},
		{1, Period{Since: day(9)}, "<nil>", "<nil>"},
		{1, Period{Until: day(10)}, "<nil>", "before that period does"},
		{1, Period{Since: day(10)}, "has not reached", ""},
		{1, Period{Until: day(1)}, "after that period", ""},
		{5, Period{Until: day(3)}, "after that period", ""},
	} {
		s, err := quietIndex(t, c.first).Statement(t.Context(), balanceChain{}, tallying, payee, c.period)
		if !strings.Contains(fmt.Sprint(err), c.refusal) || err == nil && !strings.Contains(fmt.Sprint(s.Unreconciled), c.doubt) {
			t.Errorf("from height %d, %v gives %+v, %v", c.first, c.period, s, err)
		}
	}
	for usd := range uint64(2) {
		s := must.Get(quietIndex(t, 1).Statement(t.Context(), balanceChain{}, tallying, payee, Period{}))
		if err := s.CheckRecent(t.Context(), balanceChain{usd: usd}, 20); (err == nil) != (usd == 0) {
			t.Errorf("after a payment of %d that the index lacks: %v", usd, err)
		}
	}
}

// bondChain proves a holding of 500 bonds-A, at any height.
type bondChain struct{ balanceChain }

func (c bondChain) Query(ctx context.Context, q client.Query, o client.ReadOptions) (*client.Answer, error) {
	if key, _ := ledger.BalanceKey(payee, "bonds-A"); string(key) == string(q.Key) {
		return &client.Answer{Value: format.Values{format.Uint(500)}.Append(nil)}, nil
	}
	return c.balanceChain.Query(ctx, q, o)
}

// History has a transaction in the ledger at height 15.
func (bondChain) History(context.Context, client.HistoryQuery, client.ReadOptions) (*client.HistoryPage, error) {
	entry := client.Entry{Receipt: &client.Receipt{Receipt: format.Receipt{Height: 15}}, Tx: settled("", client.Leg("ledger", "deposit")).Tx}
	return &client.HistoryPage{Entries: []client.Entry{entry}, Next: format.Cursor{Height: 21}, Done: true}, nil
}

func TestAStatementNoticesAnAssetThatCameAfterItsIndex(t *testing.T) {
	for seen, recent := range map[format.Height]bool{14: true, 15: false} {
		s := must.Get(quietIndex(t, 1).Statement(t.Context(), bondChain{}, tallying, payee, Period{}))
		if err := s.CheckRecent(t.Context(), bondChain{}, seen); (err == nil) != recent {
			t.Errorf("if the home has seen height %d: %v", seen, err)
		}
	}
}

func TestAStatementOfALateIndexSaysThatItMayLackAnAsset(t *testing.T) {
	d := quietIndex(t, 5)
	if s := must.Get(d.Statement(t.Context(), bondChain{}, tallying, payee, Period{})); s.Unreconciled == nil {
		t.Errorf("it is reconciled with the balances %v", s.Balances)
	}
	if s := must.Get(d.Statement(t.Context(), bondChain{}, tallying, payee, Period{}, "bonds-A")); fmt.Sprint(s.Balances) != "[{bonds-A 500 500}]" {
		t.Errorf("if the asset is named, the balances are %v", s.Balances)
	}
}

// askedChain notes whether the balance of bonds-A has been asked for.
type askedChain struct {
	balanceChain
	asked bool
}

func (c *askedChain) Query(ctx context.Context, q client.Query, o client.ReadOptions) (*client.Answer, error) {
	if key, _ := ledger.BalanceKey(payee, "bonds-A"); string(key) == string(q.Key) {
		c.asked = true
	}
	return c.balanceChain.Query(ctx, q, o)
}

// The nodes may prune the index's last height while the movements are read. Here that reading fails, and so never ends.
func TestAStatementProvesItsBalancesBeforeItReadsTheMovements(t *testing.T) {
	bug := knownbug.Expect(t, "a statement fails if its SQL outlasts the nodes' history.reads")
	d, chain := quietIndex(t, 1), new(askedChain)
	must.Do(d.write(t.Context(), batchOf(10, settled("", client.Leg("ledger", "transfer", payee.Value(), format.Text("bonds-A"), format.Uint(5))))))
	must.Get(d.db.Exec("DROP TABLE legs"))
	if _, err := d.Statement(t.Context(), chain, tallying, payee, Period{}); !strings.Contains(fmt.Sprint(err), "legs") {
		t.Fatalf("got %v", err)
	}
	if !chain.asked {
		bug.Errorf("it had not asked for the balance of the bond yet")
	}
}

func TestADebitHasOnlyItsOwnAccountsReference(t *testing.T) {
	inBoth(t, func(t *testing.T, place string) {
		both := thereAndBack(9, "USD", 1)
		d := create(t, place)
		must.Do(d.write(t.Context(), batchOf(1, both)))
		var got string
		for line, err := range d.Lines(t.Context(), must.Get(d.Statement(t.Context(), balanceChain{tally: tallyOf(both)}, tallying, payee, Period{}))) {
			got += fmt.Sprintf("%v %q %v; ", line.Amount, line.Reference, err)
		}
		if want := `1 "7" <nil>; -1 "" <nil>; `; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	})
}

func TestAStatementFailsIfItsLinesAreNotThoseThatItReconciled(t *testing.T) {
	d := create(t, filepath.Join(t.TempDir(), "index.db"))
	must.Do(d.write(t.Context(), batchOf(1, settled("", issue(1)))))
	s := must.Get(d.Statement(t.Context(), balanceChain{usd: 1, tally: tallyOf(settled("", issue(1)))}, tallying, payee, Period{}))
	must.Get(d.db.Exec("DELETE FROM movements"))
	for _, err := range d.Lines(t.Context(), s) {
		if err != nil {
			return
		}
	}
	t.Error("it lacks a movement, and says nothing")
}

// keyedDeposit returns a payment of two joined legs from the issuer to the payee, which has waited for the ledger since the epoch's first hour.
func keyedDeposit(key string) client.Settled {
	d := format.Draft{Expiry: 9, Legs: []format.Leg{
		client.Leg("ledger", "withdraw", format.Text("USD"), format.Uint(7)),
		client.Leg("ledger", "deposit", payee.Value(), format.Text("USD"), format.Text("all")),
	}}
	d.Once.Key, d.NotAfter = key, 2*time.Hour.Milliseconds()
	tx := must.Get(d.Sign(issuerKey))
	return client.Settled{Result: format.Result{ID: tx.ID}, Tx: tx, Time: time.Hour.Milliseconds()}
}

func linesOf(t *testing.T, d *Database) (lines string) {
	for m, err := range d.movements(t.Context(), payee, 9) {
		lines += fmt.Sprintf("%v %q %s; ", must.Get(m, err).Amount, m.Key, m.TookEffect.Sub(day(0)))
	}
	return lines
}

func TestAnIndexOfLayout1IsReadAndThenGainsKeysAndTimesOfEffect(t *testing.T) {
	inBoth(t, func(t *testing.T, place string) {
		d := create(t, place)
		must.Do(d.write(t.Context(), batchOf(1, settled("", issue(5)))))
		must.Get(d.db.ExecContext(t.Context(), "DROP INDEX transactions_by_key"))
		for _, column := range []string{"idempotency_key", "idempotency_key_bytes", "deadline", "took_effect"} {
			must.Get(d.db.ExecContext(t.Context(), "ALTER TABLE transactions DROP COLUMN "+column))
		}
		must.Get(d.db.ExecContext(t.Context(), "UPDATE progress SET layout = 1"))
		must.Get(d.Progress(t.Context()))
		if got := linesOf(t, d); got != `5 "" 24h0m0s; ` {
			t.Errorf("layout 1 gives %s", got)
		}

		must.Do(d.Follow(t.Context(), balanceChain{}, 1, slog.New(slog.DiscardHandler)))
		must.Get(d.Progress(t.Context()))
		must.Do(d.write(t.Context(), batchOf(2, keyedDeposit("invoice-7"), keyedDeposit("\xff"))))
		if got := linesOf(t, d); got != `5 "" 24h0m0s; 7 "invoice-7" 1h0m0s; 7 "" 1h0m0s; ` {
			t.Errorf("layout 2 gives %s", got)
		}
	})
}
