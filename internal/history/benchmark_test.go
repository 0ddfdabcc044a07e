//go:build unix

package history

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
)

const fullHeight = 30_000

func fullHeights(n int) (*historytest.Chain, []*historytest.Height) {
	chain, heights := historytest.NewChain(historytest.Genesis(4, 12, 60)), make([]*historytest.Height, n)
	for i := range heights {
		heights[i] = chain.Next(chain.Traffic(fullHeight))
	}
	return chain, heights
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWrite measures the CPU that full heights cost, with syncs, flushes and
// compactions. The last case is the index that this package does without.
func BenchmarkWrite(b *testing.B) {
	chain, heights := fullHeights(120)
	for _, way := range []struct {
		name  string
		write func(*fixture, *historytest.Height)
	}{
		{"all", func(f *fixture, h *historytest.Height) { h.Write(b, f.Store) }},
		{"index", func(f *fixture, h *historytest.Height) {
			f.check(f.db.commit(func(batch *pebble.Batch) { writeIndex(batch, h.Record, h.NodeResults) }))
		}},
		{"key for each", func(f *fixture, h *historytest.Height) {
			f.check(f.db.commit(func(batch *pebble.Batch) {
				for _, b := range h.Batches {
					for _, tx := range b.Txs {
						set(batch, tx.ID[:], tx.ID[:entryBytes])
					}
				}
			}))
		}},
	} {
		b.Run(way.name, func(b *testing.B) {
			for b.Loop() {
				f, began := open(b, chain.Genesis, vfs.Default, Retention{}), cpuTime()
				for _, h := range heights {
					way.write(f, h)
					f.check(f.Sync())
				}
				f.check(f.db.pebble.Flush())
				txs, total := float64(len(heights)*fullHeight), f.db.pebble.Metrics().Total()
				b.ReportMetric(float64(cpuTime()-began)/txs, "cpu-ns/tx")
				b.ReportMetric(float64(total.TablesSize)/txs, "disk-B/tx")
				b.ReportMetric(total.WriteAmp(), "write-amp")
				f.close()
			}
		})
	}
}

func BenchmarkLookup(b *testing.B) {
	chain, heights := fullHeights(120)
	f := open(b, chain.Genesis, vfs.Default, Retention{})
	for _, h := range heights {
		h.Write(b, f.Store)
	}
	from := func(heights []*historytest.Height) format.ID {
		batches := heights[rand.IntN(len(heights))].Batches
		txs := batches[rand.IntN(len(batches))].Txs
		return txs[rand.IntN(len(txs))].ID
	}
	b.Run("recent", func(b *testing.B) {
		for b.Loop() {
			must.Get(f.Lookup(from(heights[110:]))).Receipt(true)
		}
	})
	b.Run("unknown", func(b *testing.B) {
		for b.Loop() {
			id := from(heights)
			id[9]++
			must.Get(f.Lookup(id))
		}
	})
	for name, prove := range map[string]bool{"old": false, "old with proof": true} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must.Get(f.Lookup(from(heights))).Receipt(prove)
			}
		})
	}
}
