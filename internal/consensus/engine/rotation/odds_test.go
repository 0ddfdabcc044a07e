package rotation

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/budget"
)

// The odds are those of the target network, of whose validators the first third is faulty.
const (
	targetSize, targetFaulty = 100, 33
	targetTrip, targetWork   = 50 * time.Millisecond, 32 * time.Millisecond
	calmHeight               = 3 * targetTrip
	longWait                 = 10 * time.Second
)

// A spending is how long one of the faulty's rounds takes: until its proposal arrives or is
// given up, and from then until its end.
type spending func(budget.Round) (proposal, votes time.Duration)

func promptly(budget.Round) (proposal, votes time.Duration) { return targetTrip, 2 * targetTrip }

func outwaiting(b budget.Round) (proposal, votes time.Duration) { return b.Proposal, 2 * targetTrip }

func usingEveryWait(b budget.Round) (proposal, votes time.Duration) {
	return b.Proposal, b.Prevotes + targetTrip + b.Precommits
}

// A tactic is how the faulty spend a height's first rounds, if those are theirs. They
// fail all but the last, and in that build a megablock, to deny the next proposer.
type tactic struct{ fail, build spending }

// height returns how long a height takes that begins with a run of the faulty's rounds.
func (c tactic) height(m budget.Measures, run int) (took time.Duration) {
	for round := range run {
		spend := c.fail
		if round == run-1 {
			spend = c.build
		}
		proposal, votes := spend(budget.For(m, round))
		took += proposal + votes
	}
	return took
}

// chanceOfRun returns the chance that a height begins with exactly so many of the faulty's rounds.
func chanceOfRun(run int) float64 {
	chance := float64(targetSize-targetFaulty) / float64(targetSize-run)
	for drawn := range run {
		chance *= float64(targetFaulty-drawn) / float64(targetSize-drawn)
	}
	return chance
}

// runIn returns with how many of the faulty's rounds the height above a manifest begins.
func runIn(o Order, below *format.Manifest) (run int) {
	for o.Proposer(below, 1, run) < targetFaulty {
		run++
	}
	return run
}

func TestRunsOfFaultyProposersAreAsLikelyAsUnderAFairLot(t *testing.T) {
	const heights = 100_000
	o := orderOf(slices.Repeat([]int64{1}, targetSize)...)
	var seen [targetFaulty + 1]float64
	for i := range heights {
		seen[runIn(o, seeded(i))]++
	}
	for run, count := range seen {
		if want := heights * chanceOfRun(run); math.Abs(count-want) > 4*math.Sqrt(want)+1 {
			t.Errorf("%v heights begin with %d faulty rounds, and not about %.1f", count, run, want)
		}
	}
}

// exactInterval returns the mean time between two long waits for an honest builder,
// if the lot is fair and the measures stay true.
func (c tactic) exactInterval() time.Duration {
	var cost [targetFaulty + 1]time.Duration
	meanWait := calmHeight.Seconds()
	for run := 1; run <= targetFaulty; run++ {
		cost[run] = c.height(budget.Measures{Trip: targetTrip, Work: targetWork}, run)
		meanWait += cost[run].Seconds() * chanceOfRun(run) / chanceOfRun(0)
	}
	known := map[time.Duration]float64{}
	var chanceOver func(left time.Duration) float64
	chanceOver = func(left time.Duration) float64 {
		if left < calmHeight {
			return 1
		}
		if _, ok := known[left]; !ok {
			for run := 1; run <= targetFaulty; run++ {
				known[left] += chanceOfRun(run) * chanceOver(left-cost[run])
			}
		}
		return known[left]
	}
	return time.Duration(meanWait / chanceOver(longWait) * float64(time.Second))
}

// play returns the mean time between two long waits, and the longest wait, if the faulty also
// bend the measures and the lot.
//
// The measures are a meter's, which takes the faulty's heights too. Each of their builds adds the
// best of the draws that its run could have made. That overstates this choice, since to take an
// early draw they would have to give up the rounds after it.
func (c tactic) play(heights int) (interval, longest time.Duration) {
	o := orderOf(slices.Repeat([]int64{1}, targetSize)...)
	var (
		meter       budget.Meter
		coming      [format.DrawHeights]int // the runs of the heights that have been drawn
		total, wait time.Duration
		draws, long int
	)
	for height := range heights {
		run, next := coming[height%len(coming)], 0
		for range max(run, 1) {
			draws++
			next = max(next, runIn(o, seeded(draws)))
		}
		coming[height%len(coming)] = next

		if run > 0 {
			m := meter.Measures(targetWork)
			wait += c.height(m, run)
			proposal, votes := c.build(budget.For(m, run-1))
			meter.Decided(run-1, proposal, votes)
			continue
		}
		meter.Decided(0, targetTrip, 2*targetTrip)
		wait += calmHeight
		if wait > longWait {
			long++
		}
		total += wait
		longest = max(longest, wait)
		wait = 0
	}
	return total / time.Duration(max(long, 1)), longest
}

// These figures are for terms of one height, without deputies. journal/decisions/proposers.md explains them.
func Example_longWaitsForAnHonestBuilder() {
	silent, late, splitting := tactic{outwaiting, promptly}, tactic{outwaiting, outwaiting}, tactic{usingEveryWait, usingEveryWait}
	for _, c := range []tactic{silent, late, splitting} {
		fmt.Println("one in", c.exactInterval().Round(10*time.Second))
	}
	// The silent build as the honest do, so they move no measure.
	for _, c := range []tactic{late, splitting} {
		interval, longest := c.play(200_000)
		fmt.Println("bent: one in", interval.Round(10*time.Second), "and at most", longest.Round(time.Second))
	}
	// Output:
	// one in 10h40m10s
	// one in 2h51m30s
	// one in 3m40s
	// bent: one in 12m40s and at most 20s
	// bent: one in 1m10s and at most 1m2s
}
