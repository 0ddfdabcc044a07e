package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
)

func TestAFirstRootSurvivesAPowerLossOnceSynced(t *testing.T) {
	g, disk := historytest.Genesis(4, 3, window), vfs.NewCrashableMem()
	f := open(t, g, disk, Retention{})
	f.check(f.SetFirstRoot(1, format.Hash{7}))
	f.check(f.Sync())
	after := open(t, g, disk.CrashClone(vfs.CrashCloneCfg{}), Retention{})
	if own, other := must.Get(after.FirstRoot(1)), must.Get(after.FirstRoot(0)); own != (format.Hash{7}) || other != (format.Hash{}) {
		t.Errorf("it comes back as %v, and as %v of another application", own, other)
	}
}
