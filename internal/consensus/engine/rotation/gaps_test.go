package rotation

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/internal/consensus/budget"
)

// The engines' own test of the wait for an honest builder covers some seconds. This one covers
// hours of the order, and charges each of the faulty's rounds what its budget allows. They fail
// each of their rounds but the last of a run, and in that build a megablock, to deny the next.
//
// No order can bound the wait for sure, since 33 faulty proposers can come in a row. This is how
// seldom it exceeds ten seconds with the measures of the target network.
func TestHonestBuildersSeldomWaitLong(t *testing.T) {
	const validators, heights, bound = 100, 200_000, 10 * time.Second
	measures := budget.Measures{Trip: 50 * time.Millisecond, Work: 32 * time.Millisecond}
	calm := 3 * measures.Trip
	silent := func(b budget.Round) time.Duration { return b.Proposal + 2*measures.Trip }
	split := func(b budget.Round) time.Duration { return b.Proposal + b.Prevotes + measures.Trip + b.Precommits }
	for name, c := range map[string]struct {
		fail, build func(budget.Round) time.Duration
		every       time.Duration // at least
	}{
		"they are silent":                      {silent, func(budget.Round) time.Duration { return calm }, 2 * time.Hour},
		"they also build at the last moment":   {silent, silent, 30 * time.Minute},
		"they split votes, and use every wait": {split, split, time.Minute},
	} {
		o := orderOf(slices.Repeat([]int64{1}, validators)...)
		var total, gap, longest time.Duration
		long := 0
		for height := range heights {
			below, run := seeded(height), 0
			for o.Proposer(below, 1, run) < validators/3 {
				run++
			}
			for round := range run - 1 {
				gap += c.fail(budget.For(measures, round))
			}
			if run > 0 {
				gap += c.build(budget.For(measures, run-1))
				continue
			}
			gap += calm
			if gap > bound {
				long++
			}
			total, longest, gap = total+gap, max(longest, gap), 0
		}
		t.Logf("%s: in %v the wait was over %v %d times, and %v at most", name, total.Round(time.Minute), bound, long, longest.Round(time.Second))
		if total < time.Duration(long)*c.every {
			t.Fail()
		}
	}
}
