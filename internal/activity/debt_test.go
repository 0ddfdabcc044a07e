package activity

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

// keyed returns a keyed payment of the first account.
func (f *fixture) keyed(application, key string) *format.Tx {
	d := format.Draft{Expiry: f.chain.Height() + 30, Legs: []format.Leg{{App: application, Call: format.EncodeCall("touch")}}}
	d.Once.Key, d.NotAfter = key, f.chain.Genesis.Time.Add(time.Hour).UnixMilli()
	d.NotBefore = f.chain.Genesis.Time.UnixMilli()
	return must.Get(d.Blank(account(0).Account))
}

// until pages through a history, and returns what it has got when the index fails, if it does.
func (f *fixture) until(x *Index, q Query) (ids []format.ID, _ error) {
	for q.Limit = 7; ; {
		page, err := x.Page(f.Context(), q)
		if err != nil {
			return ids, err
		}
		for _, e := range page.Entries {
			ids = append(ids, e.Tx.ID)
		}
		if q.Cursor = page.Next; page.Done {
			return ids, nil
		}
	}
}

func TestMissingResultsHideOnlyWhatTheyMayConcern(t *testing.T) {
	for name, runPostings := range map[string]int{"one run": runPostings, "many runs": 100} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 2, 4)
				x, stop := f.start(runPostings)
				defer func() { stop() }()
				f.growUnevenly(5)
				f.grow(20, 1)
				before := len(f.want[account(0)])
				f.late = []format.Part{1}
				owed := f.grow(20) // It settles an earlier segment too.
				f.late = nil
				after := len(f.want[account(0)])
				f.growUnevenly(8)
				f.grow(20)

				expect := func(q Query, want []format.ID, hidden bool) {
					t.Helper()
					got, err := f.until(x, q)
					if q.Backward {
						slices.Reverse(got)
					}
					if !slices.Equal(got, want) || hidden != (errors.Is(err, ErrLacking) && strings.Contains(err.Error(), "height 7: this node has yet to get the results of app1")) || !hidden && err != nil {
						t.Errorf("%+v gives %d entries for %d, and %v", q, len(got), len(want), err)
					}
				}
				for range 2 {
					time.Sleep(resultsPatience + tendEvery)
					other := format.Subject{Application: "app0"}
					expect(Query{Subject: other}, f.want[other], false)
					expect(Query{Subject: other, Backward: true}, f.want[other], false)
					expect(Query{Subject: format.Subject{Account: account(0).Account, Key: "unused"}, Backward: true}, nil, false)
					expect(Query{Subject: account(0)}, f.want[account(0)][:before], true)
					expect(Query{Subject: account(0), Backward: true}, f.want[account(0)][after:], true)
					if _, err := f.until(x, Query{Subject: format.Subject{Application: "app1"}}); !errors.Is(err, ErrLacking) || x.Owed(7) == nil {
						t.Errorf("the history of the application itself gives %v", err)
					}
					stop()
					for _, file := range must.Get(os.ReadDir(f.dir)) {
						var r run
						if must.Get(fmt.Sscanf(file.Name(), runName, &r.first, &r.last, &r.count)); r.first <= 7 && 7 <= r.last {
							t.Errorf("the file %s has the height that lacks results", file.Name())
						}
					}
					x, stop = f.start(runPostings)
				}
				time.Sleep(tendEvery)
				must.Do(f.store.AddResults(7, 1, owed.Results[1]))
				synctest.Wait()
				if err := x.Owed(7); err != nil {
					t.Fatal(err)
				}
				f.check(x)
				stop()
				x, stop = f.start(runPostings)
				f.check(x)
			})
		})
	}
}

func TestMissingResultsHideTheKeysOfTheirTransactions(t *testing.T) {
	f := newFixture(t, 2, 2, func(g *genesis.Genesis) { g.Format = genesis.Format4 })
	x, stop := f.start(runPostings)
	defer stop()
	for _, txs := range [][]*format.Tx{f.chain.Adoption(), nil, nil, nil, nil, nil, nil, nil, nil} {
		h := f.chain.Next(txs)
		h.Log(t, f.log)
		h.Write(t, f.store)
	}
	h := f.chain.Next([]*format.Tx{f.keyed("app0", "shown"), f.keyed("app1", "hidden")})
	h.Log(t, f.log)
	h.Write(t, f.store, 1)
	for newest, grown := x.Newest(); newest < f.chain.Height(); newest, grown = x.Newest() {
		<-grown
	}
	for key, want := range map[string]error{"shown": nil, "hidden": ErrLacking} {
		ids, err := f.until(x, Query{Subject: format.Subject{Account: account(0).Account, Key: key}, Backward: true})
		if !errors.Is(err, want) || (len(ids) == 1) != (want == nil) {
			t.Errorf("the key %q gives %d entries, and %v", key, len(ids), err)
		}
	}
}

// A node that will not run a height itself gives up the results that no peer has, also if those peers may yet make them.
func TestResultsThatWereGivenUpCutNoOtherApplicationsHistory(t *testing.T) {
	bug := knownbug.Expect(t, "a node that has given up one application's results of a height begins every history above that")
	f := newFixture(t, 2, 4)
	f.grow(20)
	f.late = []format.Part{1}
	f.grow(20)
	f.late = nil
	f.grow(20)
	must.Do(f.store.Abandon(2))
	x, stop := f.start(runPostings)
	defer stop()
	other := format.Subject{Application: "app0"}
	if got := f.list(x, Query{Subject: other, Limit: 100}); !slices.Equal(got, f.want[other]) {
		bug.Errorf("it has %d entries of %d", len(got), len(f.want[other]))
	}
}
