package execute

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/bundle"
	"tidewater.example/megablock/internal/order"
)

func TestAHintCannotComeBeforeItsBundle(t *testing.T) {
	var o overruns
	b := &bundle.Bundle{Position: format.Position{Ordered: 43}}
	o.note(10, 100, b.Position)
	if usual, _ := o.sort(43, []*bundle.Bundle{b}); len(usual) != 1 {
		t.Error("a bundle is held back for an overrun from before it was ordered")
	}
}

func TestLatenessOnLegsOutlastsSegmentsForAWindow(t *testing.T) {
	const window = 60
	l := lateness{missed: 10, legs: true, lasts: true}
	for _, c := range []struct {
		ran   *task
		lasts bool
	}{
		{&task{height: 9}, true},
		{&task{height: 10 + window, segment: new(order.Segment)}, true},
		{&task{height: 11 + window, segment: new(order.Segment)}, false},
	} {
		if l.ran(c.ran, window); l.lasts != c.lasts {
			t.Errorf("after a task of height %d, late is %t", c.ran.height, l.lasts)
		}
	}
}
