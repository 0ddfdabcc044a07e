package replica

import (
	"testing"
	"time"
)

func TestAStallHardlyLengthensThePaceAndALastingSlownessDoes(t *testing.T) {
	const items, usual, slow = 3000, 10 * time.Millisecond, 3 * time.Second
	var p pace
	for range 50 {
		p.noteStep(usual, items)
	}
	if stalled := p.noteStep(slow, items); !stalled || p.of(items) > 4*usual {
		t.Errorf("after one stall (%v), a step is expected to take %v", stalled, p.of(items))
	}
	for range 8 {
		p.noteStep(slow, items)
	}
	if p.noteStep(slow, items) {
		t.Errorf("the tenth slow step still counts as a stall, at a pace of %v", p.of(items))
	}
}
