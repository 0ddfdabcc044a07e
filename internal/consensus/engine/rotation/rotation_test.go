package rotation

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
)

func equal(validators int) Order { return New(slices.Repeat([]int64{1}, validators)) }

func (o Order) weigh(validators []int) (power int64) {
	for _, validator := range validators {
		power += o.powers[validator]
	}
	return power
}

// A chain decides one height after another.
type chain struct {
	Order
	tip    *format.Manifest
	height format.Height // of the tip
}

func (c *chain) benched() []int { return c.Benched(c.tip, c.height+1) }

func (c *chain) proposer(round int) int { return c.Proposer(c.benched(), c.height+1, round) }

func (c *chain) decide(round int) {
	c.tip = &format.Manifest{Height: c.height + 1, Bench: c.Next(c.tip, round)}
	c.height++
}

// run decides heights in the first round whose proposer works, and counts those that fail.
func (c *chain) run(heights int, fails func(validator int) bool) (failed int) {
	for range heights {
		round := 0
		for fails(c.proposer(round)) {
			round++
		}
		c.decide(round)
		failed += round
	}
	return failed
}

func among(validators ...int) func(int) bool {
	return func(validator int) bool { return slices.Contains(validators, validator) }
}

func TestTurnsFollowPower(t *testing.T) {
	o := New([]int64{1, 50, 7, 1, 20, 21})
	for name, c := range map[string]struct {
		proposer func(int) int
		want     []float64 // of 10,000 turns
	}{
		"heights": {func(i int) int { return o.Proposer(nil, 123_456+format.Height(i), 0) }, []float64{100, 5000, 700, 100, 2000, 2100}},
		"rounds":  {func(i int) int { return o.Proposer(nil, 9, i) }, []float64{100, 5000, 700, 100, 2000, 2100}},
		"benched": {func(i int) int { return o.Proposer([]int{4}, format.Height(i), 0) }, []float64{125, 6250, 875, 125, 0, 2625}},
	} {
		turns := make([]float64, len(c.want))
		for i := range 10_000 {
			turns[c.proposer(i)]++
		}
		for validator, got := range turns {
			if math.Abs(got-c.want[validator]) > 10 {
				t.Errorf("%s: validator %d has %v turns, want %v", name, validator, got, c.want[validator])
			}
		}
	}
}

func TestNeighboursNeverOwnTwoTurns(t *testing.T) {
	o := equal(100)
	for height := range format.Height(1000) {
		for round := range 3 {
			for _, next := range []int{o.Proposer(nil, height+1, round), o.Proposer(nil, height, round+1)} {
				if apart := (next - o.Proposer(nil, height, round) + 100) % 100; apart < 33 || apart > 67 {
					t.Fatalf("a proposer after height %d, round %d is %d places from the one before", height, round, apart)
				}
			}
		}
	}
}

func TestTheRulesHoldWhicheverRoundsFail(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		powers := rapid.SliceOfN(rapid.OneOf(rapid.Int64Range(1, 9), rapid.Int64Range(1, 1<<40)), 1, 12).Draw(t, "powers")
		c := &chain{Order: New(powers)}
		failedAt := map[int]format.Height{}
		for _, rounds := range rapid.SliceOfN(rapid.IntRange(-6, 4), 100, 400).Draw(t, "failed rounds") {
			height, benched := c.height+1, c.benched()
			if 3*c.weigh(benched) > c.total {
				t.Fatalf("%v are more than a third", benched)
			}
			for _, validator := range benched {
				if at, failed := failedAt[validator]; !failed || height >= at+delay+64*c.turnHeights(validator) {
					t.Fatalf("validator %d is benched at height %d, and last failed at %d", validator, height, at)
				}
			}
			checkProposers(t, c)
			for round := range min(rounds, BenchRounds) {
				failedAt[c.proposer(round)] = height
			}

			foretold := c.Benched(c.tip, height+1)
			c.decide(max(rounds, 0))
			if !slices.Equal(foretold, c.benched()) {
				t.Fatalf("one certificate benches %v at height %d, and the next %v", foretold, height+1, c.benched())
			}
			c.tip.Root = c.tip.CombinedRoot()
			if parsed, err := format.ParseManifest(c.tip.Encode()); err != nil || !parsed.Bench.Equal(c.tip.Bench) {
				t.Fatalf("%+v does not survive its encoding: %v", c.tip.Bench, err)
			}
		}
	})
}

func checkProposers(t *rapid.T, c *chain) {
	benched := c.benched()
	first, second := c.proposer(0), c.proposer(1)
	if slices.Contains(benched, first) || slices.Contains(benched, second) {
		t.Fatalf("%d and %d propose while %v are benched", first, second, benched)
	}
	if owner := c.Owner(c.height+1, 0); first != owner && !slices.Contains(benched, owner) {
		t.Fatalf("validator %d has lost a turn without being benched", owner)
	}
	if first == second && len(benched) > 0 && len(benched)+1 < len(c.powers) {
		t.Fatalf("validator %d has two rounds in a row", first)
	}
	if c.proposer(BenchRounds) != c.Owner(c.height+1, BenchRounds) {
		t.Fatal("the bench counts in a late round")
	}
}

func TestTermsGrowAndAreForgotten(t *testing.T) {
	c := &chain{Order: equal(10)}
	// failOnce returns how many heights validator 3 then sits out.
	failOnce := func() (heights int) {
		for c.proposer(0) != 3 {
			c.decide(0)
		}
		c.decide(1)
		if c.benched() != nil {
			t.Fatal("a term begins at once")
		}
		for c.decide(0); c.benched() != nil; c.decide(0) {
			heights++
		}
		return heights
	}
	for i, want := range []int{40, 160, 640, 640} {
		if got := failOnce(); got != want {
			t.Errorf("failure %d costs %d heights, want %d", i+1, got, want)
		}
	}
	c.run(10*memoryTurns+1, among())
	if len(c.tip.Bench.Failures) > 0 || failOnce() != 40 {
		t.Error("good turns do not clear the record")
	}
}

func TestAFailureBeforeTheTermBeginsIsNoSecondStrike(t *testing.T) {
	c := &chain{Order: equal(4)}
	for c.Owner(c.height+2, 1) != c.proposer(0) {
		c.decide(0)
	}
	c.decide(1)
	c.decide(2)
	for _, f := range c.tip.Bench.Failures {
		if f.Strikes != 1 {
			t.Errorf("%+v", f)
		}
	}
}

// Otherwise the faulty could fill the bench with the honest, and then fail at every turn.
func TestTheLatestOffenderTakesThePlaceOfAnEqualOne(t *testing.T) {
	failures := []format.Failure{{Validator: 0, Height: 5, Strikes: 3}, {Validator: 1, Height: 9, Strikes: 3}}
	if got := equal(4).serving(failures, 11); !slices.Equal(got, []int{1}) {
		t.Errorf("the bench holds %v", got)
	}
}

func TestATermEndsEvenForTheLeastPower(t *testing.T) {
	if got := New([]int64{1, 1 << 50}).Release(format.Failure{Height: 1, Strikes: 3}); got != 3+64*1024 {
		t.Errorf("it ends at height %d", got)
	}
}

func third(validators int, seed uint64) []int {
	return rand.New(rand.NewPCG(seed, 0)).Perm(validators)[:(validators-1)/3]
}

func TestADeadThirdSoonCostsNothingAndAccidentsDoNotFreeIt(t *testing.T) {
	for _, validators := range []int{4, 7, 16, 100} {
		c, dead := &chain{Order: equal(validators)}, third(validators, 1)
		var rates []float64
		for _, turns := range []int{1, 4, 20, 200} {
			rates = append(rates, float64(c.run(turns*validators, among(dead...)))/float64(turns*validators))
		}
		t.Logf("%d validators: failed rounds a height in the first turn, the next 4, 20 and 200: %.3f", validators, rates)
		if rates[3] > 0.015 {
			t.Errorf("of %d validators, a dead third still fails %.3f rounds a height", validators, rates[3])
		}

		for len(c.benched()) < len(dead) {
			c.run(1, among(dead...))
		}
		before := c.benched()
		accident := &format.Manifest{Height: c.height + 1, Bench: c.Next(c.tip, 1)}
		if got, want := c.Benched(accident, c.height+3), c.Benched(c.tip, c.height+3); len(want) == len(dead) && !slices.Equal(got, want) {
			t.Errorf("one honest failure has changed the bench from %v to %v", before, got)
		}
	}
}

// An attack says how many rounds of the next height the faulty make fail.
type attack func(c *chain, faulty func(int) bool) int

// frame fails the rounds of chosen honest proposers until a third are benched, and keeps them there.
func frame(victims []int) attack {
	return func(c *chain, _ func(int) bool) (round int) {
		for round < BenchRounds && slices.Contains(victims, c.proposer(round)) {
			round++
		}
		return round
	}
}

// grind also gives up its own rounds, where that wins it more of the coming heights.
func grind(framing attack) attack {
	return func(c *chain, faulty func(int) bool) int {
		best, most := framing(c, faulty), 0
		for round := best; ; round++ {
			future, run := *c, 0
			for next := round; run < 100 && faulty(future.proposer(next)); next = 0 {
				future.decide(next)
				run++
			}
			if run > most {
				best, most = round, run
			}
			if !faulty(c.proposer(round)) {
				return best
			}
		}
	}
}

// The faulty can make any round of a third of the honest validators fail, and choose the
// third that leaves the others the longest without a turn of their own.
func TestAFaultyThirdCannotKeepTheTurn(t *testing.T) {
	for _, validators := range []int{4, 7, 16, 100} {
		o, size := equal(validators), (validators-1)/3
		var inTurn []int
		for height := format.Height(1); len(inTurn) < 2*size; height++ {
			if owner := o.Owner(height, 0); !slices.Contains(inTurn, owner) {
				inTurn = append(inTurn, owner)
			}
		}
		faulty, framing := among(inTurn[:size]...), frame(inTurn[size:])
		var unaided int // the longest run without a bench, and without an attack
		for height, run := format.Height(1), 0; height < 5000; height++ {
			run = extend(run, faulty(o.Owner(height, 0)))
			unaided = max(unaided, run)
		}
		for name, attack := range map[string]attack{"framing": framing, "grinding": grind(framing)} {
			const heights = 5000
			c := &chain{Order: o}
			var honest, run, longest int
			for range heights {
				round := attack(c, faulty)
				theirs := faulty(c.proposer(round))
				if !theirs {
					honest++
				}
				run = extend(run, theirs)
				longest = max(longest, run)
				c.decide(round)
			}
			t.Logf("%d validators, %s: %.1f%% of heights are honest; the faulty hold %d in a row, and %d unaided",
				validators, name, 100*float64(honest)/heights, longest, unaided)
			if honest < heights/2 || longest > validators {
				t.Errorf("%d validators, %s: the faulty have gained too much", validators, name)
			}
		}
	}
}

func extend(run int, goesOn bool) int {
	if goesOn {
		return run + 1
	}
	return 0
}
