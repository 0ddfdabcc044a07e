package activity

import (
	"errors"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history"
)

func TestAHistoryBelowAGapIsServedAndNoPagePassesOverTheGap(t *testing.T) {
	const left, resumes = 10, 61
	f := newFixture(t, 2, 3)
	for range left {
		f.grow(5)
	}
	must.Do(errors.Join(f.store.Skip(0, left), f.store.Skip(1, left)))
	below, snapshot := slices.Clone(f.want[account(0)]), history.Snapshot{}
	for f.chain.Height() < resumes-1 {
		h := f.chain.Next(nil)
		snapshot[h.Manifest.Height] = history.Past{Certificate: must.Get(certificate.Parse(h.Certificate)), Record: h.Record}
	}
	must.Do(f.store.Install(snapshot))
	f.grow(5)
	x, stop := f.start(runPostings)
	defer stop()

	gap := format.Cursor{Height: left + 1}
	got := f.list(x, Query{Subject: account(0), Cursor: gap, Backward: true, Limit: 7})
	if slices.Reverse(got); !slices.Equal(got, below) {
		t.Errorf("it lists %d of %d entries below the gap", len(got), len(below))
	}
	q := Query{Subject: account(0), Cursor: format.Cursor{Height: 1}, Limit: 200}
	if page := must.Get(x.Page(t.Context(), q)); len(page.Entries) != len(below) || page.Done || page.Next != gap {
		t.Errorf("a page from height 1 has %d of %d entries, and ends at %v, done: %v", len(page.Entries), len(below), page.Next, page.Done)
	}
	q.Cursor = gap
	_, err := x.Page(t.Context(), q)
	if pruned, ok := errors.AsType[*history.PrunedError](err); !ok || pruned.Oldest != resumes {
		t.Errorf("a page in the gap ends with: %v", err)
	}
	q = Query{Subject: format.Subject{Account: account(0).Account, Reference: 7}, Backward: true, Limit: 1}
	if page := must.Get(x.Page(t.Context(), q)); page.Done || page.Next != gap {
		t.Errorf("the search for a reference ends at %v, done: %v", page.Next, page.Done)
	}
}
