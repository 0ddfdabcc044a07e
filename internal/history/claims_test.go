package history

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history/heights"
	"tidewater.example/megablock/internal/history/historytest"
)

func TestAStoreThatAwaitsAnArchivePrunesOnlyWhatOneHas(t *testing.T) {
	t.Parallel()
	g := historytest.Genesis(4, 3, window)
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: time.Second})
	f.awaitArchive, f.followers = true, func() []string { return []string{"plain", "archive"} }
	for chain.Height() < 2*minHeights {
		f.add(chain.Next(nil))
	}
	f.Retain(chain.Height())
	f.check(f.Claim(0, 0))
	if f.check(f.Prune()); f.Base() != 0 || len(f.Laggards()) != 1 || f.Laggards()[0] != (Laggard{noArchive, minHeights}) {
		t.Fatalf("with no archive, history starts above %d, and waits for %v", f.Base(), f.Laggards())
	}
	f.check(f.Claim(1, 21))
	if f.check(f.Prune()); f.Base() != 20 || len(f.Laggards()) != 1 || f.Laggards()[0] != (Laggard{"archive", minHeights - 20}) {
		t.Fatalf("history starts above %d, and waits for %v", f.Base(), f.Laggards())
	}
}

func TestAPeerMayHavePrunedTheOldestHeightsUnlessAnArchiveLacksThem(t *testing.T) {
	t.Parallel()
	const last = 4 * minHeights
	g := historytest.Genesis(4, 3, window)
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{})
	f.followers = func() []string { return []string{"archive"} }
	for chain.Height() < last {
		f.add(chain.Next(nil))
	}
	pace := min(g.BlockInterval.Duration, time.Second)
	for _, c := range []struct {
		retention   Retention
		lacks, base format.Height
	}{
		{Retention{}, last + 1, 0},
		{Retention{Age: 2 * last * pace, Bytes: 1 << 40}, last + 1, 0},
		{Retention{Age: 8 * pruneSteps * pace}, last + 1, last - 8*(pruneSteps-1) - 1},
		{Retention{Age: 8 * pruneSteps * pace}, 11, 10},
		{Retention{Bytes: pruneSteps}, last + 1, last - minHeights},
		{Retention{Bytes: pruneSteps}, 1, 0},
	} {
		f.retention = c.retention
		f.check(f.Claim(0, c.lacks))
		if got, err := f.Lasting(); err != nil || !slices.Equal(got, heights.Above(c.base, last)) {
			t.Errorf("%+v: %v are to last: %v", c, got, err)
		}
	}
}

func TestAnArchiveClaimsAllThatItLacksAndAPeerMayHave(t *testing.T) {
	gap := layout{stretches: []stretch{{0, 10}, {50, growing}}}
	for name, c := range map[string]struct {
		layout              layout
		marks               marks
		first, oldest, want format.Height
	}{
		"the peer has yet to answer":        {layout: gap, want: 11},
		"it has a part of the gap":          {layout: gap, first: 30, oldest: 30, want: 30},
		"it has none of that":               {layout: gap, first: 51, oldest: 51, want: 101},
		"it starts above the archive's tip": {layout: gap, first: 200, oldest: 200, want: 200},
		"results are abandoned":             {layout: gap.doubted(60, 70), first: 51, oldest: 51, want: 61},
		"the peer lacks those too":          {layout: gap.doubted(60, 70), first: 51, oldest: 71, want: 101},
		"an application has skipped some":   {layout: gap, marks: marks{skipped: 90, checked: 80}, first: 51, oldest: 51, want: 81},
	} {
		held := Holdings{extent{layout: c.layout, last: 100}, []marks{c.marks}}
		if got := held.FirstLacking(c.first, c.oldest); got != c.want {
			t.Errorf("%s: it claims from %d, want %d", name, got, c.want)
		}
	}
}
