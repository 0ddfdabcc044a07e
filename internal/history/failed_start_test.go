package history

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
)

func TestADiskThatFailsWhileTheDatabaseOpensCausesNoPanic(t *testing.T) {
	disktest.FailEachStep(t, func(disk vfs.FS, started func()) (int, error) {
		db, err := openDatabase("/", disk, slog.New(slog.DiscardHandler))
		if started(); err != nil {
			return 0, err
		}
		tally, err := db.get(lastKey)
		if err != nil && !errors.Is(err, pebble.ErrNotFound) {
			return 0, errors.Join(err, db.close())
		}
		tally = append(tally, 1)
		return len(tally), errors.Join(db.commit(func(b *pebble.Batch) { set(b, lastKey, tally) }), db.sync(), db.close())
	})
}

func TestADatabaseThatOpensOnAFullDiskLeavesNoNewTable(t *testing.T) {
	for _, name := range tablesAfterAFailedStart(t, ".sst") {
		t.Errorf("%s is left", name)
	}
}

func TestADatabaseThatHasNoRoomForItsManifestLeavesNoNewTable(t *testing.T) {
	for _, name := range tablesAfterAFailedStart(t, "MANIFEST") {
		t.Errorf("%s is left", name)
	}
}

// tablesAfterAFailedStart opens a database that has only a log, with no room to write the files whose names have a given part.
func tablesAfterAFailedStart(t *testing.T, part string) []string {
	disk, log := vfs.NewMem(), slog.New(slog.DiscardHandler)
	db := must.Get(openDatabase("/", disk, log))
	must.Do(errors.Join(db.commit(func(b *pebble.Batch) { set(b, lastKey, []byte{1}) }), db.sync(), db.close()))
	full := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, part) {
			return syscall.ENOSPC
		}
		return nil
	}))
	if _, err := openDatabase("/", full, log); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the error is %v", err)
	}
	return slices.DeleteFunc(must.Get(disk.List("/")), func(name string) bool { return !strings.HasSuffix(name, ".sst") })
}
