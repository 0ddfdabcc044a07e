package history

import "testing"

// A peer alone has the heights of a gap, and serves every other one.
func TestABackfillStartsOnlySoManyStretches(t *testing.T) {
	l := layout{stretches: []stretch{{0, 10}, {10_000, growing}}}
	for gap := l.gapBelow(l.base()); gap.Left > 0; gap = l.gapBelow(gap.Top - 2) {
		l = l.filled(stretch{gap.Top - 1, gap.Top})
	}
	if len(l.stretches) != maxStretches || l.base() != 10_000 {
		t.Fatalf("%d stretches, and the base is %d", len(l.stretches), l.base())
	}
	// Those that it has can still grow.
	if gap := l.gapBelow(l.stretches[1].base); gap.Bottom != 10 || gap.Top != l.stretches[1].base {
		t.Errorf("the lowest gap is %+v", gap)
	}
}
