package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history"
)

const (
	// reserveBytes is over two minutes of Tidewater's traffic, and five seconds of a replay.
	reserveBytes = 1 << 30
	diskEvery    = 250 * time.Millisecond
)

// A reserve is the room on the disk that a run leaves to the next.
//
// A start needs room, so on a disk that had filled to the brim, a lower retention would never
// take effect. A run leaves reserveBytes, or half of what it found. But it never leaves less
// than one that stopped under the same retention, or a service manager's restarts would
// use it all up before the operator came.
type reserve struct {
	Bytes     uint64
	Retention history.Retention
}

// reserveDisk fails if the reserve is all that is left, and otherwise has the disk watched.
func (n *node) reserveDisk() error {
	usage, err := vfs.Default.GetDiskUsage(string(n.data))
	if err != nil {
		return err
	}
	r := reserve{Bytes: min(reserveBytes, usage.AvailBytes/2), Retention: history.Retention(n.config.History.Retention)}
	// A mark that cannot be read is no reason to stay down.
	var last reserve
	if mark, err := os.ReadFile(n.data.FullMark()); err == nil && json.Unmarshal(mark, &last) == nil && last.Retention == r.Retention {
		r.Bytes = max(r.Bytes, last.Bytes)
	}
	if usage.AvailBytes < r.Bytes {
		return diskFull(usage)
	}
	n.add("disk", func(ctx context.Context) error { return n.watchDisk(ctx, r) })
	return nil
}

// watchDisk ends the node when its disk is full but for the reserve.
func (n *node) watchDisk(ctx context.Context, r reserve) error {
	for wait.Sleep(ctx, diskEvery) {
		usage, err := vfs.Default.GetDiskUsage(string(n.data))
		if err != nil {
			return err
		}
		if usage.AvailBytes >= r.Bytes {
			continue
		}
		mark, err := json.Marshal(r)
		if err == nil {
			err = durable.ReplaceFile(vfs.Default, n.data.FullMark(), mark)
		}
		return errors.Join(fmt.Errorf("%w: history takes %d MiB", diskFull(usage), n.history.Size()>>20), err)
	}
	return nil
}

func diskFull(usage vfs.DiskUsage) error {
	return fmt.Errorf("%w but for %d MiB, which a start will need. Enlarge the disk, or lower history.retention", syscall.ENOSPC, usage.AvailBytes>>20)
}
