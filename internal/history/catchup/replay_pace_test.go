package catchup

import (
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
)

func TestAReplayIsJudgedByThePaceThatItHasShown(t *testing.T) {
	var pace replayPace
	now, height := time.Unix(0, 0), format.Height(0)
	run := func(heights int, each time.Duration) (perHeight time.Duration) {
		for range heights {
			now, height = now.Add(each), height+1
			perHeight = pace.note(height, now)
		}
		return perHeight
	}
	const slow = 30 * time.Millisecond
	if early, later := run(100, slow), run(300, slow); early != 0 || later != slow {
		t.Errorf("a height is taken to need %v after 3 s, and %v after 12", early, later)
	}
	if got := run(1, time.Hour); got != 0 {
		t.Errorf("after an outage a height is taken to need %v", got)
	}
}

func TestACopyThatLosesGroundWithinAWindowIsOfferedASnapshot(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "a busy ABCI copy that is less than a window behind takes no snapshot, although its replay loses ground")
	n := start(t, Config{Snapshots: true})
	n.grow(4*int(n.genesis.Window), 1)
	o := n.nodes[1]
	last, _ := o.history.Last()
	height, now := last-n.genesis.Window, time.Now()
	o.mu.Lock()
	o.paces[0] = replayPace{began: now.Add(-time.Hour), last: now.Add(time.Hour), from: height - 1, height: height} // an hour for a height
	o.mu.Unlock()
	if saved := o.replayToSave(0, height, true); saved <= snapshotTime {
		bug.Errorf("a snapshot is taken to save %v", saved)
	}
	if saved := o.replayToSave(0, height-1, false); saved == 0 {
		t.Error("beyond a window nothing is judged either")
	}
}
