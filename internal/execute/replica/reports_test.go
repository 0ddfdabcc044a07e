package replica

import (
	"testing"

	"tidewater.example/megablock/internal/rules/order"
)

func TestLatenessOnLegsOutlastsSegmentsForAWindow(t *testing.T) {
	const window = 60
	l := lateness{missed: 10, legs: true, lasts: true}
	for _, c := range []struct {
		ran   *Task
		lasts bool
	}{
		{&Task{height: 9}, true},
		{&Task{height: 10 + window, segment: new(order.Segment)}, true},
		{&Task{height: 11 + window, segment: new(order.Segment)}, false},
	} {
		if l.ran(c.ran, window); l.lasts != c.lasts {
			t.Errorf("after a task of height %d, late is %t", c.ran.height, l.lasts)
		}
	}
}
