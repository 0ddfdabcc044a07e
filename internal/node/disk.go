package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history"
)

const (
	// reserveBytes is over two minutes of Tidewater's traffic, and five seconds of a replay.
	reserveBytes = 1 << 30
	// lowBytes leaves room for hours of empty heights above the reserve.
	lowBytes  = 3 * reserveBytes
	diskEvery = 250 * time.Millisecond
	// mountDepth is how far below the data another disk is looked for, which reaches into an application's directory.
	mountDepth = 3
)

// A disk is one file system that holds some of the data.
type disk struct {
	dir     string // the first directory on it, from the data directory
	reserve uint64
}

// isLow reports whether so little is left that a validator should admit nothing. Once that is
// so it takes a little more to end it, or each pruned file would open the door for a moment.
func (d disk) isLow(usage vfs.DiskUsage, wasLow bool) bool {
	least := max(min(lowBytes, usage.TotalBytes/10), d.reserve*3/2)
	if wasLow {
		least += least / 16
	}
	return usage.AvailBytes < least
}

// A reserve is the room on each disk that a run leaves to the next.
//
// A start needs room, so on a disk that had filled to the brim, a lower retention would never
// take effect. A run leaves reserveBytes, or half of what it found. But it never leaves less
// than one that ran short while it had to keep as much, or a service manager's restarts
// would use it all up before the operator came.
type reserve struct {
	Bytes uint64            // on the data directory's own disk
	Below map[string]uint64 `json:",omitempty"` // on the others, by directory
	Away  []format.Address  `json:",omitempty"` // the followers that were, and may be archives
	duty
}

// A duty is the settings that say what history must keep. A change of any may let pruning go on.
type duty struct {
	Retention    history.Retention
	Archive      bool             `json:",omitempty"`
	Reads        time.Duration    `json:",omitempty"`
	AwaitArchive bool             `json:",omitempty"`
	Followers    []format.Address `json:",omitempty"` // any of which may be an archive that holds history back, or takes it over
}

func (d duty) equal(other duty) bool {
	sorted := func(keys []format.Address) []format.Address {
		return slices.SortedFunc(slices.Values(keys), func(a, b format.Address) int { return bytes.Compare(a[:], b[:]) })
	}
	return d.Retention == other.Retention && d.Archive == other.Archive && d.Reads == other.Reads && d.AwaitArchive == other.AwaitArchive &&
		slices.Equal(sorted(d.Followers), sorted(other.Followers))
}

// on returns what a run must leave on a disk at least, given what it has to keep.
func (r reserve) on(dir string, now duty) uint64 {
	switch {
	case !r.equal(now):
		return 0
	case dir == ".":
		return r.Bytes
	}
	return r.Below[dir]
}

// findDisks returns a directory on each file system at or below root, whether it is mounted or linked there.
func findDisks(root string) []string {
	seen := map[any]bool{}
	return slices.DeleteFunc(dirsBelow(root), func(dir string) bool {
		var stat syscall.Stat_t
		known := syscall.Stat(filepath.Join(root, dir), &stat) != nil || seen[stat.Dev]
		seen[stat.Dev] = true
		return known
	})
}

// dirsBelow returns root and the directories down to [mountDepth] below it, linked or not, the highest first.
func dirsBelow(root string) (dirs []string) {
	level := []string{"."}
	for range mountDepth + 1 {
		var below []string
		for _, dir := range level {
			// What cannot be read is for the store that owns it to report.
			info, err := os.Stat(filepath.Join(root, dir))
			if err != nil || !info.IsDir() {
				continue
			}
			dirs = append(dirs, dir)
			entries, _ := os.ReadDir(filepath.Join(root, dir))
			for _, entry := range entries {
				if !entry.Type().IsRegular() {
					below = append(below, filepath.Join(dir, entry.Name()))
				}
			}
		}
		level = below
	}
	return dirs
}

func (n *node) pathOf(d disk) string { return filepath.Join(string(n.data), d.dir) }

// reserveDisk fails if the reserve is all that is left on some disk, and otherwise has the disks watched.
func (n *node) reserveDisk(ctx context.Context) error {
	// A mark that cannot be read is no reason to stay down.
	var last reserve
	if mark, err := os.ReadFile(n.data.FullMark()); err != nil || json.Unmarshal(mark, &last) != nil {
		last = reserve{}
	}
	var disks []disk
	for _, dir := range findDisks(string(n.data)) {
		d := disk{dir, last.on(dir, n.duty(n.config.Mesh.Followers))}
		usage, err := vfs.Default.GetDiskUsage(n.pathOf(d))
		if err != nil {
			return err
		}
		if usage.AvailBytes < d.reserve {
			if !n.awaitArchive(ctx, last.Away) {
				return n.diskFull(d, usage)
			}
			last, d.reserve = reserve{}, 0
		}
		d.reserve = max(d.reserve, min(reserveBytes, usage.AvailBytes/2))
		disks = append(disks, d)
	}
	n.add("disk", func(ctx context.Context) error { return n.watchDisks(ctx, disks) })
	return nil
}

func (n *node) duty(followers []format.Address) duty {
	c := n.config.History
	if !n.isValidator() {
		followers = nil
	}
	return duty{history.Retention{Bytes: c.Retention.Bytes, Age: c.Retention.Age}, c.Archive, c.Reads.Duration, c.AwaitArchive, followers}
}

// watchDisks has a validator refuse submissions while a disk is low, and ends the node when one is full but for
// the reserve. Validators with like disks run low together, and the chain then grows by empty heights alone.
func (n *node) watchDisks(ctx context.Context, disks []disk) error {
	gauge := promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "megablock_disks_low", Help: "Disks under the data that are so nearly full that a validator admits nothing.",
	})
	low := map[disk]bool{}
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = diskEvery {
		for _, d := range disks {
			usage, err := vfs.Default.GetDiskUsage(n.pathOf(d))
			switch {
			case err != nil:
				return err
			case usage.AvailBytes < d.reserve:
				return errors.Join(fmt.Errorf("%w: history takes %d MiB", n.diskFull(d, usage), n.history.Size()>>20), n.markReserve(disks))
			case d.isLow(usage, low[d]) == low[d]:
			case low[d]:
				delete(low, d)
				n.log.Info("a disk has room again", "directory", n.pathOf(d))
			default:
				low[d] = true
				n.log.Warn("a disk is nearly full, so a validator admits nothing. "+makeRoom, "directory", n.pathOf(d), "free_mib", usage.AvailBytes>>20)
				if err := n.markReserve(disks); err != nil {
					return err
				}
			}
		}
		n.diskLow.Store(len(low) > 0)
		gauge.Set(float64(len(low)))
	}
	return nil
}

func (n *node) markReserve(disks []disk) error {
	var followers, away []format.Address
	for _, follower := range n.mesh.Followers() {
		followers = append(followers, format.Address(follower.Key))
		if !n.mesh.Up(follower.Peer) && (n.config.History.AwaitArchive || n.history.MayBeArchive(int(follower.Peer)-n.book.Slots())) {
			away = append(away, format.Address(follower.Key))
		}
	}
	r := reserve{Bytes: disks[0].reserve, Below: map[string]uint64{}, Away: away, duty: n.duty(followers)}
	for _, d := range disks[1:] {
		r.Below[d.dir] = d.reserve
	}
	mark, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(vfs.Default, n.data.FullMark(), mark)
}

const makeRoom = "Enlarge the disk, bring an absent archive back or take it off mesh.followers, or lower history.retention. " +
	"Under history.await_archive, list an archive or turn that off"

func (n *node) diskFull(d disk, usage vfs.DiskUsage) error {
	return fmt.Errorf("%s: %w but for %d MiB, which a start will need. %s", n.pathOf(d), syscall.ENOSPC, usage.AvailBytes>>20, makeRoom)
}
