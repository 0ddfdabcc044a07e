package history

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/rules/order"
)

func TestPruningByAge(t *testing.T) {
	g := historytest.Genesis(4, 3, window)
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{Age: 100 * time.Second})
	first := chain.Tx(3, 0)
	f.add(chain.Next([]*format.Tx{first}))
	for chain.Height() < 300 {
		f.add(chain.Next(chain.Traffic(20)))
	}
	for _, step := range []struct{ durable, oldest format.Height }{{0, 1}, {50, 51}, {300, 200}} {
		f.Retain(step.durable)
		if f.check(f.Prune()); f.Oldest() != step.oldest {
			t.Fatalf("with applications durable at %d the oldest height is %d, want %d", step.durable, f.Oldest(), step.oldest)
		}
		if want := step.durable < 300; (f.overdue > 0) != want {
			t.Errorf("with applications durable at %d, %d heights are overdue", step.durable, f.overdue)
		}
		must.Get(f.Megablock(t.Context(), step.oldest, true))
	}
	_, err := f.Megablock(t.Context(), 199, false)
	wantPruned(t, err, 200)
	_, err = f.Certificate(1)
	wantPruned(t, err, 200)
	f.expect(first.ID, Pruned)
	f.expect(chain.Tx(150, 0).ID, Pruned)
	f.expect(chain.Tx(200, 0).ID, Unknown)
}

func TestPruningSparesWorkThatWaits(t *testing.T) {
	g, fs := historytest.Genesis(4, 3, window), vfs.NewMem()
	chain, f := historytest.NewChain(g), open(t, g, fs, Retention{Bytes: 1})
	stuck := chain.Tx(3, 2)
	f.add(chain.Next([]*format.Tx{stuck}, 2))
	for chain.Height() < 200 {
		f.add(chain.Next(chain.Traffic(50), 2))
		f.Retain(chain.Height())
		f.check(f.Prune())
	}
	if want := chain.Height() - minHeights + 1; f.Oldest() != want {
		t.Fatalf("the oldest height is %d, want %d", f.Oldest(), want)
	}
	if f.overdue == 0 {
		t.Error("nothing says that the disk is filling")
	}
	f.close()

	f = open(t, g, fs, Retention{})
	f.expect(stuck.ID, Pending)
	must.Get(order.Restore(g, must.Get(f.Certificate(200)).Manifest, f))
	f.add(chain.Next(nil))
	f.expect(stuck.ID, Final)
	must.Get(f.Megablock(t.Context(), 201, true))
}

func TestDiskStaysWithinItsRetention(t *testing.T) {
	slowtest.SkipIfShort(t)
	const retention = 48 << 20
	g := historytest.Genesis(4, 3, window)
	chain, f := historytest.NewChain(g), open(t, g, vfs.Default, Retention{Bytes: retention})
	for chain.Height() < 600 {
		f.add(chain.Next(chain.Traffic(1000)))
		f.Retain(chain.Height())
		if chain.Height()%20 != 0 {
			continue
		}
		// Without this the size would depend on how busy the machine is.
		f.check(f.db.pebble.Flush())
		f.check(f.Prune())
		f.db.pebble.TestOnlyWaitForCleaning()
		if size := f.Size(); size > retention*5/4 || f.overdue > 0 {
			t.Fatalf("%d MiB at height %d, from height %d", size>>20, chain.Height(), f.Oldest())
		}
	}
	if kept := chain.Height() - f.Oldest(); kept <= minHeights {
		t.Errorf("only %d heights are kept in %d MiB", kept, f.Size()>>20)
	}
}

// A pruning that frees no file of the batch log is followed by another, so the files must be small beside the retention.
func TestASmallRetentionStaysMostlyFull(t *testing.T) {
	slowtest.SkipIfShort(t)
	retention := Retention{Bytes: 32 << 20}
	g := historytest.Genesis(4, 3, window)
	chain, f := historytest.NewChain(g), openWithFiles(t, g, vfs.NewMem(), retention, retention.LogFileBytes())
	var fitted format.Height
	for f.Base() == 0 || chain.Height() < fitted*3/2 {
		if f.Base() == 0 {
			fitted = chain.Height()
		}
		for range 10 {
			f.add(chain.Next(chain.Traffic(200)))
		}
		// Without this the size would depend on how busy the machine is.
		f.check(f.db.flush())
		f.Retain(chain.Height())
		for range 4 { // A node prunes far more often than its history turns over.
			f.check(f.Prune())
		}
		if kept := chain.Height() - f.Base(); kept < fitted/2 || f.Size() > 2*retention.Bytes {
			t.Fatalf("%d heights are kept in %d MiB, where %d have fitted", kept, f.Size()>>20, fitted)
		}
	}
}

// The window below the base stays on the disk, so the base must go a window past a burst.
func TestABurstIsPrunedWithoutTheLightHeightsAfterIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	const retention, burst, window = 64 << 20, 30, 40
	g := historytest.Genesis(4, 3, window)
	chain, f := historytest.NewChain(g), openWithFiles(t, g, vfs.Default, Retention{Bytes: retention}, 1<<20)
	for chain.Height() < burst {
		f.add(chain.Next(chain.Traffic(10_000)))
	}
	for chain.Height() < 400 {
		f.add(chain.Next(chain.Traffic(1)))
		if f.Retain(chain.Height()); chain.Height()%10 == 0 {
			f.check(f.db.pebble.Flush())
			f.check(f.Prune())
			f.db.pebble.TestOnlyWaitForCleaning()
		}
	}
	if size := f.Size(); size > retention || f.Oldest() > burst+window+1 {
		t.Errorf("%d MiB are kept, from height %d", size>>20, f.Oldest())
	}
}
