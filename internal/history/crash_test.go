package history

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/rules/order"
)

// stage returns the snapshot at the last of a chain's heights, with its batches in the log.
func (f *fixture) stage(heights []*historytest.Height) Snapshot {
	top, snapshot := heights[len(heights)-1], Snapshot{}
	add := func(h *historytest.Height) Past {
		return Past{Certificate: must.Get(certificate.Parse(h.Certificate)), Record: h.Record}
	}
	for _, h := range heights[max(0, len(heights)-int(f.genesis.Window)):] {
		snapshot[h.Manifest.Height] = add(h)
	}
	for _, height := range must.Get(top.Record.Verify(f.genesis, top.Manifest)) {
		h := heights[height-1]
		past := add(h)
		for _, batch := range h.Batches {
			past.Batches = append(past.Batches, batch.Digest)
		}
		h.Log(f.t, f.log)
		snapshot[height] = past
	}
	return snapshot
}

// A powerLoss is a disk as a power loss left it, with what had been promised by then.
type powerLoss struct {
	disk   *vfs.MemFS
	synced format.Height
}

// A fragileDisk notes what a power loss would leave before each of its writes.
type fragileDisk struct {
	vfs.FS
	synced atomic.Uint64

	mu     sync.Mutex
	armed  bool
	losses []powerLoss
}

func newFragileDisk() *fragileDisk {
	d, random := new(fragileDisk), rand.New(rand.NewPCG(1, 2))
	d.FS = historytest.WatchedDisk(func(memory *vfs.MemFS) {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.armed {
			synced := format.Height(d.synced.Load())
			for _, percent := range []int{0, 50} {
				d.losses = append(d.losses, powerLoss{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), synced})
			}
		}
	})
	return d
}

func (d *fragileDisk) arm(armed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.armed = armed
}

func TestPowerLossAtEveryWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	g, disk := historytest.Genesis(4, 3, window), newFragileDisk()
	chain, retention := historytest.NewChain(g), Retention{Age: time.Second}
	var heights []*historytest.Height
	for chain.Height() < 170 {
		// The third application is stuck across the snapshot, for more than a window.
		if stuck := chain.Height() >= 80 && chain.Height() < 102; stuck {
			heights = append(heights, chain.Next(chain.Traffic(6), 2))
		} else {
			heights = append(heights, chain.Next(chain.Traffic(6)))
		}
	}

	disk.arm(true)
	f := open(t, g, disk, retention)
	for i, h := range heights {
		height := format.Height(i + 1)
		disk.arm(height < 4 || height > 66 && height < 104 || height > 166)
		switch {
		case height == 100:
			f.check(f.Install(f.stage(heights[:height])))
		case height > 70 && height < 100:
			continue
		default:
			f.add(h)
			f.check(f.Sync())
		}
		disk.synced.Store(uint64(height))
		f.Retain(height)
		f.check(f.Prune())
	}
	f.close()

	for i, loss := range disk.losses {
		t.Run(fmt.Sprint("loss ", i), func(t *testing.T) {
			t.Parallel()
			open(t, g, loss.disk, retention).checkRecovered(heights, loss.synced)
		})
	}
}

// checkRecovered checks that a store holds a whole history up to synced or later, and can go on.
func (f *fixture) checkRecovered(heights []*historytest.Height, synced format.Height) {
	last, _ := f.Last()
	if last < synced {
		f.t.Fatalf("history ends at %d, and was synced at %d", last, synced)
	}
	if last > 0 {
		must.Get(order.Restore(f.genesis, heights[last-1].Manifest, f))
	}
	for height := f.Oldest(); height <= synced; height++ {
		must.Get(f.Megablock(f.t.Context(), height, true))
	}
	for _, h := range heights[max(last, 25)-25 : last] {
		for _, tx := range h.Batches[0].Txs {
			if fate := must.Get(f.Lookup(tx.ID)); fate.State == Unknown {
				f.t.Fatalf("a transaction of height %d is unknown at height %d", h.Manifest.Height, last)
			}
		}
	}
	if int(last) < len(heights) {
		f.expect(heights[last].Batches[0].Txs[0].ID, Unknown)
		f.add(heights[last])
		f.expect(heights[last].Batches[0].Txs[0].ID, Final)
	}
}

func TestAFailedSyncIsNeverTakenBack(t *testing.T) {
	var failing atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			return errorfs.ErrInjected
		}
		return nil
	}))
	g := historytest.Genesis(4, 3, window)
	chain, f := historytest.NewChain(g), open(t, g, disk, Retention{})
	f.add(chain.Next(chain.Traffic(6)))
	failing.Store(true)
	first := f.Sync()
	failing.Store(false)
	h := chain.Next(nil)
	if first == nil || f.Sync() == nil || f.Append(h.Megablock, h.Record, nil) == nil || f.Durable() != 0 {
		t.Errorf("the store went on after a sync that ended in %v", first)
	}
}

// Pebble writes most of its files in the background, where it has nobody to return an error to.
func TestAFailedWriteOfAnyFileEndsRunWithAnError(t *testing.T) {
	slowtest.SkipIfShort(t)
	writes := []errorfs.OpKind{errorfs.OpFileWrite}
	syncs := []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}
	creations := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpReuseForWrite}
	for name, c := range map[string]struct {
		file  string
		kinds []errorfs.OpKind
	}{
		"writing the manifest": {"MANIFEST", writes},
		"syncing the manifest": {"MANIFEST", syncs},
		"creating a table":     {".sst", creations},
		"writing a table":      {".sst", writes},
		"creating a log":       {".log", creations},
		"writing a log":        {".log", writes},
	} {
		t.Run(name, func(t *testing.T) {
			var failing atomic.Bool
			memory := vfs.NewCrashableMem()
			disk := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if failing.Load() && path.Dir(op.Path) == "/history" && strings.Contains(op.Path, c.file) && slices.Contains(c.kinds, op.Kind) {
					return &os.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
				}
				return nil
			}))
			g := historytest.Genesis(4, 3, window)
			chain, f := historytest.NewChain(g), open(t, g, disk, Retention{})
			saved := f.add(chain.Next(chain.Traffic(6)))
			f.check(f.Sync())

			// Heights this large soon fill a memtable, which is then flushed.
			failing.Store(true)
			for err := error(nil); err == nil; {
				if chain.Height() > 1000 {
					t.Fatal("the store goes on")
				}
				h := chain.Next(chain.Traffic(2000))
				h.Log(t, f.log)
				err = f.Append(h.Megablock, h.Record, h.NodeResults)
			}
			if err := f.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "no space left") {
				t.Errorf("Run returned %v", err)
			}
			f.close()
			open(t, g, memory.CrashClone(vfs.CrashCloneCfg{}), Retention{}).expect(saved.Batches[0].Txs[0].ID, Final)
		})
	}
}

func TestInstallRefusesASnapshotThatDoesNotMatchItsRoot(t *testing.T) {
	chain, f := start(t)
	var heights []*historytest.Height
	for range 2 * window {
		heights = append(heights, chain.Next(chain.Traffic(6), 2))
	}
	for name, spoil := range map[string]func(Snapshot){
		"a height of the window is missing": func(s Snapshot) { delete(s, 15) },
		"a record is of another height":     func(s Snapshot) { s[15] = s[16] },
		"waiting work is missing":           func(s Snapshot) { s[1] = Past{s[1].Certificate, s[1].Record, nil} },
	} {
		snapshot := f.stage(heights)
		spoil(snapshot)
		if err := f.Install(snapshot); err == nil || f.Oldest() != 1 {
			t.Errorf("%s, and yet it was installed", name)
		}
	}
}

func TestADissentSurvivesAPowerLoss(t *testing.T) {
	g, disk := historytest.Genesis(4, 3, window), vfs.NewCrashableMem()
	f := open(t, g, disk, Retention{})
	for _, height := range []format.Height{5, 7, 0} {
		f.check(f.SetDissent(1, height, height == 5))
		after := open(t, g, disk.CrashClone(vfs.CrashCloneCfg{}), Retention{})
		own, unsaved, err := after.Dissent(1)
		f.check(err)
		other, _, err := after.Dissent(0)
		f.check(err)
		if own != height || unsaved != (height == 5) || other != 0 {
			t.Errorf("a dissent at height %d comes back as %d, unsaved: %v, and as %d of another application", height, own, unsaved, other)
		}
	}
}
