package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
)

// A backfill fetches only what neither log has, and then relies on one sync.
func TestWhatEitherLogHadAtASyncSurvivesAPowerLoss(t *testing.T) {
	g, disk := historytest.Genesis(4, 3, window), vfs.NewCrashableMem()
	entry := func(data string) batchlog.Entry {
		return batchlog.Entry{Digest: format.Sum([]byte(data)), Bytes: []byte(data), Until: 1}
	}
	live, late := entry("from a lane"), entry("from a backfill")
	f := open(t, g, disk, Retention{})
	f.check(f.log.Put(live))
	f.check(f.Logs().Put(late))
	f.check(f.Logs().Sync())

	after := open(t, g, disk.CrashClone(vfs.CrashCloneCfg{}), Retention{})
	for _, want := range []batchlog.Entry{live, late} {
		if _, err := after.Logs().Get(want.Digest); err != nil {
			t.Errorf("the entry %s: %v", want.Bytes, err)
		}
	}
}
