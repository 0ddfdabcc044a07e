package sqlindex

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/pgtest"
	"tidewater.example/megablock/internal/base/slowtest"
)

var (
	issuerKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	payee     = format.Address{7}
)

func inBoth(t *testing.T, test func(t *testing.T, place string)) {
	t.Run("sqlite", func(t *testing.T) { test(t, filepath.Join(t.TempDir(), "a b?#%20.db")) })
	t.Run("postgres", func(t *testing.T) {
		slowtest.SkipIfShort(t)
		test(t, pgtest.Start(t).URL)
	})
}

func create(t *testing.T, place string) *Database {
	d := must.Get(Open(place, format.Hash{1}, true))
	t.Cleanup(func() { d.Close() })
	must.Do(d.Create(t.Context(), 1))
	return d
}

func settled(memo string, legs ...format.Leg) client.Settled {
	tx := must.Get(format.Draft{Expiry: 9, Legs: legs, Memo: []byte(memo)}.Sign(issuerKey))
	return client.Settled{Result: format.Result{ID: tx.ID}, Tx: tx}
}

func issue(amount uint64) format.Leg {
	return client.Leg("ledger", "issue", payee.Value(), format.Text("USD"), format.Uint(amount))
}

// batchOf returns the rows of some singles, at a height that comes as many days after the epoch.
func batchOf(height format.Height, singles ...client.Settled) *batch {
	manifest := &format.Manifest{Height: height, Time: int64(height) * 24 * time.Hour.Milliseconds()}
	block := &client.Megablock{Height: height, Certificate: &client.Certificate{Manifest: manifest}, Singles: [][]client.Settled{singles}}
	return must.Get(rowsOf(block, func(string) (*schema.Schema, error) { return new(schema.Schema), nil }))
}

func TestAnyBytesAndAmountsAreKeptExactly(t *testing.T) {
	inBoth(t, func(t *testing.T, place string) {
		d := create(t, place)
		const injection = `'); DROP TABLE legs; -- "é" \`
		rejected := settled("\xff\x00", format.Leg{App: "kv", Call: []byte("a=\x00")}, client.Leg("notary", "note", format.Text("a\"\x00")))
		rejected.Outcome = format.Outcome{Status: format.Rejected, Leg: 1, Code: "no", Reason: "a\x00\xff"}
		must.Do(d.write(t.Context(), batchOf(1, settled(injection, issue(math.MaxUint64)), settled("007", issue(1)), rejected)))
		for query, want := range map[string]string{
			"memo FROM transactions WHERE position = 0":                                   injection,
			"memo FROM transactions WHERE position = 1":                                   "007",
			"memo_bytes FROM transactions WHERE memo IS NULL":                             "\xff\x00",
			"status || failed_leg || reason FROM transactions WHERE code = 'no'":          "rejected1a\uFFFD\uFFFD",
			"CAST(amount AS text) FROM movements WHERE position = 0":                      fmt.Sprint(uint64(math.MaxUint64)),
			"count(*) FROM movements":                                                     "2",
			"bytes FROM legs WHERE method IS NULL AND application = 'kv'":                 "a=\x00",
			"arguments ->> '1' FROM legs WHERE position = 1":                              "USD",
			"CAST(arguments ->> '2' AS integer) FROM legs WHERE position = 1":             "1",
			"count(*) FROM megablocks WHERE time >= '1970-01-02' AND time < '1970-01-03'": "1",
		} {
			var got string
			if err := d.db.QueryRowContext(t.Context(), "SELECT "+query).Scan(&got); err != nil || got != want {
				t.Errorf("%s: got %q, %v; want %q", query, got, err, want)
			}
		}
	})
}

func TestAnIndexTakesOnlyItsNetworksNextHeights(t *testing.T) {
	inBoth(t, func(t *testing.T, place string) {
		d := create(t, place)
		must.Do(d.write(t.Context(), batchOf(1)))
		for _, height := range []format.Height{1, 3} {
			if err := d.write(t.Context(), batchOf(height)); !errors.Is(err, errOvertaken) {
				t.Errorf("height %d: got %v", height, err)
			}
		}
		broken := batchOf(2, settled("", issue(1)))
		broken.add(movements, broken.rows[movements][0]...)
		if err := d.write(t.Context(), broken); err == nil {
			t.Error("a row was written twice")
		}
		must.Do(d.write(t.Context(), batchOf(2, settled("", issue(1))))) // so nothing of that stayed

		other := must.Get(Open(place, format.Hash{2}, true))
		defer other.Close()
		if _, err := other.Progress(t.Context()); err == nil || !strings.Contains(err.Error(), "another network") {
			t.Errorf("got %v", err)
		}
	})
}

// balanceChain proves one balance of USD, at any height.
type balanceChain struct {
	Chain
	usd   uint64
	tally ledger.Tally
}

func (c balanceChain) Query(context.Context, client.Query, client.ReadOptions) (*client.Answer, error) {
	zero := format.Uint(0)
	return &client.Answer{Value: format.Values{format.Uint(c.usd), zero, zero, zero, format.Uint(c.tally.Postings), format.Uint(c.tally.Digest)}.Append(nil)}, nil
}

func TestAStatementAddsUpOrFails(t *testing.T) {
	inBoth(t, func(t *testing.T, place string) {
		d := create(t, place)
		var all []client.Settled
		for height := range format.Height(4) {
			all = append(all, settled("", issue(1<<height)))
			must.Do(d.write(t.Context(), batchOf(height+1, all[height])))
		}
		chain := balanceChain{usd: 15, tally: tallyOf(all...)}
		period := Period{Since: time.Unix(0, 0).AddDate(0, 0, 2), Until: time.Unix(0, 0).AddDate(0, 0, 4)}
		s := must.Get(d.Statement(t.Context(), chain, tallying, payee, period))
		got := fmt.Sprint(s.Balances, s.Unreconciled)
		for line, err := range d.Lines(t.Context(), s) {
			got += fmt.Sprint(" ", line.Height, line.Amount, line.Balance, err)
		}
		if want := "[{USD 1 7}] <nil> 2 2 3 <nil> 3 4 7 <nil>"; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		must.Get(d.db.Exec("DELETE FROM movements WHERE height = 1"))
		if _, err := d.Statement(t.Context(), chain, tallying, payee, period); err == nil || !strings.Contains(err.Error(), "do not lead") {
			t.Errorf("a missing movement gives %v", err)
		}
	})
}
