package catchup

import (
	"testing"
	"testing/synctest"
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
			pace.note(height, height+1000, now)
			perHeight = pace.timeFor(1)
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

func TestTimeInWhichACopyMayHaveBeenIdleIsNoPartOfItsPace(t *testing.T) {
	var pace replayPace
	now := time.Unix(0, 0)
	pace.note(100, 110, now)
	if pace.note(200, 210, now.Add(time.Minute)); pace.timeFor(10) != 0 {
		t.Errorf("ten heights are taken to need %v", pace.timeFor(10))
	}
}

// The heights have next to no bytes. The copy has taken 16 s from one checkpoint to the next, or a quarter of a second.
func TestACopyLeapsOverHeightsThatAreSmallButSlowToRun(t *testing.T) {
	t.Parallel()
	for each, leaps := range map[time.Duration]bool{4 * time.Second: true, 60 * time.Millisecond: false} {
		n, app := startLeftBehind(t, true, 0)
		o := n.nodes[0]
		n.follow(o)
		o.mu.Lock()
		o.paces[0].note(leftAt-4, n.chain.Height(), time.Now().Add(-4*each))
		o.mu.Unlock()
		if restored, err := o.RestoreApplication(n.ctx, 0, app, leftAt); restored != leaps || err != nil {
			t.Errorf("at %v a height it has leapt: %v, %v", each, restored, err)
		}
	}
}

// After a crash all copies start at once, and their first heights are slow. A leap would cost the reads that a replay brings back.
func TestTheSlowStartOfAReplayIsNoGroundForALeap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const last, each = 40, 500 * time.Millisecond
		s, began := sourceOf(t, last), time.Now()
		for height := format.Height(1); height <= 25; height++ {
			s.notePace(0, height)
			if spent := time.Since(began); s.worthALeap(0, height, last) != (spent >= 10*time.Second) {
				t.Errorf("after %v at %v a height, the last %d are worth a leap: %t", spent, each, last-height, s.worthALeap(0, height, last))
			}
			time.Sleep(each)
		}
	})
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
	if saved := o.replayToSave(0, height); saved <= snapshotTime {
		bug.Errorf("a snapshot is taken to save %v", saved)
	}
	if saved := o.replayToSave(0, height-1); saved == 0 {
		t.Error("beyond a window nothing is judged either")
	}
}
