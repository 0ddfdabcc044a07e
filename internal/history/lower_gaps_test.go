package history

import (
	"testing"

	"tidewater.example/megablock/internal/base/knownbug"
)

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

// The same liar, and an honest keeper of the heights up to 100.
func TestALiarLeavesABackfillAStretchForAnHonestKeeper(t *testing.T) {
	bug := knownbug.Expect(t, "a liar that alone holds some heights can use up the stretches that a backfill may start")
	const kept = 100
	l := layout{stretches: []stretch{{0, 10}, {10_000, growing}}}
	if l.gapBelow(kept).Top != kept {
		t.Fatal("the keeper's heights are not sought even without the liar")
	}
	for gap := l.gapBelow(l.base()); gap.Top > kept; gap = l.gapBelow(gap.Top - 2) {
		l = l.filled(stretch{gap.Top - 1, gap.Top})
	}
	if l.gapBelow(kept).Top != kept {
		bug.Errorf("with %d stretches, height %d is no longer sought", len(l.stretches), kept)
	}
}
