package historytest

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// WatchedDisk returns a disk in memory that calls beforeWrite before each of its
// writes, one call at a time. Only there is it safe to call memory.CrashClone.
func WatchedDisk(beforeWrite func(memory *vfs.MemFS)) vfs.FS {
	disk := &exclusiveDisk{MemFS: vfs.NewCrashableMem()}
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			disk.mu.Lock()
			defer disk.mu.Unlock()
			beforeWrite(disk.MemFS)
		}
		return nil
	}))
}

// An exclusiveDisk keeps ReuseForWrite apart from CrashClone. The first takes a
// read lock twice, and deadlocks if the second asks for the write lock in between.
type exclusiveDisk struct {
	*vfs.MemFS
	mu sync.Mutex
}

func (d *exclusiveDisk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.MemFS.ReuseForWrite(oldName, newName, category)
}
