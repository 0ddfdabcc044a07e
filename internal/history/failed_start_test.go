package history

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/disktest"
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
