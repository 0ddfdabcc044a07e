package rotation

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
)

// build returns the manifest that the proposer of a round makes above another, and that proposer.
func (o Order) build(below *format.Manifest, round int) (*format.Manifest, int) {
	height := o.orOrigin(below).Height + 1
	builder := o.Proposer(below, height, round)
	return &format.Manifest{Height: height, Draw: o.Draw(below, certificatetest.Key(builder))}, builder
}

func TestAProposerStaysUntilItsRoundFailsOrTheTermEnds(t *testing.T) {
	o := orderOf(slices.Repeat([]int64{1}, 100)...)
	var tip *format.Manifest
	for range 2*TermHeights - 1 {
		tip, _ = o.build(tip, 0)
	}
	first, third := o.Proposer(tip, tip.Height+1, 0), o.Proposer(tip, tip.Height+1, 2)
	// At the fourth height the first succeeds once more, which does not bring it back.
	for i, round := range [TermHeights]int{2: 2} {
		want, builder := third, 0
		if i < 2 || i == 3 {
			want = first
		}
		if tip, builder = o.build(tip, round); builder != want {
			t.Errorf("validator %d builds height %d of the term, and not %d", builder, i, want)
		}
	}
	if post, _ := o.First(tip, tip.Height+1); post.Place != 0 || slices.Contains([]int{first, third}, o.Proposer(tip, tip.Height+1, 0)) {
		t.Error("the next term has no line of its own")
	}
}

// A third never builds. Without deputies, one term in 27 would begin with three of them.
func TestAThirdThatIsSilentCostsOneRoundOfATerm(t *testing.T) {
	o := orderOf(slices.Repeat([]int64{1}, 100)...)
	var tip *format.Manifest
	failed := 0
	for height := format.Height(1); height < 100*TermHeights; height++ {
		round := 0
		for o.Proposer(tip, height, round) < 33 {
			round++
		}
		if failed += round; round > 1 && height >= TermHeights {
			t.Fatalf("height %d takes %d rounds", height, round+1)
		}
		tip, _ = o.build(tip, round)
	}
	if failed == 0 {
		t.Error("they have drawn no term")
	}
}

// Whoever holds a term, its successor's first place is drawn as if by nobody's doing.
func TestADeputyCannotKeepATerm(t *testing.T) {
	const terms = 200
	o := orderOf(slices.Repeat([]int64{1}, 9)...)
	var tip *format.Manifest
	theirs := 0
	for height := format.Height(1); height < terms*TermHeights; height++ {
		// The faulty hand a term to each other where they can, and never give one up.
		round, builder := 0, 0
		if o.Proposer(tip, height, 0) < 3 && o.Proposer(tip, height, 1) < 3 {
			round = 1
		}
		if tip, builder = o.build(tip, round); builder < 3 {
			theirs++
		}
	}
	if share := float64(theirs) / (terms * TermHeights); share > 0.42 {
		t.Errorf("a third has built %.0f%% of the heights", 100*share)
	}
}

func TestWhicheverRoundsFailSettledTurnsStayAndAllHaveOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		o := orderOf(rapid.SliceOfN(rapid.Int64Range(1, 9), 1, 5).Draw(t, "powers")...)
		named := map[format.Height][]int{}
		var tip *format.Manifest
		for height := format.Height(1); height < 3*TermHeights; height++ {
			for above := height; above < height+format.DrawHeights; above++ {
				var turns []int
				for round := range o.Len() {
					turns = append(turns, o.Proposer(tip, above, round))
				}
				_, settled := o.First(tip, above)
				if settled && named[above] == nil {
					named[above] = turns
				}
				if (named[above] != nil || above <= height+1) && (!settled || !slices.Equal(named[above], turns)) {
					t.Fatalf("below height %d, the turns at %d are %v after %v, and settled is %v", height, above, turns, named[above], settled)
				}
				if len(slices.Compact(slices.Sorted(slices.Values(turns)))) != o.Len() {
					t.Fatalf("the first rounds at height %d go to %v", above, turns)
				}
			}
			tip, _ = o.build(tip, rapid.IntRange(0, 3*o.Len()).Draw(t, "round"))
		}
	})
}

// Its manifests have a whole hash for each height.
func TestAChainFromBeforeTermsKeepsItsSevenProposersAndThenHasTerms(t *testing.T) {
	o, old := orderOf(slices.Repeat([]int64{1}, 100)...), &format.Manifest{Height: 10*TermHeights + 2}
	for i := range old.Draw.Seeds {
		old.Draw.Seeds[i] = format.Sum([]byte{byte(i)})
	}
	tip, builders := old, make([]int, 2*TermHeights-3)
	for i := range builders {
		tip, builders[i] = o.build(tip, 0)
	}
	for i, seed := range old.Draw.Seeds {
		if want := pick(o.powers, o.total, format.Sum(append(seed[:], 0))); builders[i] != want {
			t.Errorf("validator %d builds %d heights on, and not %d", builders[i], i+1, want)
		}
	}
	if len(slices.Compact(builders[format.DrawHeights:])) != 1 {
		t.Error("the heights after those are no term")
	}
}

func TestLongBlocksMakeShortTerms(t *testing.T) {
	for interval, want := range map[time.Duration]format.Height{time.Millisecond: 8, 125 * time.Millisecond: 8, 250 * time.Millisecond: 4, time.Minute: 1} {
		if got := termHeights(interval); got != want {
			t.Errorf("with blocks of %v a term has %d heights, and not %d", interval, got, want)
		}
	}
}
