package sqlindex

import (
	"context"
	"errors"
	"iter"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// A watchedChain makes a height every 50 ms, and has what its test says in the payee's history.
type watchedChain struct {
	deskChain
	entries map[format.Height]client.Entry
	// reached, unless nil, is called before each height that no watch has yielded.
	reached func(format.Height)
}

func (c *watchedChain) Watch(ctx context.Context, _ []format.Address, from format.Height, _ client.ReadOptions) iter.Seq2[*client.Activity, error] {
	return func(yield func(*client.Activity, error) bool) {
		for height := from; ; height++ {
			if time.Sleep(50 * time.Millisecond); height > c.height && c.reached != nil {
				c.reached(height)
			}
			c.height = max(c.height, height)
			a := &client.Activity{Height: height}
			if e, ok := c.entries[height]; ok {
				e.Height, e.Ordered, e.Certificate = height, height, must.Get(c.Roots(ctx, client.ReadOptions{Height: height}))
				a.Entries = []client.WatchedEntry{{Entry: e}}
			}
			if !yield(a, nil) {
				return
			}
		}
	}
}

func (c *watchedChain) TimeOf(context.Context, *client.Receipt, client.ReadOptions) (time.Time, error) {
	return time.UnixMilli(1), nil
}

func entryOf(s client.Settled, part format.Part) client.Entry {
	return client.Entry{Receipt: &client.Receipt{Receipt: format.Receipt{ID: s.ID, Outcome: s.Outcome, Part: part}}, Tx: s.Tx}
}

func ofAccounts(t *testing.T, place string) *Database {
	d := must.Get(Open(place, format.Hash{1}, true))
	t.Cleanup(func() { d.Close() })
	must.Do(d.Create(t.Context(), 1, payee))
	return d
}

func watchInFakeTime(t *testing.T, test func(t *testing.T, d *Database, chain *watchedChain)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, ofAccounts(t, filepath.Join(t.TempDir(), "index.db")), &watchedChain{entries: map[format.Height]client.Entry{}})
	})
}

func TestAnIndexOfAccountsStopsAtAVoidHeightWhileItRuns(t *testing.T) {
	watchInFakeTime(t, func(t *testing.T, d *Database, chain *watchedChain) {
		chain.entries[7] = entryOf(settled("void", issue(1)), 0)
		chain.reached = func(height format.Height) {
			if height == 10 {
				time.Sleep(time.Minute)
				chain.voidAbove = 5
			}
		}
		if err := d.Follow(t.Context(), chain, 100, quiet); !errors.Is(err, errVoid) {
			t.Errorf("it ends with %v", err)
		}
		wantCell(t, d, "SELECT height FROM progress", "7")
	})
}

func TestAnIndexOfAccountsGetsAPaymentInAHeightThatWasIdleBeforeARecovery(t *testing.T) {
	watchInFakeTime(t, func(t *testing.T, d *Database, chain *watchedChain) {
		chain.reached = func(height format.Height) {
			if height == 10 {
				time.Sleep(time.Minute)
				chain.voidAbove, chain.entries[7] = 5, entryOf(settled("true", issue(1)), 0)
			}
		}
		must.Do(d.Follow(t.Context(), chain, 100, quiet))
		wantCell(t, d, "SELECT memo FROM transactions", "true")
	})
}

func TestAnIndexOfAccountsThatIsAheadOfItsNodeIsNotCalledVoid(t *testing.T) {
	inBoth(t, func(t *testing.T, place string) {
		d, chain := ofAccounts(t, place), new(watchedChain)
		for _, until := range []format.Height{5, 4, 2} {
			if err := d.Follow(t.Context(), chain, until, quiet); err != nil {
				t.Errorf("up to height %d: %v", until, err)
			}
		}
		must.Get(d.db.ExecContext(t.Context(), "DELETE FROM megablocks WHERE height = 5"))
		if err := d.Follow(t.Context(), chain, 9, quiet); !errors.Is(err, errVoid) {
			t.Errorf("without its last row: %v", err)
		}
	})
}

func keyed(key string, notAfter int64, legs ...format.Leg) client.Settled {
	tx := must.Get(format.Draft{Expiry: 9, Legs: legs, Sections: format.Sections{NotBefore: notAfter - 1, NotAfter: notAfter, Once: format.Once{Key: key}}}.Sign(issuerKey))
	return client.Settled{Result: format.Result{ID: tx.ID}, Tx: tx}
}

func TestAnIndexOfAccountsHasNoKeyThatOrderingTurnedAway(t *testing.T) {
	watchInFakeTime(t, func(t *testing.T, d *Database, chain *watchedChain) {
		forged, failed := keyed("forged", 1, issue(1)), keyed("failed", 1, issue(1))
		forged.Outcome, failed.Outcome = format.Reject(0, format.CodeUnauthorized, "not its key"), format.Reject(0, format.CodeUnauthorized, "not the issuer")
		chain.entries[2], chain.entries[3] = entryOf(forged, format.NodePart), entryOf(failed, 0)
		must.Do(d.Follow(t.Context(), chain, 5, quiet))
		wantCell(t, d, "SELECT count(*) FROM transactions", "2")
		wantCell(t, d, "SELECT group_concat(idempotency_key) FROM transactions", "failed")
		wantCell(t, d, "SELECT count(*) FROM legs", "1")
	})
}

// Whether the ledger would have applied such a call does not matter: a reader must take it if it has.
func TestAnIndexTakesEveryMethodWithStrayBytesAndAnyDeadline(t *testing.T) {
	inBoth(t, func(t *testing.T, place string) {
		odd := []client.Settled{
			keyed("far", 9e15, issue(1)), keyed("year 10000", format.LastTime+1, issue(1)),
			settled("without its output", client.Leg("ledger", "deposit", payee.Value(), format.Text("USD"), format.Text("all"))),
		}
		for _, method := range ledger.App.Describe().Methods {
			leg := format.Leg{App: "ledger", Call: append(format.EncodeCall(method.Name), 0xff)}
			s := settled("stray", leg)
			if _, err := ledger.Postings(payee, format.Call{Method: method.Name}, format.Purse{}, format.Purse{}); err != nil {
				s.Outcome = format.Reject(0, format.CodeBadCall, "\xff") // A method that moves money reads its arguments.
			}
			odd = append(odd, s)
		}
		d := create(t, place)
		must.Do(d.write(t.Context(), batchOf(1, odd...)))
		wantCell(t, d, "SELECT count(*) FROM transactions WHERE deadline > '9999-12-31'", "2")
	})
}
