package store

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/internal/base/must"
)

// Saves link their tables into the state, so only a compaction creates one there. Pebble may pause after a failure.
func TestAStateHaltsIfItsCompactionKeepsFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = 30 // It succeeds in the end, so that the test cannot hang.
		var tries atomic.Int64
		var halted atomic.Bool
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, "/state/") && strings.HasSuffix(op.Path, ".sst") && tries.Add(1) <= patience {
				return syscall.EIO
			}
			return nil
		}))
		d := must.Get(openDisk(Options{FS: fs, Dir: "/", Log: slog.New(slog.DiscardHandler), Halt: func(error) { halted.Store(true) }}))
		defer func() { must.Do(d.db.Close()) }()
		for range 2 * d.options.L0CompactionThreshold {
			path := fs.PathJoin(d.scratch, "table")
			file := objstorageprovider.NewFileWritable(must.Get(fs.Create(path, vfs.WriteCategoryUnspecified)))
			table := sstable.NewWriter(file, d.options.MakeWriterOptions(0, d.db.TableFormat()))
			must.Do(errors.Join(table.Set([]byte("key"), nil), table.Close(), d.db.Ingest(t.Context(), []string{path})))
			if time.Sleep(time.Minute); halted.Load() {
				return
			}
		}
		if tries.Load() <= patience {
			t.Fatalf("the script has failed: there were only %d tries", tries.Load())
		}
		t.Errorf("a compaction has failed %d times, and the state goes on", patience)
	})
}
