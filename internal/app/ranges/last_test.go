package ranges

import (
	"testing"

	"tidewater.example/megablock/format"
)

func TestTheTargetWaitsLongerForTheLastFewRanges(t *testing.T) {
	const target, bits = 100, 9
	for _, c := range []struct {
		missing      int
		newest, want format.Height
	}{
		{32, target + drift, target},
		{32, target + 2*drift, target + 2*drift},
		{33, target + drift, target + drift},
	} {
		held := Uniform[format.Height](target)
		first := []Range{held[0].Range}
		for range bits {
			var halves []Range
			for _, r := range first {
				halves = append(halves, r.Halves()[0], r.Halves()[1])
			}
			first = halves
		}
		held = nil
		for i, r := range first {
			held = append(held, Part[format.Height]{r, target})
			if i < c.missing {
				held[i].Value = 0
			}
		}
		if w, ok := Begin(held, 0, target, 600).Next(c.newest); !ok || w.Height != c.want {
			t.Errorf("with %d missing at height %d it wants %+v, and not height %d", c.missing, c.newest, w, c.want)
		}
	}
}
