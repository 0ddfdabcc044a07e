package engine

import (
	"math"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/budget"
	"tidewater.example/megablock/internal/engine/wire"
)

func at(ms int) time.Time { return time.UnixMilli(int64(ms)) }

func TestNextSlot(t *testing.T) {
	for name, c := range map[string]struct{ slot, arrival, want time.Time }{
		"building and sending do not stretch the interval": {at(5000), at(5150), at(6000)},
		"nor does a slow proposal":                         {at(5000), at(5700), at(6000)},
		"a stall is not made up":                           {at(5000), at(20000), at(20250)},
		"a node that runs late falls in":                   {at(5000), at(4600), at(5600)},
		"a node that has just joined falls in":             {time.Time{}, at(5150), at(6150)},
	} {
		if got := nextSlot(c.slot, c.arrival, time.Second); !got.Equal(c.want) {
			t.Errorf("%s: got %d, want %d", name, got.UnixMilli(), c.want.UnixMilli())
		}
	}
}

func TestDeadline(t *testing.T) {
	since, slot, proposed := at(1000), at(1800), at(900)
	waits := budget.Round{Trip: 1, Proposal: 10, Prevotes: time.Second, Precommits: 100, Rest: 1000}
	for name, c := range map[string]struct {
		pause
		want time.Time
	}{
		"a height opens at its slot":               {pause{what: awaitSlot, paced: true}, slot},
		"or at once, if its proposer is absent":    {pause{what: awaitSlot}, since},
		"who is not waited for":                    {pause{what: awaitProposal, pointless: true}, since.Add(waits.Rest)},
		"nor is the next, if absent too":           {pause{what: awaitPrecommits, pointless: true}, since.Add(waits.Rest)},
		"the first who is present gets the slot":   {pause{what: awaitPrecommits, pointless: true, paced: true}, slot},
		"and its time counts from there":           {pause{what: awaitProposal}, slot.Add(waits.Proposal)},
		"prevotes have their time from a proposal": {pause{what: awaitPrevotes, proposed: proposed}, proposed.Add(waits.Prevotes)},
		"and without one only two trips":           {pause{what: awaitPrevotes}, since.Add(2 * waits.Trip)},
		"the next proposer waits for locks":        {pause{what: awaitPrecommits, pointless: true, collecting: true}, since.Add(waits.Precommits)},
	} {
		c.since, c.slot, c.budget = since, slot, waits
		if got := c.deadline(); !got.Equal(c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestTurnsFollowPower(t *testing.T) {
	r := newRoster(testGenesis(1, 50, 7, 1, 20, 21))
	for name, turn := range map[string]func(int) wire.Turn{
		"heights": func(i int) wire.Turn { return wire.Turn{Height: 123_456 + format.Height(i)} },
		"rounds":  func(i int) wire.Turn { return wire.Turn{Height: 9, Round: i} },
	} {
		turns := make([]float64, r.size())
		for i := range 1000 {
			turns[r.proposer(turn(i))]++
		}
		for validator, got := range turns {
			if want := 10 * float64(r.power(validator)); math.Abs(got-want) > 3 {
				t.Errorf("validator %d has %v turns in 1000 %s, want %v", validator, got, name, want)
			}
		}
	}
}

func TestNeighboursNeverHoldTwoTurns(t *testing.T) {
	r := newRoster(testGenesis(slices.Repeat([]int64{1}, 100)...))
	for height := range format.Height(1000) {
		for round := range 3 {
			proposer := r.proposer(wire.Turn{Height: height, Round: round})
			for _, next := range []wire.Turn{{Height: height + 1, Round: round}, {Height: height, Round: round + 1}} {
				if apart := (r.proposer(next) - proposer + 100) % 100; apart < 33 || apart > 67 {
					t.Fatalf("the proposer of %+v is %d places from the one before", next, apart)
				}
			}
		}
	}
}
