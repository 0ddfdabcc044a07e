package schedule_test

import (
	"testing"
	"time"

	"tidewater.example/megablock/internal/execute/schedule"
)

// The legs must run once more before the deadline, which may take as long as finding them did.
func TestThePassesLeaveHalfOfTheTimeUntilTheDeadline(t *testing.T) {
	const left = 100 * time.Millisecond
	if limits := schedule.LimitsFor(interval, schedule.Cut{Singles: 100_000}, left); limits.Most > left/2 {
		t.Errorf("they may take %v", limits.Most)
	}
}

func TestARefusalAdvisesAWaitOfSecondsHoweverLongTheQueue(t *testing.T) {
	d := newDoorway(1, 0)
	for range 5 {
		d.offer(-1, 200, ordinary)
		d.height(func(full bool) bool { return full })
	}
	if retryAfter, ok := d.door.Admit(bundleOf(1, ordinary), 0.999); ok || retryAfter != 5*time.Second {
		t.Errorf("admitted: %t; the wait is %v", ok, retryAfter)
	}
}
