package node

import (
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
)

func equals(count int) genesis.Roster {
	return certificatetest.Validators(slices.Repeat([]int64{1}, count)...)
}

func TestAValidatorStepsOutForNewKeysOnlyIfOthersStay(t *testing.T) {
	for rotated, want := range map[int]bool{0: false, 1: true, 2: true, 3: false} {
		roster := equals(4)
		c := &genesis.Charter{Start: 1000, Roster: slices.Clone(roster)}
		for slot := range rotated {
			c.Roster[slot].NodeKey = format.Address{byte(slot + 1)}
		}
		if stepsOut(c, roster, 0, c.Start-2) != want || stepsOut(c, roster, 0, c.Start-2-drainHeights) {
			t.Errorf("with %d of 4 rotated", rotated)
		}
	}
}
