package lane

import (
	"math"
	"testing"
	"time"
)

const testSpeed = 80_000

// boundsAfter plays heights under a steady load that nobody refuses, and returns the drain's bound after each.
// A height orders all that waits, and lasts as long as the function says.
func boundsAfter(heights, offered int, lasts func(height, cut int) time.Duration) (bounds []int) {
	var d drain
	now, cut := time.Unix(1e9, 0), 0
	for height := range heights {
		took := lasts(height, cut)
		waiting := int(float64(offered) * took.Seconds())
		now = now.Add(took)
		d.note(cut, cut, waiting, now)
		cut, bounds = waiting, append(bounds, d.bound(testSpeed, now))
	}
	return bounds
}

func TestTooMuchWorkBoundsTheDoorByWhatSettles(t *testing.T) {
	const offered, speed, onset, end = 30_000, 20_000, 10, 15
	bounds := boundsAfter(end+2, offered, func(height, cut int) time.Duration {
		if height < onset || height >= end {
			return 125 * time.Millisecond
		}
		return 50*time.Millisecond + time.Duration(cut)*time.Second/speed
	})
	if bound := bounds[onset+2]; bound > speed || bound < speed*9/10 {
		t.Errorf("three heights after the onset the bound is %d", bound)
	}
	if bounds[end] < 2*offered {
		t.Errorf("after a quick height the bound is %d", bounds[end])
	}
}

func TestADelayThatRefusingCannotShortenSetsNoBound(t *testing.T) {
	for name, slow := range map[string][]time.Duration{
		"slow links":        {400, 900, 900, 900, 900, 900},
		"two failed rounds": {600, 1400, 125, 125},
		"an outage":         {30_000, 400, 300, 125},
	} {
		for height, bound := range boundsAfter(10+len(slow), 30_000, func(height, _ int) time.Duration {
			if height < 10 {
				return 125 * time.Millisecond
			}
			return slow[height-10] * time.Millisecond
		}) {
			if bound != math.MaxInt {
				t.Errorf("%s: the bound is %d at height %d", name, bound, height)
			}
		}
	}
}

func TestABoundThatWasSetByChanceGivesWayToTheRateAndThenEnds(t *testing.T) {
	const offered = 30_000
	bounds := boundsAfter(40, offered, func(height, _ int) time.Duration {
		return min(time.Duration(max(height-5, 1))*200*time.Millisecond, time.Second)
	})
	if bounds[9] >= offered || bounds[11] < offered*99/100 || bounds[39] != math.MaxInt {
		t.Errorf("the bounds are %v", bounds)
	}
}

func TestSlowHeightsWithLittleWorkLeaveTheDoorOpen(t *testing.T) {
	for _, offered := range []int{0, 3} {
		for height, bound := range boundsAfter(10, offered, func(height, _ int) time.Duration { return 100 * time.Millisecond << height }) {
			if bound < testSpeed/leastChainPart || offered == 0 && bound != math.MaxInt {
				t.Errorf("with %d a second, the bound is %d at height %d", offered, bound, height)
			}
		}
	}
}
