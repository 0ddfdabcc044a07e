package catchup

import (
	"testing"
	"time"

	"tidewater.example/megablock/format"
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
