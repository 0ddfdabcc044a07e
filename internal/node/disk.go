package node

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/wait"
)

const (
	// reserveBytes is over two minutes of Tidewater's traffic, and five seconds of a replay.
	reserveBytes = 1 << 30
	diskEvery    = 250 * time.Millisecond
)

// watchDisk ends the node shortly before its disk is full.
//
// A start needs room, and nothing is pruned before a new height is applied. So on a disk that
// had filled to the brim, a lower retention would never take effect. Each run leaves the next
// one the reserve, or half of what it found.
func (n *node) watchDisk(ctx context.Context) error {
	usage, err := vfs.Default.GetDiskUsage(string(n.data))
	reserve := min(reserveBytes, usage.AvailBytes/2)
	for err == nil && usage.AvailBytes >= reserve {
		if !wait.Sleep(ctx, diskEvery) {
			return nil
		}
		usage, err = vfs.Default.GetDiskUsage(string(n.data))
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("%w but for %d MiB, which a start will need. Enlarge the disk, or lower history.retention: history takes %d MiB",
		syscall.ENOSPC, usage.AvailBytes>>20, n.history.Size()>>20)
}
