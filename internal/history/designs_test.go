package history

import (
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/rules/order"
)

// A span is an entry of an index by bytes. Its batches lie in one file that stays
// open, which flatters it: the batch log would have to find and open each.
type span struct {
	batch        format.Hash
	offset, size int
	checksum     uint32
}

// BenchmarkLateWork compares ways to read the work that waited in 24 cuts of 30,000 transactions.
func BenchmarkLateWork(b *testing.B) {
	for _, shape := range []struct {
		name  string
		every int
		legs  []format.Part
	}{
		{"one bundle a cut", 30_000, []format.Part{0, 1}},
		{"200 bundles a cut", 150, []format.Part{0, 1}},
		{"a segment of a twelfth", 12, []format.Part{1}},
	} {
		chain := historytest.NewChain(historytest.Genesis(4, 2, 60))
		f := openWithFiles(b, chain.Genesis, vfs.Default, Retention{}, 64<<20)
		flat, offset := must.Get(os.Create(filepath.Join(b.TempDir(), "flat"))), 0
		var (
			spans []span
			slots []map[order.Slot][]byte
		)
		for range 24 {
			txs := make([]*format.Tx, 30_000)
			for i := range txs {
				if txs[i] = chain.Tx(60, 0); i%shape.every == 0 {
					txs[i] = chain.Tx(60, shape.legs...)
				}
			}
			h, i := f.add(chain.Next(txs, 1)), 0
			slots = append(slots, must.Get(h.Record.Leftovers(chain.Genesis, func() ([]*format.Batch, error) { return h.Batches, nil })))
			for _, batch := range h.Batches {
				var data []byte
				for _, tx := range batch.Txs {
					if i++; (i-1)%shape.every == 0 {
						spans = append(spans, span{batch.Digest, offset + len(data), len(tx.Bytes), crc32.ChecksumIEEE(tx.Bytes)})
					}
					data = append(data, tx.Bytes...)
				}
				offset += must.Get(flat.Write(data))
			}
		}
		f.check(f.db.pebble.Flush())
		f.forget(chain.Height())

		for _, way := range []struct {
			name string
			read func()
		}{
			{"whole cuts", func() {
				for height := range chain.Height() {
					must.Get(loadBatches(f.logs, must.Get(f.Digests(height+1))))
				}
			}},
			{"index of batches", func() {
				for i, s := range spans {
					if i == 0 || s.batch != spans[i-1].batch {
						must.Get(loadBatches(f.logs, []format.Hash{s.batch}))
					}
				}
			}},
			{"index of bytes", func() {
				for _, s := range spans {
					tx := make([]byte, s.size)
					if must.Get(flat.ReadAt(tx, int64(s.offset))); crc32.ChecksumIEEE(tx) != s.checksum {
						b.Fatal("a wrong checksum")
					}
					must.Get(format.ParseTx(tx))
				}
			}},
			{"copies", func() {
				for i, left := range slots {
					for slot := range left {
						must.Get(order.ReadLeftover(f, format.Height(i+1), slot))
					}
				}
			}},
		} {
			b.Run(shape.name+"/"+way.name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					way.read()
				}
			})
		}
		f.check(flat.Close())
		f.close()
	}
}

// BenchmarkLateWrite measures what the copies cost, when all of a cut waits for one height and when none does.
func BenchmarkLateWrite(b *testing.B) {
	for name, slow := range map[string][]format.Part{"none late": nil, "all late": {0, 1}} {
		chain := historytest.NewChain(historytest.Genesis(4, 2, 60))
		var heights []*historytest.Height
		for range 20 {
			heights = append(heights, chain.Next(chain.Traffic(4000), slow...), chain.Next(nil))
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f := openWithFiles(b, chain.Genesis, vfs.Default, Retention{}, 64<<20)
				began := cpuTime()
				for _, h := range heights {
					h.Write(b, f.Store)
				}
				f.check(f.db.pebble.Flush())
				b.ReportMetric(float64((cpuTime()-began).Nanoseconds())/80_000, "cpu-ns/tx")
				b.ReportMetric(float64(f.db.pebble.Metrics().Total().TablesSize)/80_000, "stored-B/tx")
				f.close()
			}
		})
	}
}
