package history

import (
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
)

// An agedHistory is an archive's store after some clean restarts, each of which has turned a log into a table.
type agedHistory struct {
	genesis *genesis.Genesis
	disk    *vfs.MemFS
	settled map[format.ID]format.Height
}

// agedHistories returns one store as it is after each of several runs. What the last record of its MANIFEST says
// depends on when Pebble has last compacted.
func agedHistories(t *testing.T) (ages []agedHistory) {
	a := agedHistory{historytest.Genesis(4, 3, window), vfs.NewCrashableMem(), map[format.ID]format.Height{}}
	chain := historytest.NewChain(a.genesis)
	for range 7 {
		f := open(t, a.genesis, a.disk, Retention{})
		for range 4 * window {
			tx := chain.Tx(chain.Height()+window, 0)
			f.add(chain.Next([]*format.Tx{tx}))
			a.settled[tx.ID] = chain.Height()
		}
		for f.db.pebble.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(time.Millisecond)
		}
		f.close()
		if denied, lacking, refused := a.clone().survey(); denied+lacking > 0 || refused {
			t.Fatal("the sound store lacks receipts")
		}
		ages = append(ages, a.clone())
	}
	return ages[1:]
}

func (a agedHistory) clone() agedHistory {
	a.disk = disktest.Clone(a.disk)
	a.settled = maps.Clone(a.settled)
	return a
}

// files returns the store's files whose names begin or end with a part, oldest first.
func (a agedHistory) files(part string) (paths []string) {
	for _, name := range must.Get(a.disk.List("/history")) {
		if strings.HasPrefix(name, part) || strings.HasSuffix(name, part) {
			paths = append(paths, "/history/"+name)
		}
	}
	slices.Sort(paths)
	return paths
}

func (a agedHistory) newest(part string) string { return slices.Max(a.files(part)) }

// survey opens the store, and counts the receipts that it denies and those that it cannot give. Refusing to open is sound.
func (a agedHistory) survey() (denied, lacking int, refused bool) {
	log := must.Get(batchlog.Open("/batches", batchlog.Options{FS: a.disk}))
	defer log.Close()
	s, err := Open(Config{Genesis: a.genesis, Dir: "/history", FS: a.disk, Log: log})
	if err != nil {
		return 0, 0, true
	}
	defer s.Close()
	for id, height := range a.settled {
		fate, err := s.Lookup(id)
		if err != nil || fate.State != Final {
			lacking++
		}
		if err == nil && fate.State == Unknown && fate.AsOf >= height {
			denied++
		}
	}
	return denied, lacking, false
}

func (a agedHistory) flipInManifest(fromEnd int) {
	path := a.newest("MANIFEST-")
	content := disktest.Read(a.disk, path)
	content[len(content)-fromEnd] ^= 0x10
	disktest.Write(a.disk, path, content)
}

// Pebble takes a bad record in its MANIFEST for the end of the file, and replays the newest log on what is left.
func TestAFlippedBitInTheManifestMakesNoReceiptUnknown(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, sound := range agedHistories(t) {
		places, most, size := 0, 0, len(disktest.Read(sound.disk, sound.newest("MANIFEST-")))
		for at := range size {
			a := sound.clone()
			a.flipInManifest(at + 1)
			if denied, _, _ := a.survey(); denied > 0 {
				places, most = places+1, max(most, denied)
			}
		}
		if places > 0 {
			t.Errorf("a flipped bit in any of %d of the MANIFEST's %d bytes makes history call %d of %d receipts unknown",
				places, size, most, len(sound.settled))
		}
	}
}

// An archive may have the only copy of its receipts. Damage to a small file must not take the sound tables with it.
func TestOpeningADamagedHistoryDeletesNoSoundTable(t *testing.T) {
	ages := agedHistories(t)
	for name, damage := range map[string]func(a agedHistory){
		"the empty marker file is missing":   func(a agedHistory) { _ = a.disk.Remove(a.newest("marker.manifest")) },
		"one bit of the MANIFEST is flipped": func(a agedHistory) { a.flipInManifest(3) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, sound := range ages {
				a := sound.clone()
				damage(a)
				tables := a.files(".sst")
				_, lacking, refused := a.survey()
				gone := slices.DeleteFunc(slices.Clone(tables), func(path string) bool { return slices.Contains(a.files(".sst"), path) })
				if len(gone) > 0 && (lacking > 0 || refused) {
					t.Errorf("opening has deleted %d of %d sound tables, and %d of %d receipts are gone", len(gone), len(tables), lacking, len(a.settled))
				}
			}
		})
	}
}

// interruptedHistory returns a store that has lost power while it was turning a log into a table, and so has two logs that it needs.
func interruptedHistory(t *testing.T) agedHistory {
	a := agedHistory{historytest.Genesis(4, 3, window), vfs.NewCrashableMem(), map[format.ID]format.Height{}}
	var slow atomic.Bool
	release := make(chan struct{})
	defer close(release)
	disk := errorfs.Wrap(a.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slow.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			<-release
		}
		return nil
	}))
	chain, f := historytest.NewChain(a.genesis), open(t, a.genesis, disk, Retention{})
	for step := range 3 {
		for range 2 * window {
			tx := chain.Tx(chain.Height()+window, 0)
			f.add(chain.Next([]*format.Tx{tx}))
			f.check(f.Sync())
			a.settled[tx.ID] = chain.Height()
		}
		switch step {
		case 0:
			f.check(f.db.pebble.Flush())
		case 1:
			slow.Store(true)
			must.Get(f.db.pebble.AsyncFlush())
		}
	}
	a.disk = a.disk.CrashClone(vfs.CrashCloneCfg{})
	return a
}

// Each file of the store and of the batch log is damaged in turn. The store may refuse to open, fail a read, or
// end at an earlier height if its newest log has lost its end. It may not deny a receipt, or delete what it still needs.
func TestNoDamageToAFileMakesHistoryDenyAReceiptOrDeleteASoundFile(t *testing.T) {
	slowtest.SkipIfShort(t)
	ages := agedHistories(t)
	for _, sound := range []agedHistory{ages[0], ages[2], interruptedHistory(t)} {
		for damage, disk := range disktest.Damaged(sound.disk, "/") {
			a, before := agedHistory{sound.genesis, disk, sound.settled}, disktest.Clone(disk)
			denied, lacking, refused := a.survey()
			if denied > 0 {
				t.Errorf("%v, and history calls %d of %d receipts unknown", damage, denied, len(a.settled))
			}
			// A table shows its damage to whoever reads it.
			if strings.HasSuffix(damage.Path, ".sst") {
				continue
			}
			if gone := disktest.Gone(before, disk, "/history"); refused && len(gone) > 0 {
				t.Errorf("%v, and history has deleted %v before it refused to open", damage, gone)
			}
			if lacking > 0 && damage.Path != sound.newest(".log") {
				t.Errorf("%v, and history opens without %d of %d receipts", damage, lacking, len(a.settled))
			}
		}
	}
}

// A pruning deletes tables by an edit of the manifest. If the new base were only in the newest log,
// the loss of that log's end would bring back the old base, without the heights above it.
func TestDamageAfterAPruningMakesNoReceiptUnknown(t *testing.T) {
	sound := agedHistory{historytest.Genesis(4, 3, window), vfs.NewCrashableMem(), map[format.ID]format.Height{}}
	chain, f := historytest.NewChain(sound.genesis), open(t, sound.genesis, sound.disk, Retention{Age: 100 * time.Second})
	for chain.Height() < 200 {
		tx := chain.Tx(chain.Height()+window, 0)
		f.add(chain.Next([]*format.Tx{tx}))
		sound.settled[tx.ID] = chain.Height()
	}
	f.check(f.db.pebble.Flush())
	f.Retain(chain.Height())
	if f.check(f.Prune()); f.Oldest() == 1 {
		t.Fatal("nothing was pruned")
	}
	f.close()
	for damage, disk := range disktest.Damaged(sound.disk, "/history") {
		if denied, _, _ := (agedHistory{sound.genesis, disk, sound.settled}).survey(); denied > 0 {
			t.Errorf("%v, and history calls %d of %d receipts unknown", damage, denied, len(sound.settled))
		}
	}
}

// Unlike a height, a dissent does not come back from the peers.
func TestNoDamageToAFileEndsADissent(t *testing.T) {
	g, sound := historytest.Genesis(4, 3, window), vfs.NewCrashableMem()
	f := open(t, g, sound, Retention{})
	f.check(f.SetDissent(1, 7, true))
	f.close()
	for damage, disk := range disktest.Damaged(sound, "/history") {
		log := must.Get(batchlog.Open("/batches", batchlog.Options{FS: disk}))
		if s, err := Open(Config{Genesis: g, Dir: "/history", FS: disk, Log: log}); err == nil {
			if height, unsaved, err := s.Dissent(1); err == nil && (height != 7 || !unsaved) {
				t.Errorf("%v, and an unsaved copy's dissent at height 7 comes back as %d, unsaved: %v", damage, height, unsaved)
			}
			_ = s.Close() // It fails if a table is damaged.
		}
		must.Do(log.Close())
	}
}
