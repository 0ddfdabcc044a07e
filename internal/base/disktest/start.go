package disktest

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// FailEachStep starts a store again and again, and fails another operation of the disk each time.
// A start may get over the failure or return it. Either way the store must then run on what is left.
//
// The function run opens the store, calls started, adds one to a count that the store holds, closes it,
// and returns the new count. Each run adds a table, so that some starts begin a compaction.
func FailEachStep(t *testing.T, run func(disk vfs.FS, started func()) (count int, err error)) {
	t.Helper()
	sound := vfs.NewCrashableMem()
	for runs := range 4 {
		for step := int64(1); ; step++ {
			var steps atomic.Int64
			var started atomic.Bool
			disk := sound.CrashClone(vfs.CrashCloneCfg{})
			_, failure := run(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				if !started.Load() && steps.Add(1) == step {
					return syscall.EIO
				}
				return nil
			})), func() { started.Store(true) })
			if count, err := run(disk.CrashClone(vfs.CrashCloneCfg{}), func() {}); err != nil || count <= runs {
				t.Fatalf("after %d runs and a failure at step %d (%v), the count is %d: %v", runs, step, failure, count, err)
			}
			if steps.Load() < step {
				break
			}
		}
		if _, err := run(sound, func() {}); err != nil {
			t.Fatal(err)
		}
	}
}
