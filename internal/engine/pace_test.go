package engine

import (
	"math"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/engine/wire"
	"tidewater.example/megablock/internal/signer"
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
	since, slot := at(1000), at(1800)
	for name, c := range map[string]struct {
		pause
		want time.Time
	}{
		"a height opens at its slot":               {pause{what: awaitSlot, paced: true}, slot},
		"or at once, if its proposer is absent":    {pause{what: awaitSlot}, since},
		"who is not waited for":                    {pause{what: awaitProposal, pointless: true}, since},
		"nor is the next, if absent too":           {pause{what: awaitPrecommits, pointless: true}, since},
		"the first who is present gets the slot":   {pause{what: awaitPrecommits, pointless: true, paced: true}, slot},
		"and its time counts from there":           {pause{what: awaitProposal, round: 1}, slot.Add(proposeWait + proposeGrowth)},
		"one on probation gets little time":        {pause{what: awaitProposal, brief: true}, slot.Add(briefProposeWait)},
		"and so do the votes of its round":         {pause{what: awaitPrevotes, brief: true}, since.Add(briefVoteWait)},
		"unless the height keeps failing":          {pause{what: awaitPrevotes, round: briskRounds, brief: true}, since.Add(prevoteWait + briskRounds*prevoteGrowth)},
		"rounds that keep failing slow down":       {pause{what: awaitPrevotes, round: briskRounds, pointless: true}, since.Add(restGrowth)},
		"but never wait more than the named bound": {pause{what: awaitPrevotes, round: 1 << 30}, since.Add(maxWait)},
	} {
		c.since, c.slot = since, slot
		if got := c.deadline(); !got.Equal(c.want) {
			t.Errorf("%s: got %d, want %d", name, got.UnixMilli(), c.want.UnixMilli())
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

func TestProbation(t *testing.T) {
	p := probation{roster: newRoster(testGenesis(1, 1, 1, 1))}
	turnOf := func(validator int, height format.Height) wire.Turn {
		turn := wire.Turn{Height: height}
		for p.roster.proposer(turn) != validator {
			turn.Round++
		}
		return turn
	}
	expect := func(why string, height format.Height, want ...int) {
		t.Helper()
		for validator := range p.roster.size() {
			if got := p.covers(turnOf(validator, height)); got != slices.Contains(want, validator) {
				t.Errorf("%s: validator %d on probation: %v", why, validator, got)
			}
		}
	}
	p.failed(turnOf(0, 1), costlyRound-1)
	expect("a quick failure costs nothing", 2)
	p.failed(turnOf(1, 2), costlyRound)
	p.failed(turnOf(2, 3), costlyRound)
	expect("two slow ones", 4, 1, 2)
	p.failed(turnOf(3, 4), costlyRound)
	expect("never a quorum", 5, 2, 3)
	p.failed(turnOf(2, 5), costlyRound)
	expect("a brief round does not renew the term", 3+4*probationTurns, 3)
	p.decided(turnOf(3, 4))
	expect("a good round halves it", 4+4*probationTurns/2, 2)
}

func TestAProposerLagsUntilItHasPrecommittedTheHeightBefore(t *testing.T) {
	c := newCluster(t, 0, 1, 1, 1, 1)
	in := newInbox(newRoster(c.genesis), c.meshes.Mesh(0), nil, 8)
	for _, step := range []struct {
		pushed signer.Position
		lags   bool
	}{
		{signer.Position{Height: 6, Round: 2, Step: signer.Precommit}, true},
		{signer.Position{Height: 7, Step: signer.Prevote}, true},
		{signer.Position{Height: 7, Step: signer.Precommit}, false},
		{signer.Position{Height: 8, Step: signer.Prevote}, false},
	} {
		if in.admit(1, signer.Statement{Position: step.pushed}); in.lags(1, 8) != step.lags || in.lags(0, 8) {
			t.Errorf("after %v, it lags: %v; and this node: %v", step.pushed, in.lags(1, 8), in.lags(0, 8))
		}
	}
}
