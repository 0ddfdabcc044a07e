package history

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
)

// A compactionDisk calls written before it closes a compaction's table, and removing before it removes any table.
type compactionDisk struct {
	vfs.FS
	written, removing func()
}

type compactedTable struct {
	vfs.File
	written func()
}

func (d compactionDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err == nil && category == "pebble-compaction" {
		file = compactedTable{file, d.written}
	}
	return file, err
}

func (d compactionDisk) Remove(name string) error {
	if strings.HasSuffix(name, ".sst") {
		d.removing()
	}
	return d.FS.Remove(name)
}

func (c compactedTable) Close() error {
	c.written()
	return c.File.Close()
}

// A compaction has its heights on the disk twice for a while, and history has not grown by that.
func TestACompactionPrunesNothing(t *testing.T) {
	for _, stage := range []string{"the new table is being written", "the old tables are being read", "the old tables are being removed"} {
		t.Run(stage, func(t *testing.T) {
			reached, resume := make(chan struct{}), make(chan struct{})
			stall := sync.OnceFunc(func() { close(reached); <-resume })
			disk := compactionDisk{vfs.NewMem(), func() {}, func() {}}
			switch stage {
			case "the new table is being written":
				disk.written = stall
			case "the old tables are being removed":
				disk.removing = stall
			}
			g := historytest.Genesis(4, 3, window)
			chain, f := historytest.NewChain(g), open(t, g, disk, Retention{})
			var compacting sync.WaitGroup
			defer compacting.Wait()
			defer close(resume)
			for chain.Height() < 300 {
				f.add(chain.Next(nil))
			}
			f.check(f.db.flush())
			tables := int64(f.db.pebble.Metrics().Table.Local.LiveSize)
			f.retention.Bytes = f.Size() + tables/2
			if stage == "the old tables are being read" {
				reader := must.Get(f.db.pebble.NewIter(nil))
				defer func() { f.check(reader.Close()) }()
			}

			// This makes a second table that overlaps the first, so they cannot just be moved.
			f.add(chain.Next(nil))
			f.Retain(chain.Height())
			compacting.Go(func() {
				if err := f.db.compact(0, chain.Height()+1); err != nil {
					t.Error(err)
				}
			})
			if stage == "the old tables are being read" {
				compacting.Wait()
			} else {
				<-reached
			}
			if f.Size() <= f.retention.Bytes {
				t.Fatalf("the compaction takes only %d bytes of %d", f.Size(), f.retention.Bytes)
			}
			// Pruning would wait for the stalled disk, so this asks first.
			if doomed := must.Get(f.Outlived()); doomed > 0 {
				t.Fatalf("the heights up to %d are to be pruned, though all of them fit", doomed)
			}
			if f.check(f.Prune()); f.Oldest() != 1 {
				t.Errorf("the oldest height is %d", f.Oldest())
			}
		})
	}
}

func TestACompactionTakesNoRoomFromABackfill(t *testing.T) {
	g := historytest.Genesis(4, 3, window)
	chain, f := historytest.NewChain(g), open(t, g, vfs.NewMem(), Retention{})
	var heights []*historytest.Height
	for chain.Height() < 100 {
		heights = append(heights, chain.Next(nil))
	}
	f.check(f.Install(f.stage(heights)))
	for chain.Height() < 400 {
		f.add(chain.Next(nil))
	}
	f.Retain(chain.Height())
	f.check(f.db.flush())
	tables := int64(f.db.pebble.Metrics().Table.Local.LiveSize)
	f.retention.Bytes = f.Size() + tables*3/4

	// The reader keeps the old tables on the disk.
	reader := must.Get(f.db.pebble.NewIter(nil))
	defer func() { f.check(reader.Close()) }()
	f.add(chain.Next(nil))
	f.check(f.db.compact(0, chain.Height()+1))
	if f.Size() <= f.retention.Bytes {
		t.Fatalf("the compaction takes only %d bytes of %d", f.Size(), f.retention.Bytes)
	}
	if must.Get(f.Gap()).Left == 0 {
		t.Error("no more heights are wanted, though they would fit")
	}
}
