package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

// A crash is what a disk holds after one, and what had been promised by then.
type crash struct {
	fs       vfs.FS
	at       string
	promised int64
}

// exclusiveLinks keeps Link and CrashClone apart. Link takes the file system's
// read lock twice, and deadlocks if a clone asks for the write lock in between.
type exclusiveLinks struct {
	vfs.FS
	cloning *sync.Mutex
}

func (fs exclusiveLinks) Link(oldName, newName string) error {
	fs.cloning.Lock()
	defer fs.cloning.Unlock()
	return fs.FS.Link(oldName, newName)
}

// fingerprint stands for the names and contents of everything under a path.
func fingerprint(fs vfs.FS, path string) string {
	if !must.Get(fs.Stat(path)).IsDir() {
		file, sum := must.Get(fs.Open(path)), sha256.New()
		defer file.Close()
		must.Get(io.Copy(sum, file))
		return fmt.Sprintf("%s=%x", path, sum.Sum(nil))
	}
	entries := must.Get(fs.List(path))
	slices.Sort(entries)
	for i, name := range entries {
		entries[i] = fingerprint(fs, fs.PathJoin(path, name))
	}
	return fmt.Sprint(path, entries)
}

// crashes runs work, and returns what would be left if it ended before any one
// of its writes: with none of the unsynced data, as after a power loss, with
// all of it, as after a kill, and with some. It returns equal outcomes once.
func crashes(work func(fs vfs.FS, promised *atomic.Int64)) []crash {
	var (
		fs       = vfs.NewCrashableMem()
		random   = rand.New(rand.NewPCG(1, 2))
		promised atomic.Int64
		mu       sync.Mutex
		all      []crash
		seen     = map[string]bool{}
	)
	record := func(at string) {
		mu.Lock()
		defer mu.Unlock()
		before := promised.Load()
		for _, percent := range []int{0, 25, 50, 75, 100} {
			clone := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			if outcome := fmt.Sprint(before, fingerprint(clone, "/")); !seen[outcome] {
				seen[outcome] = true
				all = append(all, crash{clone, fmt.Sprintf("%s, with %d%% of unsynced data", at, percent), before})
			}
		}
	}
	work(errorfs.Wrap(exclusiveLinks{fs, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			record(fmt.Sprintf("operation %d on %s", op.Kind, op.Path))
		}
		return nil
	})), &promised)
	record("the end")
	return all
}

func TestCrashAtEveryWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	for archive, heights := range map[bool]int{false: 40, true: 6} { // 20 saves bring on a compaction.
		states := []model{{"key0": "genesis", "fixed": "genesis"}}
		optionsOn := func(fs vfs.FS) Options {
			options := optionsFor(fs, states[0])
			options.Archive = archive
			return options
		}
		all := crashes(func(fs vfs.FS, durable *atomic.Int64) {
			s := must.Get(Open(optionsOn(fs)))
			for h := 1; h <= heights; h++ {
				writes := model{fmt.Sprint("key", h%5): fmt.Sprint(h), fmt.Sprint("key", (h+3)%5): ""}
				states = append(states, states[h-1].with(writes))
				if commit(t, s, writes); h%2 == 0 {
					must.Get(0, s.saver.save())
					durable.Store(int64(must.Get(s.Info()).Durable))
				}
			}
			must.Get(0, s.Close())
		})
		for _, c := range all {
			s, err := Open(optionsOn(c.fs))
			if err != nil {
				t.Fatalf("after a crash at %s: %v", c.at, err)
			}
			info := must.Get(s.Info())
			if int64(info.Height) < c.promised || archive && info.Oldest != 0 || int(info.Oldest) > max(int(info.Height)-s.options.Keep.Most, 0) {
				t.Errorf("after a crash at %s it has %+v, though height %d was durable", c.at, info, c.promised)
			}
			for h := info.Oldest; h <= info.Height; h++ {
				if err := checkHeight(s, h, states[h]); err != nil {
					t.Fatalf("after a crash at %s: %v", c.at, err)
				}
			}
			must.Get(0, s.Close())
		}
		t.Logf("archive %t: %d crashes", archive, len(all))
	}
}

func TestImportResumesAfterACrashAtEveryWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	const height = 9
	old, imported := model{"old": "1", "bulk1": "old"}, bulk(5, "x")
	source, root := peerAt(t, height, imported), imported.root()
	var total int
	all := crashes(func(fs vfs.FS, kept *atomic.Int64) {
		s := must.Get(Open(optionsFor(fs, old)))
		commit(t, s, nil)
		total = fetch(t, s, source, 1, height, func(ranges.Want) { kept.Add(1) })
		must.Do(s.CommitRanges(t.Context(), height, root))
		kept.Add(1)
		must.Get(0, s.Close())
	})
	for _, c := range all {
		s := must.Get(Open(optionsFor(c.fs, old)))
		info, fetched := must.Get(s.Info()), 0
		if whole := info.Height == height && info.Root == root; !whole && (info.Root != old.root() || c.promised > int64(total)) {
			t.Fatalf("after a crash at %s it has %+v", c.at, info)
		} else if !whole {
			fetched = fetch(t, s, source, 1, height, nil)
			must.Do(s.CommitRanges(t.Context(), height, root))
		}
		if info := must.Get(s.Info()); info.Root != root || info.Durable != height || fetched > max(total-int(c.promised), 0) {
			t.Fatalf("after a crash at %s it fetched %d ranges, and has %+v", c.at, fetched, info)
		}
		must.Get(0, s.Close())
	}
	t.Logf("%d crashes", len(all))
}

func TestImportReplacesALiveState(t *testing.T) {
	want := bulk(20, "x")
	source, root := peerAt(t, 7, want), want.root()
	options := optionsFor(vfs.NewMem(), model{"old": "0"})
	options.Archive = true
	s := open(t, options)
	for h := range 5 {
		commit(t, s, model{"old": fmt.Sprint(h + 1)})
	}
	draft := must.Get(s.Begin(must.Get(s.Info()).Version, 0, 0))
	reader, release, _ := s.Read(5)
	defer release()

	must.Get(s.HeldRanges())
	if _, err := s.ImportRange(ranges.Want{Height: 7}, root, must.Get(s.ExportRange(ranges.Want{Height: 5})).Data); !errors.Is(err, protocol.ErrBadChunk) {
		t.Errorf("a range of another state returns %v", err)
	}
	fetch(t, s, source, 5, 7, nil)
	must.Do(s.CommitRanges(t.Context(), 7, root))
	if _, _, err := draft.Finish(); !errors.Is(err, protocol.ErrUnknownVersion) {
		t.Errorf("a draft on the old state finishes with %v", err)
	}
	if value := must.Get(reader.Get([]byte("old"))); string(value) != "5" {
		t.Errorf("a read in progress finds %q", value)
	}
	must.Get(s.Commit(t.Context(), must.Get(execute(s, must.Get(s.Info()).Version, model{"new": "1"})), 8))
	must.Get(0, s.Close())

	s = open(t, options)
	for height, want := range map[format.Height]model{2: {"old": "2"}, 7: want, 8: want.with(model{"new": "1"})} {
		must.Get(0, checkHeight(s, height, want))
	}
	if _, _, err := s.Read(6); !errors.Is(err, protocol.ErrHeightNotKept) {
		t.Errorf("a height that the import skipped returns %v", err)
	}
}

func TestFailedDiskStopsCommits(t *testing.T) {
	fs := vfs.NewMem()
	var full atomic.Bool
	s := must.Get(Open(optionsFor(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite {
			return errorfs.ErrInjected
		}
		return nil
	})), nil)))
	commit(t, s, model{"a": "1"})
	full.Store(true)
	s.saver.urgent.Ring()
	<-s.Failed()
	full.Store(false)
	if _, err := s.Commit(t.Context(), must.Get(s.Info()).Version, 2); !errors.Is(err, errorfs.ErrInjected) || must.Get(s.Info()).Durable != 0 {
		t.Errorf("a later commit returns %v", err)
	}
	if err := s.Close(); !errors.Is(err, errorfs.ErrInjected) {
		t.Errorf("Close returns %v", err)
	}
	must.Get(0, checkHeight(open(t, optionsFor(fs, nil)), 0, nil))
}

func TestDamagedStateIsRefused(t *testing.T) {
	options := optionsFor(vfs.NewMem(), model{"a": "1", "b": "2"})
	must.Get(0, must.Get(Open(options)).Close())
	db := must.Get(pebble.Open("store/state", pebbleOptions(options)))
	must.Get(0, db.DeleteRange(redoKey(1, trie.Shards/2), []byte{redoPrefix + 1}, pebble.Sync))
	must.Get(0, db.Close())
	if _, err := Open(options); !errors.Is(err, errDamaged) {
		t.Errorf("Open returns %v", err)
	}
}
