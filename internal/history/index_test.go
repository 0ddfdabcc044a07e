package history

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
)

func TestATransactionIsPendingFromOrderingUntilItsResultIsHere(t *testing.T) {
	chain, f := start(t)
	single, doomed, lucky := chain.Tx(2, 1), chain.Tx(3, 0, 1), chain.Tx(window, 0, 2)
	f.expect(single.ID, Unknown)
	f.add(chain.Next([]*format.Tx{single, doomed, lucky}, 1, 2))
	f.expect(doomed.ID, Pending)
	f.expect(lucky.ID, Pending)
	for range 3 * window {
		f.add(chain.Next(chain.Traffic(8), 1))
		f.expect(single.ID, Pending)
	}
	if fate := f.expect(doomed.ID, Final); fate.Receipt(false).Outcome.Status != format.Expired || fate.Height != 4 {
		t.Errorf("the bundle that waited: %+v", fate.Receipt(false))
	}
	f.expect(lucky.ID, Final)

	h := f.add(chain.Next(nil), 1)
	if fate := f.expect(single.ID, Pending); fate.Height != chain.Height() || fate.Part != 1 {
		t.Errorf("settled elsewhere, and said to be in part %d of height %d", fate.Part, fate.Height)
	}
	f.check(f.AddResults(chain.Height(), 1, h.Results[1]))
	f.expect(single.ID, Final)
}

func TestAnIDThatSharesATagIsNotMistaken(t *testing.T) {
	chain, f := start(t)
	txs := []*format.Tx{chain.Tx(5, 0), chain.Tx(5, 1), chain.Tx(5, 2), chain.Tx(5, 0, 1), chain.Tx(5, 0, 2)}
	f.add(chain.Next(txs, 1), 2)
	for _, tx := range txs {
		twin := tx.ID
		twin[31] ^= 1
		if fate := f.expect(twin, Unknown); fate.Height != 0 {
			t.Errorf("an unknown transaction has the height %d", fate.Height)
		}
	}
}

func TestResultsThatWerePassedOverAreMissingUntilAddedOrAbandoned(t *testing.T) {
	g, disk := historytest.Genesis(4, 3, window), vfs.NewMem()
	chain, f := historytest.NewChain(g), open(t, g, disk, Retention{})
	expectMissing := func(part format.Part, want ...format.Height) {
		t.Helper()
		if got := must.Get(f.Missing(part, 2)); !slices.Equal(got, want) {
			t.Fatalf("part %d misses heights %v, want %v", part, got, want)
		}
	}
	f.add(chain.Next(chain.Traffic(3)))
	var heights []*historytest.Height
	for range 3 {
		heights = append(heights, f.add(chain.Next(chain.Traffic(3)), 0, 1))
	}
	expectMissing(0)
	f.check(f.Skip(0, 7))
	expectMissing(0, 2, 3)
	expectMissing(1)
	f.Retain(2)
	expectMissing(1, 2)

	lost, fetched := heights[0].Results[0][0].List[0].ID, heights[1].Results[0][0].List[0].ID
	f.expect(lost, Pending)
	f.check(f.AddResults(3, 0, heights[1].Results[0]))
	expectMissing(0, 2, 4)
	f.check(f.Abandon(2))
	f.close()

	f = open(t, g, disk, Retention{})
	expectMissing(0, 4)
	f.expect(lost, Pruned)
	f.expect(fetched, Final)
	_, err := f.Megablock(t.Context(), 2, false)
	if wantPruned(t, err, 3); f.Oldest() != 3 || f.Base() != 0 {
		t.Errorf("the oldest height is %d, and the base %d", f.Oldest(), f.Base())
	}
}

// A client signs anew on "unknown", so that answer must never be wrong, whatever
// was slow, pruned or restored.
func TestLookupAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		g := historytest.Genesis(2, 2, 4)
		chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: 1e9})
		defer f.close()
		var (
			all     []*format.Tx
			heights []*historytest.Height
			ordered = map[format.ID]format.Height{}
			settled = map[format.ID]format.Height{}
			away    = rapid.IntRange(0, 80).Draw(r, "away")
			back    = away + rapid.IntRange(0, 12).Draw(r, "absence")
			shapes  = rapid.SampledFrom([][]format.Part{{0}, {1}, {0, 1}, {7}})
		)
		for i := range max(back+1, rapid.IntRange(1, 100).Draw(r, "heights")) {
			tx := chain.Tx(format.Height(i+rapid.IntRange(0, 6).Draw(r, "expiry")), shapes.Draw(r, "legs")...)
			all = append(all, tx)
			resent := all[max(0, i-rapid.IntRange(0, 5).Draw(r, "resent"))]
			h := chain.Next([]*format.Tx{tx, resent}, rapid.SliceOfN(rapid.SampledFrom([]format.Part{0, 1}), 0, 2).Draw(r, "slow")...)
			heights = append(heights, h)
			for _, id := range slices.Concat(append(slices.Clone(h.Record.Placement.Segments), h.Record.Placement.Node)...) {
				ordered[id] = chain.Height()
			}
			for _, segment := range slices.Concat(append(slices.Clone(h.Results), h.NodeResults)...) {
				for _, result := range segment.List {
					settled[result.ID] = chain.Height()
				}
			}
			if i < away || i > back || away == back {
				f.add(h)
			} else if i == back {
				f.check(f.Install(f.stage(heights)))
			}
			f.Retain(chain.Height())
			if i%16 == 0 {
				f.check(f.Prune())
			}
		}
		for _, tx := range all {
			want := Unknown
			if settled[tx.ID] > 0 {
				want = Final
			} else if ordered[tx.ID] > 0 {
				want = Pending
			}
			mayBePruned := want == Final && ordered[tx.ID] < f.Oldest() || want == Unknown && tx.ID.Expiry() < f.Oldest()
			if mayBePruned && must.Get(f.Lookup(tx.ID)).State == Pruned {
				continue
			}
			f.expect(tx.ID, want)
		}
	})
}
