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

func TestAQuorumTakesWorkWhileAnApplicationIsAdded(t *testing.T) {
	for _, count := range []int{4, 7, 100} {
		roster := equals(count)
		c := &genesis.Charter{Start: 1000, Roster: roster}
		for decided := c.Start - genesis.Notice; decided < c.Start; decided++ {
			out := roster.Sum(func(slot int) bool {
				return decided <= turnOf(c, roster, slot) && stepsOut(c, true, roster, slot, decided)
			})
			if roster.Total()-out < roster.Quorum() {
				t.Errorf("%d of %d are out at height %d", out, count, decided)
			}
		}
		for slot := range roster {
			if turn := turnOf(c, roster, slot); turn+2*drainHeights > c.Start || !stepsOut(c, true, roster, slot, turn-drainHeights) {
				t.Errorf("slot %d of %d has its turn at %d: too late, or without a drain", slot, count, turn)
			}
		}
	}
}

func TestAValidatorStepsOutForNewKeysOnlyIfOthersStay(t *testing.T) {
	for rotated, want := range map[int]bool{0: false, 1: true, 2: true, 3: false} {
		roster := equals(4)
		c := &genesis.Charter{Start: 1000, Roster: slices.Clone(roster)}
		for slot := range rotated {
			c.Roster[slot].NodeKey = format.Address{byte(slot + 1)}
		}
		if stepsOut(c, false, roster, 0, c.Start-2) != want || stepsOut(c, false, roster, 0, c.Start-2-drainHeights) {
			t.Errorf("with %d of 4 rotated", rotated)
		}
	}
}

func TestAValidatorThatIsToGetPowerHasTheFirstTurn(t *testing.T) {
	c, roster := &genesis.Charter{Start: 1000, Roster: equals(5)}, equals(5)
	roster[4].Power = 0
	if turn := turnOf(c, roster, 4); turn != turnOf(c, roster, -1) {
		t.Errorf("it is away after height %d", turn)
	}
}
