package pebblefs_test

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/pebblefs"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/history/historytest"
)

func options(disk vfs.FS, version pebble.FormatMajorVersion) *pebble.Options {
	return &pebble.Options{
		FS: pebblefs.Ordered(disk), Logger: pebblefs.Logger(slog.New(slog.DiscardHandler)), FormatMajorVersion: version,
		MemTableSize: 64 << 10, MaxManifestFileSize: 1, L0CompactionThreshold: 2,
	}
}

// The checks must take no sound store for a damaged one. Here a store is made, flushes, compacts,
// deletes ranges, changes its manifest and starts again, and the power fails before each write.
func TestAStoreOpensAfterAPowerLossAtAnyWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, version := range []pebble.FormatMajorVersion{pebble.FormatVirtualSSTables, pebble.FormatValueSeparation} {
		var losses []*vfs.MemFS
		random := rand.New(rand.NewPCG(1, 2))
		disk := historytest.WatchedDisk(func(memory *vfs.MemFS) {
			losses = append(losses, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		})
		must.Do(durable.MakeDir(disk, "/store"))
		key := func(n int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }
		for run := range 3 {
			db := must.Get(pebble.Open("/store", options(disk, version)))
			var sequence pebblefs.Sequence
			must.Do(sequence.Resume(db))
			for n := 12 * run; n < 12*(run+1); n++ {
				batch := db.NewBatch()
				must.Do(batch.Set(key(n), make([]byte, []int{10, 9_000, 20_000, 100, 70_000}[n%5]), nil))
				must.Do(sequence.Commit(batch, &pebble.WriteOptions{Sync: n%3 == 0}))
				if n%7 == 6 {
					must.Do(db.Excise(t.Context(), pebble.KeyRange{Start: key(0), End: key(n - n%2*4)}))
				}
			}
			must.Do(db.Close())
		}
		for i, loss := range losses {
			if err := pebblefs.CheckWhole("/store", options(loss, version)); err != nil {
				t.Fatalf("after a power loss at write %d: %v", i, err)
			}
			db := must.Get(pebble.Open("/store", options(loss, version)))
			must.Do(new(pebblefs.Sequence).Resume(db))
			must.Do(db.Close())
		}
	}
}
