package store

import (
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/must"
)

var benchKeys = flag.Int("keys", 1_000_000, "the size of the state in benchmarks")

const benchWrites = 40_000

// An account has the sizes of the ledger's: a key of 41 bytes and a value of 24.
type account struct {
	key   [41]byte
	value [24]byte
}

func (a *account) at(index int, round uint64) (key, value []byte) {
	binary.BigEndian.PutUint64(a.key[33:], uint64(index))
	binary.BigEndian.PutUint64(a.value[:], round)
	return a.key[:], a.value[:]
}

func benchOptions(b *testing.B) Options {
	options := optionsFor(vfs.Default, nil)
	options.Dir, options.Keep = b.TempDir(), exactly(0)
	options.Genesis = func(g *Genesis) error {
		var a account
		for i := range *benchKeys {
			g.Set(a.at(i, 0))
		}
		return nil
	}
	return options
}

// transfers reads and writes uniformly chosen keys, two to an item.
func transfers(s *Store, parent protocol.Version, writes int) protocol.Version {
	d := must.Get(s.Begin(parent, 0, writes))
	var a account
	for i := range writes {
		key, value := a.at(rand.IntN(*benchKeys), uint64(parent))
		d.Get(key)
		if d.Set(key, value); i%2 == 1 {
			d.EndItem(true)
		}
	}
	id, _, err := d.Finish()
	return must.Get(id, err)
}

// A stopwatch adds up the wall time and the whole process's CPU time of one step.
type stopwatch struct{ wall, cpu time.Duration }

func processCPU() time.Duration {
	var usage syscall.Rusage
	must.Get(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (w *stopwatch) time(step func()) {
	start, cpu := time.Now(), processCPU()
	step()
	w.wall, w.cpu = w.wall+time.Since(start), w.cpu+processCPU()-cpu
}

func (w *stopwatch) report(b *testing.B, name string) {
	b.ReportMetric(w.wall.Seconds()*1000/float64(b.N), name+"-ms")
	b.ReportMetric(w.cpu.Seconds()*1000/float64(b.N), name+"-cpu-ms")
}

func reportMemory(b *testing.B, s *Store) {
	must.Get(0, s.saver.save())
	runtime.GC()
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	b.ReportMetric(float64(s.forest.Bytes()+int(heap.HeapAlloc))/float64(*benchKeys), "B/key")
}

// BenchmarkHeight times each step of a height of 40,000 uniform writes. Every
// fifth height is saved, and the saves' CPU time includes compactions only as
// far as those overlap them.
func BenchmarkHeight(b *testing.B) {
	for _, c := range []struct {
		name    string
		keep    int
		archive bool
	}{{"keep=0", 0, false}, {"keep=64", 64, false}, {"archive", 0, true}} {
		b.Run(c.name, func(b *testing.B) {
			options := benchOptions(b)
			options.Keep, options.Archive = exactly(c.keep), c.archive
			s := open(b, options)
			var execute, seal, commit, save stopwatch
			id, cpu := must.Get(s.Info()).Version, processCPU()
			for height := format.Height(1); b.Loop(); height++ {
				execute.time(func() { id = transfers(s, id, benchWrites) })
				seal.time(func() { must.Get(s.Seal(id)) })
				commit.time(func() { must.Get(s.Commit(b.Context(), id, height)) })
				if height%5 == 0 {
					save.time(func() { must.Get(0, s.saver.save()) })
				}
			}
			b.ReportMetric((processCPU()-cpu).Seconds()*1000/float64(b.N), "all-cpu-ms")
			execute.report(b, "execute")
			seal.report(b, "seal")
			commit.report(b, "commit")
			save.report(b, "save")
			reportMemory(b, s)
		})
	}
}

// BenchmarkReplay chains 32 unsealed heights, and seals and commits the last.
func BenchmarkReplay(b *testing.B) {
	const heights = 32
	s := open(b, benchOptions(b))
	id := must.Get(s.Info()).Version
	for height := format.Height(heights); b.Loop(); height += heights {
		for range heights {
			parent := id
			id = transfers(s, parent, benchWrites)
			s.Release(parent)
		}
		must.Get(s.Commit(b.Context(), id, height))
	}
	b.ReportMetric(float64(b.N*heights*benchWrites)/b.Elapsed().Seconds(), "writes/s")
}

// BenchmarkPasses chains 5,000 versions of 8 writes, as a proposer's passes do.
func BenchmarkPasses(b *testing.B) {
	const passes = 5000
	s := open(b, benchOptions(b))
	for b.Loop() {
		id := must.Get(s.Info()).Version
		for range passes {
			parent := id
			id = transfers(s, parent, 8)
			s.Release(parent)
		}
		s.Release(id)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*passes), "ns/pass")
}

func BenchmarkProve(b *testing.B) {
	reader, release, _ := open(b, benchOptions(b)).Read(0)
	defer release()
	var a account
	var size int
	for b.Loop() {
		key, _ := a.at(rand.IntN(*benchKeys), 0)
		_, encoded, err := reader.Prove(key)
		size = len(must.Get(encoded, err))
	}
	b.ReportMetric(float64(size), "B/proof")
}

// BenchmarkStart times the three ways to come by a state.
func BenchmarkStart(b *testing.B) {
	var genesis, restart, export, imports stopwatch
	for b.Loop() {
		options := benchOptions(b)
		var s *Store
		genesis.time(func() { s = must.Get(Open(options)) })
		must.Get(0, s.Close())
		restart.time(func() { s = must.Get(Open(options)) })

		options.Dir, options.Genesis = b.TempDir(), func(*Genesis) error { return nil }
		other, root := must.Get(Open(options)), must.Get(s.Info()).Root
		commit(b, s, nil)
		held := must.Get(other.HeldRanges())
		for plan := ranges.Begin(held.Ranges, 0, 1, 0); !plan.Done(); {
			w, _ := plan.Next(1)
			var data []byte
			export.time(func() { data = must.Get(s.ExportRange(w)).Data })
			imports.time(func() { advance(plan, w, must.Get(other.ImportRange(w, root, data))) })
		}
		imports.time(func() { must.Do(other.CommitRanges(b.Context(), 1, root)) })
		must.Get(0, s.Close())
		must.Get(0, other.Close())
	}
	genesis.report(b, "genesis")
	restart.report(b, "restart")
	export.report(b, "export")
	imports.report(b, "import")
}

// BenchmarkPastProof proves keys ten minutes back, after the ledger's share of 30,000 transactions
// a second: 27,000 writes, of which hot accounts take many.
func BenchmarkPastProof(b *testing.B) {
	const heights, writes, saveEvery = 2400, 27_000 / 4, 20
	options := benchOptions(b)
	options.Reach = Reach{Heights: heights, Bytes: 1 << 40}
	s := open(b, options)
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, uint64(*benchKeys-1))
	var a account
	var commit, save stopwatch
	roots := []trie.Hash{must.Get(s.Info()).Root}
	for height := format.Height(1); height <= heights; height++ {
		d := must.Get(s.Begin(must.Get(s.Info()).Version, 0, writes))
		for range writes {
			d.Set(a.at(int(zipf.Uint64()), uint64(height)))
		}
		d.EndItem(true)
		id, _, err := d.Finish()
		roots = append(roots, must.Get(s.Seal(must.Get(id, err))))
		commit.time(func() { must.Get(s.Commit(b.Context(), id, height)) })
		if height%saveEvery == 0 {
			save.time(func() { must.Do(s.saver.save()) })
		}
	}
	for b.Loop() {
		height := rand.N[format.Height](5 * saveEvery)
		reader, release, err := s.Read(height)
		key, _ := a.at(rand.IntN(*benchKeys), 0)
		value, encoded, err := must.Get(reader, err).Prove(key)
		must.Do(errors.Join(err, proof.Verify(roots[height], key, value, encoded)))
		release()
	}
	var size int64
	for _, segment := range s.saver.disk.log.segments {
		size += segment.bytes
	}
	b.ReportMetric(float64(size)/1e6, "log-MB")
	b.ReportMetric(commit.wall.Seconds()*1000/heights, "commit-ms")
	b.ReportMetric(save.cpu.Seconds()*1000/heights, "save-cpu-ms")
}

// BenchmarkWrites serves what a copy has missed in 30 s at 30,000 uniform writes a second.
func BenchmarkWrites(b *testing.B) {
	const heights, heightsEachSave = 200, 36
	options := benchOptions(b)
	options.Reach = Reach{Heights: heights, Bytes: 1 << 30}
	s := open(b, options)
	for height := format.Height(1); height <= heights; height++ {
		must.Get(s.Commit(b.Context(), transfers(s, must.Get(s.Info()).Version, 4500), height))
		if height%heightsEachSave == 0 {
			must.Do(s.saver.save())
		}
	}
	var merge stopwatch
	for b.Loop() {
		merge.time(func() {
			for plan := ranges.Begin(ranges.Uniform[format.Height](3), 0, heights-2, 0); !plan.Done(); {
				w, _ := plan.Next(0)
				advance(plan, w, trie.RangeKind(must.Get(s.ExportRange(w)).Data[0]) == trie.RangeLarge)
			}
		})
	}
	merge.report(b, "merge")
}
