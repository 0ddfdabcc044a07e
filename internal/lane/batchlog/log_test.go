package batchlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/disktest"
)

func entry(i int) Entry {
	b := bytes.Repeat(fmt.Append(nil, "entry ", i), 1+i%20)
	return Entry{Digest: format.Sum(b), Bytes: b, Until: format.Height(i)}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, dir string, options Options) *Log {
	t.Helper()
	l, err := Open(dir, options)
	must(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func fill(t testing.TB, l *Log, from, to int) {
	t.Helper()
	for i := from; i < to; i++ {
		must(t, l.Put(entry(i)))
		must(t, l.rotate())
	}
}

// has reports whether entry i is there, and fails the test if it is there but wrong.
func has(t testing.TB, l *Log, i int) bool {
	got, err := l.Get(entry(i).Digest)
	if err == nil && !bytes.Equal(got.Bytes, entry(i).Bytes) {
		t.Errorf("entry %d is %q", i, got.Bytes)
	}
	return err == nil
}

func count(t testing.TB, l *Log, from, to int) (n int) {
	for i := from; i < to; i++ {
		if has(t, l, i) {
			n++
		}
	}
	return n
}

func TestConcurrentUseAndReopening(t *testing.T) {
	dir, options := t.TempDir(), Options{FileBytes: 32 << 10}
	l := open(t, dir, options)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- l.Run(ctx) }()
	var writers sync.WaitGroup
	for w := range 4 {
		writers.Go(func() {
			for i := w * 300; i < (w+1)*300; i++ {
				if err := l.Put(entry(i)); err != nil || !has(t, l, i) || i%50 == 0 && l.Sync() != nil {
					t.Errorf("entry %d failed", i)
				}
			}
		})
	}
	writers.Wait()
	cancel()
	must(t, errors.Join(<-done, l.Close()))
	if n := count(t, open(t, dir, options), 0, 2400); n != 1200 {
		t.Errorf("found %d entries of 1200", n)
	}
}

func TestAPutOfManyWritesIsWhole(t *testing.T) {
	const many = 3 * writeBytes / headerBytes
	var entries []Entry
	for i := range many {
		entries = append(entries, entry(i))
	}
	dir := t.TempDir()
	l := open(t, dir, Options{})
	must(t, l.Put(entries...))
	if cap(l.buffer) > 2*writeBytes {
		t.Errorf("its buffer has grown to %d bytes", cap(l.buffer))
	}
	before := count(t, l, 0, many)
	must(t, l.Close())
	if after := count(t, open(t, dir, Options{}), 0, many); before != many || after != many {
		t.Errorf("of %d entries it has %d, and %d once it is opened again", many, before, after)
	}
}

func TestPruneKeepsWhatIsStillNeeded(t *testing.T) {
	l := open(t, t.TempDir(), Options{FileBytes: 4 << 10})
	fill(t, l, 0, 300)
	renewed := entry(3)
	renewed.Until = 1000
	must(t, l.Put(renewed))
	fill(t, l, 300, 600)
	before := l.Size()
	must(t, l.Prune(500))
	if !has(t, l, 3) || has(t, l, 4) || count(t, l, 500, 600) != 100 || l.Size() > before/2 {
		t.Errorf("wrong entries are left, in %d bytes of %d", l.Size(), before)
	}
}

func TestAFileThatNeverFillsIsPrunedToo(t *testing.T) {
	l := open(t, t.TempDir(), Options{})
	fill(t, l, 0, 10)
	for range 2 {
		must(t, l.Prune(10))
		must(t, l.rotate())
	}
	if l.Size() != 0 {
		t.Errorf("%d bytes are left", l.Size())
	}
}

// The n-th write or sync fails, for every n. Then the power fails too.
func TestFaultAtEveryWrite(t *testing.T) {
	for n, faulted := 0, true; faulted; n++ {
		disk, operations := vfs.NewCrashableMem(), 0
		faulty := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
				if operations++; operations == n+1 {
					return errorfs.ErrInjected
				}
			}
			return nil
		}))
		durable := 0
		if l, err := Open("/log", Options{FS: faulty, FileBytes: 1 << 10}); err == nil {
			for i := 0; i < 40; i++ {
				// Errors are ignored on purpose: no later Sync may cover up for one.
				_ = l.Put(entry(i))
				_ = l.fail(l.rotate())
				if i%3 == 0 && l.Sync() == nil {
					durable = i + 1
				}
			}
		}
		faulted = operations > n
		for _, kept := range []int{0, 50} {
			crashed := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rand.New(rand.NewPCG(uint64(n), 0))})
			l := open(t, "/log", Options{FS: crashed})
			if count(t, l, durable, 40); count(t, l, 0, durable) != durable {
				t.Fatalf("fault at operation %d lost synced entries", n)
			}
		}
	}
}

func TestSyncEntriesWaitsOnlyForItsOwn(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := open(t, "/log", Options{FS: disk})
	survivors := func() *Log { return open(t, "/log", Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}) }
	must(t, l.Put(entry(1)))
	must(t, l.SyncEntries(entry(1).Digest))
	must(t, l.Put(entry(2)))
	must(t, l.SyncEntries(entry(1).Digest))
	if after := survivors(); !has(t, after, 1) || has(t, after, 2) {
		t.Errorf("the first entry survived: %t; the second: %t", has(t, after, 1), has(t, after, 2))
	}

	longer := entry(1)
	longer.Until = 99
	must(t, l.Put(longer))
	must(t, l.SyncEntries(longer.Digest))
	if got, err := survivors().Get(longer.Digest); err != nil || got.Until != longer.Until || len(l.unsynced) > 0 {
		t.Errorf("put again, it is kept until %d: %v", got.Until, err)
	}
}

func TestFailedSyncStopsRun(t *testing.T) {
	l := open(t, "/log", Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	}))})
	must(t, l.Put(entry(1)))
	for _, err := range []error{l.Sync(), l.Put(entry(2)), l.Run(t.Context())} {
		if !errors.Is(err, errorfs.ErrInjected) {
			t.Errorf("got %v", err)
		}
	}
}

func TestDamageCostsOnlyTheEntriesThatItTouches(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		dir, options := t.TempDir(), Options{FileBytes: 8 << 10}
		l := open(t, dir, options)
		fill(t, l, 0, 100)
		must(t, l.Close())
		paths, _ := filepath.Glob(filepath.Join(dir, "*"))
		path := paths[random.IntN(len(paths))]
		data, err := os.ReadFile(path)
		must(t, err)
		data[random.IntN(len(data))] ^= 0xff
		must(t, os.WriteFile(path, data, 0o600))

		l = open(t, dir, options)
		if n := count(t, l, 0, 100); n < 99 {
			t.Fatalf("one byte of %s cost %d entries", path, 100-n)
		}
		if fill(t, l, 0, 100); count(t, l, 0, 100) != 100 {
			t.Fatal("putting a damaged entry again did not mend it")
		}
	}
}

func TestRecordPlantedInATornOneIsNotFound(t *testing.T) {
	planted := appendRecord(nil, 0, entry(1))
	data := appendRecord(nil, 0x5a17, Entry{Bytes: append(planted, "more"...)})
	scan(data[:len(data)-1], 0x5a17, func(e Entry, _ int64) { t.Errorf("found %q", e.Bytes) })
}

func FuzzFiles(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, 1, entry(1)), 1, entry(2)))
	f.Add(encodeIndex(map[format.Hash]place{{1}: {0, 60}}, 60, 1, 1)[rowBytes:])
	f.Fuzz(func(t *testing.T, data []byte) {
		scan(data, 1, func(e Entry, offset int64) {
			if !bytes.HasPrefix(data[offset:], appendRecord(nil, 1, e)) {
				t.Error("a record has two encodings")
			}
		})
		if x := parseIndex(data, 1); x != nil {
			x.page(format.Hash{1})
		}
	})
}

// BenchmarkLog works on 100 files of as many entries as full ones would hold.
func BenchmarkLog(b *testing.B) {
	const files, perFile = 100, DefaultFileBytes / 4096
	small := func(i int) Entry { return Entry{Digest: format.Sum(fmt.Append(nil, i))} }
	dir, options := b.TempDir(), Options{FileBytes: perFile * headerBytes}
	l := open(b, dir, options)
	for file := range files {
		entries := make([]Entry, perFile)
		for i := range entries {
			entries[i] = small(file*perFile + i)
		}
		must(b, errors.Join(l.Put(entries...), l.rotate()))
	}
	for name, pick := range map[string]func(int) int{
		"get in order":  func(i int) int { return i % (files * perFile) },
		"get at random": func(int) int { return rand.IntN(files * perFile) },
		"get missing":   func(i int) int { return -1 - i },
	} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				_, _ = l.Get(small(pick(i)).Digest)
			}
		})
	}
	must(b, l.Close())
	b.Run("open", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			l, err := Open(dir, options)
			must(b, errors.Join(err, l.Close()))
		}
	})
}

func TestWhatARestartFindsAfterAFailedSyncSurvivesAPowerLoss(t *testing.T) {
	disk := disktest.NewForgetful()
	l := open(t, "/log", Options{FS: disk})
	fill(t, l, 0, 10)
	disk.FailNextSync()
	if l.Sync() == nil {
		t.Fatal("the sync has not failed")
	}
	found := count(t, open(t, "/log", Options{FS: disk}), 0, 10)
	if kept := count(t, open(t, "/log", Options{FS: disk.PowerLoss()}), 0, 10); kept != found {
		t.Errorf("a restart has found %d entries, and a power loss leaves %d", found, kept)
	}
}

func TestADamagedFileCostsNoEntryOfAnother(t *testing.T) {
	const entries = 60
	sound := vfs.NewCrashableMem()
	l := open(t, "/log", Options{FS: sound, FileBytes: 4 << 10})
	fill(t, l, 0, entries)
	must(t, l.Sync())
	for damage, disk := range disktest.Damaged(sound, "/log") {
		content := disktest.Read(sound, strings.TrimSuffix(damage.Path, indexSuffix))
		l := open(t, "/log", Options{FS: disk})
		for i := range entries {
			// A row of an index has no checksum, so a flipped bit there may hide an entry.
			exposed := damage.Kind == disktest.Flip || !strings.HasSuffix(damage.Path, indexSuffix)
			if digest := entry(i).Digest; !has(t, l, i) && (!exposed || !bytes.Contains(content, digest[:])) {
				t.Errorf("%v, and entry %d is gone", damage, i)
			}
		}
	}
}
