package abci

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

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
