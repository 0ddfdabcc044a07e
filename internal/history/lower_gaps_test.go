package history

import (
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/history/historytest"
)

// gapBelow returns the newest heights up to one that a backfill may fetch, if nobody has the top of the gap.
func gapBelow(l layout, height format.Height) Gap {
	s := &Store{genesis: historytest.Genesis(2, 2, window), extent: extent{layout: l, last: l.base()}}
	w := must.Get(s.Wants())
	all := w.Blocks
	if w.Blocks = all.Minus(heights.From(min(height+1, l.base()))); w.Crowded {
		w.Blocks = slices.DeleteFunc(w.Blocks, func(r heights.Range) bool { return all.Has(r.Last + 1) })
	}
	return gapOf(w)
}

// A peer alone has the heights of a gap, and serves every other one.
func TestABackfillStartsOnlySoManyStretches(t *testing.T) {
	l := layout{stretches: []stretch{{0, 10}, {10_000, growing}}}
	for gap := gapBelow(l, l.base()); gap.Left > 0; gap = gapBelow(l, gap.Top-2) {
		l = l.filled(stretch{gap.Top - 1, gap.Top})
	}
	if len(l.stretches) != maxStretches || l.base() != 10_000 {
		t.Fatalf("%d stretches, and the base is %d", len(l.stretches), l.base())
	}
	// Those that it has can still grow.
	if gap := gapBelow(l, l.stretches[1].base); gap.Bottom != 10 || gap.Top != l.stretches[1].base {
		t.Errorf("the lowest gap is %+v", gap)
	}
}
