package engine

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// proposer returns whose turn it is while nobody is benched, as at the first two heights.
func (r *roster) proposer(turn wire.Turn) int { return r.order.Owner(turn.Height, turn.Round) }

// failedRounds lets a validator decide some more heights, and counts the rounds that fail.
func (a *arena) failedRounds(observer, heights int) (failed int) {
	e := a.seats[observer].Engine
	from := e.Newest() + 1
	for i := range format.Height(heights) {
		failed += must.Get(e.Await(a.t.Context(), from+i)).Round
	}
	return failed
}

func (a *arena) benched(observer int) (validators []int) {
	for _, b := range a.seats[observer].Status().Bench {
		validators = append(validators, b.Validator)
	}
	return validators
}

// Two of seven own 60 of 210 turns. Each should fail once before a term of 4 turns, once before
// one of 16, and once more.
func TestProposersThatFailLoseTheirTurnsAndGetThemBack(t *testing.T) {
	inArena(t, 0, slices.Repeat([]int64{1}, 7), func(t *testing.T, a *arena) {
		a.start(0, 1, 2, 3, 4, 5, 6)
		a.failedRounds(0, 5)
		a.stop(2)
		a.seats[5].chain.barren.Store(true)
		if failed := a.failedRounds(0, 210); failed > 6 {
			t.Errorf("%d rounds have failed", failed)
		}
		if got := a.benched(0); !slices.Equal(got, []int{2, 5}) {
			t.Fatalf("the bench holds %v", got)
		}

		// One that jumps learns the bench from a single certificate, and is needed for a quorum.
		a.start(2)
		a.seats[5].chain.barren.Store(false)
		if !a.within(time.Minute, func() bool { return a.seats[2].Status().LastSigned >= a.seats[0].Newest() }) {
			t.Fatal("the validator that came back does not vote")
		}
		if !a.within(64*7*a.genesis.BlockInterval.Duration, func() bool { return a.benched(2) == nil }) {
			t.Fatalf("the bench still holds %v", a.benched(2))
		}
		before := a.seats[5].chain.proposals.Load()
		if failed := a.failedRounds(2, 14); failed > 0 || a.seats[5].chain.proposals.Load() == before {
			t.Errorf("after the terms, %d rounds fail, or a validator has not got its turns back", failed)
		}
	})
}

// failRound has the others give up a round of height 1.
func (s *stage) failRound(round int) {
	s.vote(round, signer.Prevote, signer.Block{}, 1, 2, 3)
	s.vote(round, signer.Precommit, signer.Block{}, 1, 2, 3)
	s.pass(20 * time.Millisecond)
}

func TestAProposerCannotLieAboutWhoHasFailed(t *testing.T) {
	failure := func(validator, strikes int) format.Failure {
		return format.Failure{Validator: validator, Height: 1, Strikes: strikes}
	}
	truth := []format.Failure{failure(1, 1)}
	for name, c := range map[string]struct {
		bench format.Bench
		good  bool
	}{
		"the truth":         {format.Bench{Round: 1, Failures: truth}, true},
		"an earlier round":  {format.Bench{}, false},
		"a later round":     {format.Bench{Round: 2, Failures: []format.Failure{failure(1, 1), failure(3, 1)}}, false},
		"nobody":            {format.Bench{Round: 1}, false},
		"somebody else":     {format.Bench{Round: 1, Failures: []format.Failure{failure(2, 1)}}, false},
		"a longer term":     {format.Bench{Round: 1, Failures: []format.Failure{failure(1, 200)}}, false},
		"no such validator": {format.Bench{Round: 1, Failures: truth, Benched: []int{9}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, 4, func(t *testing.T, s *stage) {
				s.failRound(0)
				p := s.proposalWith(wire.Turn{Height: 1, Round: 1}, nil, c.bench)
				s.deliver(3, wire.ProposalTopic, p.Append(nil))
				var want signer.Block
				if c.good {
					want = p.Block
				}
				s.expect(t, 1, signer.Prevote, want)
			})
		})
	}
}

// Otherwise a proposer could spare an accomplice whose block has reached too few.
func TestABlockOfAnEarlierRoundNeedsItsPolka(t *testing.T) {
	for _, polka := range []bool{false, true} {
		t.Run(fmt.Sprint(polka), func(t *testing.T) {
			onStage(t, 4, func(t *testing.T, s *stage) {
				p := s.propose(0)
				s.expect(t, 0, signer.Prevote, p.Block)
				s.vote(0, signer.Precommit, signer.Block{}, 1, 2, 3)
				s.pass(20 * time.Millisecond)

				again := &wire.Proposal{Statement: p.Statement, Content: p.Content}
				again.Round = 1
				var want signer.Block
				if polka {
					again.ValidRound = 0
					again.Polka = s.cast(0, signer.Prevote, p.Block, 1, 2, 3)
					want = p.Block
				}
				again.Statement = s.sign(3, again.Statement)
				s.deliver(3, wire.ProposalTopic, again.Append(nil))
				s.expect(t, 1, signer.Prevote, want)
			})
		})
	}
}

func isFaulty(validator int) bool { return validator%3 == 2 }

// targets returns the honest validators that propose before any faulty one, at so many heights
// above this one. They are less than a third, so the rest are a quorum.
func targets(e *Engine, height, foresight format.Height) (honest []int) {
	for above := height + 1; above <= height+foresight; above++ {
		benched := e.roster.order.Benched(manifestOf(e.store.tip()), above) // further up, a guess
		for round := 0; ; round++ {
			proposer := e.roster.order.Proposer(benched, above, round)
			if isFaulty(proposer) {
				break
			}
			if !slices.Contains(honest, proposer) {
				honest = append(honest, proposer)
			}
		}
	}
	return honest[:min(len(honest), e.roster.size()/3)]
}

// The faulty keep their blocks and votes from the next height's proposer, who therefore comes
// to it late. If that cost it its round, they could bench the honest and take their turns.
func TestWithholdingDoesNotCostTheNextProposerItsTurn(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			inArena(t, 0, []int64{1, 1, 1, 1}, func(t *testing.T, a *arena) {
				a.delay = delay
				withholdFromTargets(t, a, 1)
			})
		})
	}
}

func withholdFromTargets(t *testing.T, a *arena, foresight format.Height) {
	const heights, observer = 60, 2
	a.withhold = func(from, to int, s signer.Statement) bool {
		return isFaulty(from) && slices.Contains(targets(a.seats[from].Engine, s.Height, foresight), to)
	}
	for i := range a.seats {
		a.start(i)
	}
	e := a.seats[observer].Engine
	must.Get(e.Await(t.Context(), 1))
	for i, s := range a.seats {
		if isFaulty(i) {
			s.plug.Serve(wire.AskTopic, func(ctx context.Context, _ mesh.Peer, _ []byte) ([]byte, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
		}
	}
	var failed, theirs int
	for height := format.Height(1); height <= heights; height++ {
		built := must.Get(e.Await(t.Context(), height)).Manifest.Bench.Round
		failed += built
		if isFaulty(e.proposers.of(wire.Turn{Height: height, Round: built})) {
			theirs++
		}
	}
	if failed > 0 {
		t.Errorf("%d rounds have failed, the faulty have built %d of %d heights, and the bench holds %v", failed, theirs, heights, a.benched(observer))
	}
}
