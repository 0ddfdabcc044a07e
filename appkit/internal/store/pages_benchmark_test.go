package store

import (
	"encoding/binary"
	"flag"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/base/must"
)

var (
	benchMemory  = flag.Int64("memory", 384, "the MiB of the state that BenchmarkPages keeps in memory")
	benchUniform = flag.Bool("uniform", false, "whether BenchmarkPages draws all keys alike, and not by Zipf's law")
)

// BenchmarkPages runs the ledger's share of 30,000 transactions a second as fast as it can: each iteration is a height
// of 6,750 increments, and every 20th is saved. It then restarts, and proves the hottest keys and some others.
func BenchmarkPages(b *testing.B) {
	const writes, readers = 6750, 16
	options := benchOptions(b)
	options.Keep, options.Memory = exactly(120), *benchMemory<<20
	start := time.Now()
	s := open(b, options)
	genesis := time.Since(start)

	draw := func() int { return int(math.Pow(float64(*benchKeys+1), rand.Float64())) - 1 }
	if *benchUniform {
		draw = func() int { return rand.IntN(*benchKeys) }
	}
	var fetch, execute, seal stopwatch
	var seals []time.Duration
	watched := func(index int) bool { return index < 100 || index%9973 == 0 }
	want, indexes := map[int]uint64{}, make([]int, writes)
	id, cpu, height := must.Get(s.Info()).Version, processCPU(), format.Height(0)
	for b.Loop() {
		for i := range indexes {
			if indexes[i] = draw(); watched(indexes[i]) {
				want[indexes[i]]++
			}
		}
		fetch.time(func() {
			var reading sync.WaitGroup
			for some := range slices.Chunk(indexes, writes/readers) {
				reading.Go(func() {
					accounts, keys := make([]account, len(some)), make([][]byte, len(some))
					for i, index := range some {
						keys[i], _ = accounts[i].at(index, 0)
					}
					s.forest.Fetch(keys)
				})
			}
			reading.Wait()
		})
		execute.time(func() {
			d := must.Get(s.Begin(id, 0, writes))
			var a account
			for _, index := range indexes {
				key, _ := a.at(index, 0)
				d.Set(a.at(index, binary.BigEndian.Uint64(d.Get(key))+1))
				d.EndItem(true)
			}
			next, _, err := d.Finish()
			id = must.Get(next, err)
		})
		before := seal.wall
		seal.time(func() { must.Get(s.Seal(id)) })
		seals, height = append(seals, seal.wall-before), height+1
		if must.Get(s.Commit(b.Context(), id, height)); height%20 == 0 {
			must.Do(s.saver.save())
		}
	}
	b.ReportMetric((processCPU()-cpu).Seconds()*1000/float64(b.N), "all-cpu-ms")
	fetch.report(b, "fetch")
	execute.report(b, "execute")
	seal.report(b, "seal")
	slices.Sort(seals)
	b.ReportMetric(seals[len(seals)*99/100].Seconds()*1000, "seal-p99-ms")
	runtime.GC()
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	b.ReportMetric(float64(s.forest.Bytes()+int(heap.HeapAlloc))/(1<<20), "MiB")

	b.ReportMetric(float64(s.saver.disk.db.Metrics().Total().TableBytesCompacted)/1e9, "compacted-GB")
	root := must.Get(s.Info()).Root
	must.Do(s.Close())
	b.ReportMetric(float64(s.sweeper.sweeps), "sweeps")
	start = time.Now()
	s = open(b, options)
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	b.ReportMetric(genesis.Seconds(), "genesis-s")
	b.ReportMetric(float64(bytesUnder(options.Dir))/1e9, "disk-GB")
	reader, release, err := s.Read(height)
	must.Do(err)
	defer release()
	var a account
	for index := range *benchKeys {
		if watched(index) {
			key, value := a.at(index, want[index])
			_, encoded, err := reader.Prove(key)
			must.Do(proof.Verify(root, key, value, must.Get(encoded, err)))
		}
	}
}

func bytesUnder(dir string) (size int64) {
	must.Do(filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil { // A compaction may have removed it.
			size += info.Size()
		}
		return nil
	}))
	return size
}
