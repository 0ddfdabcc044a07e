package replica

import (
	"testing"
	"time"
)

// Each case offers 40 bundles a height to a copy, and runs as many as its cost lets into 12 ms.
func TestOnlyWhatABundleAddsToACallHoldsBundlesBack(t *testing.T) {
	const ms, offered = time.Millisecond, 40
	for name, c := range map[string]struct {
		call, bundle time.Duration
		stall        bool // the tenth call
		want         int
	}{
		"cheap":                  {ms, ms / 100, false, offered},
		"cheap, and one stall":   {ms, ms / 100, true, offered},
		"cheap on a slow socket": {40 * ms, ms / 100, false, offered},
		"costly":                 {ms, 3 * ms, false, 4},
		"costly on a slow one":   {40 * ms, 3 * ms, false, 4},
	} {
		var cost legCost
		now, short := time.Now(), 0
		for height := range 2400 { // Its memory ends twice.
			bundles := min(max(int(12*ms/max(cost.each(), 1)), 1), offered)
			took := c.call + time.Duration(bundles)*c.bundle
			if c.stall && height == 10 {
				took += 3 * time.Second
			}
			if now = now.Add(50 * ms); bundles > c.want || bundles < c.want-1 {
				short++
			}
			cost.note(legRun{bundles, took}, now)
		}
		if short > 12 {
			t.Errorf("%s: %d heights did not run about %d bundles", name, short, c.want)
		}
	}
}
