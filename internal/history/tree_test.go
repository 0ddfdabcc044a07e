package history

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
)

// A grove is a chain of format 4, whose charter is announced at some height, and a store for it.
type grove struct {
	*fixture
	chain     *historytest.Chain
	heights   []*historytest.Height
	announced format.Height
}

func newGrove(t *testing.T, announced format.Height, retention Retention) *grove {
	g := historytest.Genesis(4, 1, window)
	g.Format = genesis.Format4
	return &grove{fixture: open(t, g, vfs.NewMem(), retention), chain: historytest.NewChain(g), announced: announced}
}

// grow takes the chain to a height, and the store too if it follows.
func (g *grove) grow(top format.Height, follows bool) {
	for g.chain.Height() < top {
		var txs []*format.Tx
		if g.chain.Height()+1 == g.announced {
			txs = g.chain.Adoption()
		}
		if g.heights = append(g.heights, g.chain.Next(txs)); follows {
			g.add(g.heights[len(g.heights)-1])
		}
	}
}

// proves reports whether the store proves a height under its last. Any proof must be true, and any failure a [PrunedError].
func (g *grove) proves(height format.Height) bool {
	g.t.Helper()
	last, _ := g.Last()
	anchor := must.Get(g.Certificate(last))
	proof, err := g.ProveHeight(height, anchor)
	if _, pruned := errors.AsType[*PrunedError](err); pruned {
		return false
	}
	g.check(err)
	h, tree := g.heights[height-1], must.Get(format.ParseHeightTree(proof.Tree.Value))
	leads := proof.LeadsTo(tree.Root()) || proof.LeadsTo(g.Book().HeightRootOver(height, g.Book().Newest()))
	if !leads || proof.Leaf != h.Manifest.Leaf(h.HeaderTime) || !proof.Tree.Proves(format.HeightsPart, anchor.Manifest.Node.Root) {
		g.t.Fatalf("the proof of height %d under height %d is false", height, last)
	}
	return true
}

func (g *grove) wantProofs(from, to format.Height, want bool) {
	g.t.Helper()
	for height := from; height <= to; height++ {
		if g.proves(height) != want {
			g.t.Fatalf("that height %d has a proof is %v", height, !want)
		}
	}
}

func TestAStoreThatPrunesProvesEveryHeightThatItKeeps(t *testing.T) {
	g := newGrove(t, 3, Retention{Age: 100 * time.Second})
	g.grow(300, true)
	g.wantProofs(1, 299, true)
	g.Retain(300)
	g.check(g.Prune())
	g.wantProofs(1, g.Oldest()-window-2, false)
	g.wantProofs(g.Oldest(), 299, true)
}

// Below a gap, only the heights that a charter covers have a path until the gap is filled.
func TestProofsAfterASnapshotAndItsBackfill(t *testing.T) {
	g := newGrove(t, 30, Retention{})
	g.grow(50, true)
	g.grow(200, false)
	g.check(g.Install(g.stage(g.heights)))
	g.grow(210, true)
	g.wantProofs(1, 29, true)
	g.wantProofs(30, 200-window, false)
	g.wantProofs(200, 209, true)
	for g.backfill(g.heights, 7) {
	}
	g.wantProofs(1, 209, true)
}

func TestEarlierHeightsThatAreFetchedAgainGetTheirEntriesAgain(t *testing.T) {
	for name, placeStays := range map[string]bool{"by this release": false, "by an earlier one": true} {
		g, disk := historytest.Genesis(4, 1, window), vfs.NewMem()
		old := &grove{fixture: open(t, g, disk, Retention{Age: time.Second}), chain: historytest.NewChain(g)}
		old.grow(3*minHeights, true)
		tree := format.NewHeightTree(1)
		for _, h := range old.heights[:2*minHeights] {
			tree = tree.With(h.Manifest.Leaf(h.HeaderTime).Hash())
		}
		index := func(f *fixture) {
			for must.Get(f.indexEarlierStep(tree.Root())) {
			}
			for height := format.Height(1); tree.Root().Covers(height); height++ {
				if _, err := f.path(height, tree.Root()); err != nil {
					t.Fatalf("%s: height %d: %v", name, height, err)
				}
			}
		}
		index(old.fixture)
		old.Retain(old.chain.Height())
		old.check(old.Prune())
		old.close()

		archive := open(t, g, disk, Retention{})
		for archive.backfill(old.heights, 50) {
		}
		if placeStays {
			archive.check(archive.db.commit(func(b *pebble.Batch) { set(b, earlierKey, tree.Encode()) }))
		}
		index(archive)
	}
}
