package main

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/client"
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

func TestAWatchSavesEachHeightBeforeItShowsIt(t *testing.T) {
	d := newDeskOf(t, 1)
	s, err := openSession(d.home, dialFlags{})
	succeed(t, err)
	defer s.Close()
	for a, err := range s.Watch(t.Context(), []format.Address{{1}}, d.chain.Height(), client.ReadOptions{}) {
		succeed(t, err)
		if saved, err := s.seen.height(vfs.Default); saved < a.Height {
			t.Errorf("it shows height %d, and the home has %d: %v", a.Height, saved, err)
		}
		break
	}
}
