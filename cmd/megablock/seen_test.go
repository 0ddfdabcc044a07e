package main

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
)

func TestASeenHeightOutlastsAPowerLoss(t *testing.T) {
	disk, seen := vfs.NewCrashableMem(), seenDir("/seen/network")
	for _, height := range []format.Height{5, 9, 7} {
		before, _ := seen.height(disk)
		succeed(t, seen.note(disk, height))
		if got, err := seen.height(disk.CrashClone(vfs.CrashCloneCfg{})); got != max(before, height) {
			t.Errorf("%d was noted after %d, and %d is left: %v", height, before, got, err)
		}
	}
}
