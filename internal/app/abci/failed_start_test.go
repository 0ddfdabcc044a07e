package abci

import (
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/internal/base/disktest"
)

func TestADiskThatFailsWhileTheJournalOpensCausesNoPanic(t *testing.T) {
	disktest.FailEachStep(t, func(disk vfs.FS, started func()) (int, error) {
		j, err := openJournal(disk, "/", slog.New(slog.DiscardHandler), func(error) {})
		if started(); err != nil {
			return 0, err
		}
		count, err := j.saved()
		if err != nil {
			return 0, errors.Join(err, j.close())
		}
		return int(count + 1), errors.Join(j.setNumber(savedBlock, count+1), j.close())
	})
}

func TestAJournalThatOpensOnAFullDiskLeavesNoNewTable(t *testing.T) {
	disk, log := vfs.NewMem(), slog.New(slog.DiscardHandler)
	j, err := openJournal(disk, "/", log, func(error) {})
	check(t, err)
	check(t, errors.Join(j.setNumber(savedBlock, 1), j.close()))
	full := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
	if _, err := openJournal(full, "/", log, func(error) {}); !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), "Make room") {
		t.Fatalf("the error is %v", err)
	}
	if names, err := disk.List("/"); err != nil || strings.Contains(strings.Join(names, " "), ".sst") {
		t.Errorf("the files are %v: %v", names, err)
	}
}
