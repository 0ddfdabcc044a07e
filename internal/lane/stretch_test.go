package lane

import (
	"testing"
	"time"
)

func TestBatchesLeaveLessOftenOnlyWhileHeightsAreSlow(t *testing.T) {
	const ms, period, interval = time.Millisecond, 6 * time.Millisecond, 125 * time.Millisecond
	for height, want := range map[time.Duration]time.Duration{interval: period, 145 * ms: period, 245 * ms: 30 * ms, time.Minute: slowPeriod} {
		s, now := newSender(0, false), time.Unix(1e9, 0)
		for range 60 {
			now = now.Add(height)
			s.noteHeight(now)
		}
		if got := s.stretch(period, interval).Round(ms); got != want {
			t.Errorf("with heights of %v the period is %v, want %v", height, got, want)
		}
	}
}
