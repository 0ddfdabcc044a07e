package engine

import (
	"context"
	"crypto"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
)

// A slowKey takes as long to sign as a rig's fault says.
type slowKey struct {
	crypto.Signer
	player *player
}

func (k slowKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	k.player.host().work(k.player.fault().signing)
	if h := k.player.host(); h != nil {
		h.work(4 * time.Millisecond) // for its syncs
	}
	return k.Signer.Sign(random, message, options)
}

// slowStore takes as long to sync certificates as a rig's fault says.
func slowStore(fs vfs.FS, p *player) vfs.FS {
	var syncs atomic.Int64
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if waits := p.fault().saving; len(waits) > 0 && op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "certificates") {
			turn := int(syncs.Add(1))
			if slices.Contains(p.fault().outOfStep, p.plug.self) {
				turn++
			}
			time.Sleep(waits[turn%len(waits)])
		}
		return nil
	}))
}

// A height takes three trips and a verification, and each absent proposer adds one trip. The first
// that is present builds meanwhile, and that takes a little longer than a trip.
func TestAnAbsentProposerCostsOneTrip(t *testing.T) {
	slowtest.SkipIfShort(t)
	const calm, settled = 3*rigTrip + rigVerify, 2 * time.Second
	powers, faulty := []int64{5, 1, 2, 3, 1, 4, 2, 1, 3, 3}, []int{1, 3, 6, 7, 4} // 8 of 25
	for name, f := range map[string]fault{
		"killed":                   {killed: true},
		"paused":                   {paused: true},
		"on a slow link":           {delay: 200 * time.Millisecond},
		"on a slow disk":           {signing: 200 * time.Millisecond},
		"on a disk that is stuck":  {signing: 20 * time.Second},
		"slow to save a height":    {saving: []time.Duration{500 * time.Millisecond}},
		"on a disk that stutters":  {saving: []time.Duration{0, 0, 300 * time.Millisecond}},
		"catching up":              {unready: true, push: onlyVote},
		"answering no call":        {push: withhold, deaf: true},
		"equivocating in its vote": {push: equivocate},
	} {
		t.Run(name, func(t *testing.T) {
			onRig(t, powers, func(t *testing.T, r *rig) {
				r.strike(f, faulty...)
				r.watch(settled)
				heights, longest := r.watch(10*time.Second), 0
				for i, h := range heights[1:] {
					took, most := h.decided.Sub(heights[i].decided), calm+time.Duration(len(h.failed))*rigTrip+rigBuild/2
					if took > most || r.faulty[h.builder] {
						t.Errorf("validator %d has built a height of %d rounds, which took %v, and not %v at most", h.builder, h.round+1, took, most)
					}
					longest = max(longest, len(h.failed))
				}
				// The next is a deputy, so runs are left to TestPausedProposersAreFoundOutTogether.
				if longest == 0 {
					t.Error("no absent proposer has had a turn")
				}
			})
		})
	}
}

func TestNobodyIsAbsentIfEveryDiskStutters(t *testing.T) {
	onRig(t, slices.Repeat([]int64{1}, 7), func(t *testing.T, r *rig) {
		synctest.Wait()                                                                          // Some are still saving the height at which the rig returned, and would count their syncs out of step.
		r.strike(fault{saving: []time.Duration{0, 0, 300 * time.Millisecond}}, 1, 2, 3, 4, 5, 6) // and one to watch
		r.watch(2 * time.Second)
		for _, h := range r.watch(10 * time.Second) {
			if len(h.failed) > 0 {
				t.Fatalf("the turns of %v have failed", h.failed)
			}
		}
	})
}

// Some are outrun whenever their own disk stalls. The deputy's would do no better.
func TestNobodyLagsIfDisksStutterOutOfStep(t *testing.T) {
	onRig(t, slices.Repeat([]int64{1}, 7), func(t *testing.T, r *rig) {
		r.strike(fault{saving: []time.Duration{0, 0, 300 * time.Millisecond}, outOfStep: []int{1, 2, 3}}, 1, 2, 3, 4, 5, 6)
		r.watch(30 * time.Second)
		for i, seat := range r.seats {
			if history := seat.rollCall.lag.outrun.Load(); history != 0 {
				t.Errorf("validator %d counts itself outrun: %b", i, history)
			}
		}
	})
}

// If every disk stalls at once, no height comes whose quick write would show that they are sound again.
func TestStallsOfEveryDiskAreSoonForgotten(t *testing.T) {
	const stall = time.Minute
	for name, c := range map[string]struct {
		stalls int
		within time.Duration
	}{"one": {1, 0}, "two": {2, lapMemory}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var s stopwatch
				for range c.stalls {
					s.start()
					time.Sleep(stall)
					s.stop()
				}
				time.Sleep(c.within)
				if d := s.expected(); d != 0 {
					t.Errorf("the next wait is expected to take %v", d)
				}
			})
		})
	}
}

// Their links look sound for a second, and they have answered every call so far. The first
// of them costs the wait for an answer, and all that follow it are found out in that time.
func TestPausedProposersAreFoundOutTogether(t *testing.T) {
	onRig(t, slices.Repeat([]int64{1}, 16), func(t *testing.T, r *rig) {
		e := r.seats[0].Engine
		r.watch(2 * time.Second)
		next := wire.Turn{Height: e.store.height() + 2}
		var run []int
		for ; next.Round < rollRounds; next.Round++ {
			run = append(run, e.proposers.of(next))
		}
		time.Sleep(2 * rigTrip)
		r.strike(fault{paused: true}, run...)
		began, witness := time.Now(), r.seats[slices.Index(r.faulty, false)]
		must.Get(witness.Await(t.Context(), next.Height))
		answer := budget.For(budget.Measures{Trip: rigTrip + rigVerify/2}, 0).Answer
		// Two heights, the wait, a trip for the passes and one for each round, and a rest before the fifth.
		if took, most := time.Since(began), 4*rigTrip+answer+(1+rollRounds)*rigTrip+rigBuild; took > most {
			t.Errorf("the height took %v, and not %v at most", took, most)
		}
	})
}

func (s *stage) passBy(round int, validators ...int) {
	for _, validator := range validators {
		s.deliver(validator, wire.PassTopic, s.proposers.pass(wire.Turn{Height: 1, Round: round}).Append(nil))
	}
}

// Otherwise the faulty and one honest validator on a slow link could fail any round.
func TestOnlyAQuorumOrTheProposerCanPassATurn(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		s.blame.Charge(1, blame.Equivocation)
		s.passBy(0, 2, 2, 4)
		s.passBy(1, 3)
		s.pass(2 * linkPoll)
		if len(s.said) > 0 {
			t.Fatalf("two of four have made it sign a %v", (<-s.said).Position)
		}
		s.passBy(0, 3)
		s.pass(0)
		if said := <-s.said; said.Position != (signer.Position{Height: 1, Step: signer.Propose}) {
			t.Errorf("it is third in line, and signs a %v", said.Position)
		}
	})
}

// Passes may be wrong, so they must not keep every proposal out for ever.
func TestThePassedProposalOfABriskRoundIsNotVerified(t *testing.T) {
	for round, heard := range map[int]bool{1: false, budget.BriskRounds + 1: true} {
		onStage(t, 4, func(t *testing.T, s *stage) {
			var verified atomic.Bool
			s.chain.doubts = func(Round) bool { verified.Store(true); return false }
			s.propose(round)
			s.passBy(round, 1, 2, 3)
			s.vote(round, signer.Prevote, none, 1, 2)
			s.pass(time.Millisecond)
			if s.Status().Round != round || verified.Load() != heard {
				t.Errorf("in round %d, verified: %t", s.Status().Round, verified.Load())
			}
		})
	}
}

// The proposal has been accepted by the time that the passes come, and may yet be decided.
func TestLatePassesDoNotEndARound(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		x := s.propose(0)
		s.pass(0)
		s.passBy(0, 1, 2, 3)
		s.expect(t, 0, signer.Prevote, x.Block)
	})
}

// Validator 0 proposes in round 2, and would wait for the block of an honest validator's lock.
func TestTheLockOfAProvenTraitorIsNotWaitedFor(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		s.blame.Charge(3, blame.Equivocation)
		s.vote(1, signer.Precommit, s.proposal(wire.Turn{Height: 1, Round: 1}, nil).Block, 3)
		s.vote(1, signer.Precommit, none, 1, 2)
		s.pass(votePoll)
		if round := s.Status().Round; round != 2 {
			t.Errorf("it is in round %d", round)
		}
	})
}

// A validator that is left out of a height hears no vote of the next while all wait for its proposal.
func TestARollCallTellsALaggardWhomToAsk(t *testing.T) {
	onStage(t, 6, func(t *testing.T, s *stage) {
		s.vote(0, signer.Precommit, s.propose(0).Block, 1, 2, 3, 4, 5)
		must.Get(s.Await(t.Context(), 1))
		s.pass(0)
		s.takeAsked()
		for caller := range 4 {
			must.Get(s.rollCall.answer(context.Background(), 1+mesh.Peer(caller), wire.Turn{Height: 3}.Append(nil)))
		}
		s.pass(repairTick)
		if asked := s.takeAsked(); len(asked) != 4 || slices.Contains(asked, 5) {
			t.Errorf("it has asked %v", asked)
		}
	})
}

// The faulty have let one honest validator decide, which now waits for this node's proposal, and they
// all claim to be ahead too. On the target rig that wait leaves three ticks beside the trips and the build.
func TestTheNextProposerSoonFindsOneValidatorThatIsAheadAmongAThirdOfLiars(t *testing.T) {
	const validators, claimants = 97, 1 + 97/3
	onStage(t, validators, func(t *testing.T, s *stage) {
		s.takeAsked()
		for caller := range mesh.Peer(claimants) {
			must.Get(s.rollCall.answer(t.Context(), 1+caller, wire.Turn{Height: 2}.Append(nil)))
		}
		s.pass(repairTick)
		asked := s.takeAsked()
		if len(asked) != 12 {
			t.Errorf("it has asked %d at once, each of which may answer with megabytes", len(asked))
		}
		s.pass(2 * repairTick)
		asked = append(asked, s.takeAsked()...)
		for caller := range mesh.Peer(claimants) {
			if !slices.Contains(asked, 1+caller) {
				t.Fatalf("it has asked only %v", asked)
			}
		}
	})
}

// Only those who have voted for a block are asked for its proposal.
func TestAProposalThatWasMissedIsAskedForBeforeTheHeightIsOverdue(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		first := wire.Turn{Height: 1}
		proposer, x := s.proposers.of(first), s.proposal(first, nil)
		voter := proposer%6 + 1
		s.vote(0, signer.Prevote, none, voter%6+1)
		s.pass(repairTick)
		if asked := s.takeAsked(); len(asked) > 0 {
			t.Errorf("after a nil vote it has asked %v", asked)
		}
		s.vote(0, signer.Prevote, x.Block, voter)
		s.pass(repairTick)
		if asked := s.takeAsked(); !slices.Equal(asked, []mesh.Peer{mesh.Peer(voter)}) {
			t.Errorf("it has asked %v, and not just %d", asked, voter)
		}
		s.vote(0, signer.Prevote, x.Block, proposer)
		s.pass(repairTick)
		if asked := s.takeAsked(); !slices.Equal(slices.DeleteFunc(asked, func(p mesh.Peer) bool { return int(p) == voter }), []mesh.Peer{mesh.Peer(proposer)}) {
			t.Errorf("beside the voter it has asked %v, and not just %d", asked, proposer)
		}
		check(t, accept(s.Engine, wire.Answer{Proposal: x}))
		s.pass(repairTick)
		if asked := s.takeAsked(); len(asked) > 0 {
			t.Errorf("it has the proposal, and has asked %v", asked)
		}
	})
}

func TestUpcomingLooksPastAbsentProposers(t *testing.T) {
	onStage(t, 1000, func(t *testing.T, s *stage) {
		const heights = format.DrawHeights - 1
		var first []int
		for round := range 3 {
			first = append(first, s.proposers.of(wire.Turn{Height: 1 + heights, Round: round}))
		}
		upcoming := func(i int) bool { return s.Upcoming(mesh.Peer(first[i]), heights) }
		if !upcoming(0) || !upcoming(1) || upcoming(2) {
			t.Errorf("of %v, upcoming: %t, %t, %t", first, upcoming(0), upcoming(1), upcoming(2))
		}
		s.blame.Charge(first[0], blame.Equivocation)
		if !upcoming(2) {
			t.Error("the third is not upcoming when the first is absent")
		}
	})
}

// Validator 3 alone could still complete a polka.
func TestTheVoteOfAnAbsentValidatorIsNotWaitedFor(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		x := s.propose(0)
		s.vote(0, signer.Prevote, x.Block, 1)
		s.vote(0, signer.Prevote, none, 2)
		s.pass(linkPoll)
		s.expect(t, 0, signer.Prevote, x.Block)
		s.blame.Charge(3, blame.Equivocation)
		s.pass(votePoll)
		s.expect(t, 0, signer.Precommit, none)
	})
}

// Validator 3 could still complete a polka in the first round of height 2, but no key that has come so far at height 1 would precommit its block.
func TestNoPrevoteIsWaitedForInARoundThatTheKeyHasGivenUp(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		const last = signer.SpendingRound + 1
		for round := range last {
			s.failRound(round)
		}
		x := s.propose(last)
		s.vote(last, signer.Prevote, x.Block, 1, 2, 3)
		s.vote(last, signer.Precommit, x.Block, 1, 2, 3)
		s.pass(linkPoll)
		s.expect(t, last, signer.Precommit, x.Block)

		first := signer.Position{Height: 2, Step: signer.Prevote}
		for _, validator := range []int{1, 2} {
			s.deliver(validator, wire.VoteTopic, s.votes(first, x.Block)[validator].Append(nil))
		}
		for (<-s.said).Position != first {
		}
		prevoted := time.Now()
		if next := <-s.said; next.Step != signer.Precommit || time.Since(prevoted) > votePoll {
			t.Errorf("it said %v, %v after its prevote", next.Position, time.Since(prevoted))
		}
	})
}

// Passes cost no signature, so a validator can send them for any turn, and without end.
func TestAFloodOfPassesKeepsLittle(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		for height := range format.Height(100) {
			for round := range 1000 {
				s.deliver(2, wire.PassTopic, wire.Pass{Height: height, Lap: round / 8, Proposer: round % 8}.Append(nil))
			}
		}
		s.inbox.mu.Lock()
		defer s.inbox.mu.Unlock()
		kept := 0
		for _, shelf := range s.inbox.shelves {
			kept += len(shelf.passes)
		}
		if kept > (heightReach+2)*(roundReach+4) {
			t.Errorf("it keeps the passes of %d turns", kept)
		}
	})
}

// Two of seven answer the roll call and never vote. One honest validator refuses every first
// round, so the prevotes are split, and any of those who have not precommitted might yet lock.
func TestTheNextProposerDoesNotWaitForTheIdle(t *testing.T) {
	inArena(t, 0, slices.Repeat([]int64{1}, 7), func(t *testing.T, a *arena) {
		const heights = 20
		a.genesis.BlockInterval.Duration = time.Millisecond // No round then waits for its slot.
		a.roster = newRoster(a.genesis)
		a.traitor(5)
		a.traitor(6)
		a.seats[0].chain.doubts = func(r Round) bool { return r.Number == 0 }
		a.start(0, 1, 2, 3, 4)
		must.Get(a.seats[0].Await(t.Context(), heights))
		a.mu.Lock()
		defer a.mu.Unlock()
		seen := 0
		for key, proposal := range a.signed {
			if key.Step != signer.Propose || key.Round != 1 || key.Height <= idleHeights {
				continue
			}
			seen++
			precommit := a.signed[signing{key.validator, signer.Position{Height: key.Height, Step: signer.Precommit}}]
			if waited := time.Duration(proposal.Time - precommit.Time); waited > budget.For(budget.Measures{}, 0).Precommits/2 {
				t.Errorf("the %v came %v after its proposer's precommit", key.Position, waited)
			}
		}
		if seen == 0 {
			t.Error("no second round had a proposal")
		}
	})
}

// A validator passes the next height's turns as it enters a height, and a near peer may be a moment
// from entering that. A pass is sent once, and with a third absent a quorum needs every one of them.
func TestAPassFromAValidatorThatIsOneHeightAheadIsKept(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		for round := range rollRounds {
			turn := wire.Turn{Height: 3, Round: round}
			for validator := 1; validator <= 3; validator++ {
				s.deliver(validator, wire.PassTopic, s.proposers.pass(turn).Append(nil))
			}
			if s.inbox.firstLive(turn) == turn {
				t.Errorf("at height 1 it has dropped the passes of %v", turn)
			}
		}
	})
}

// With a third absent, one height in nine begins with two passed turns. Were those taken for
// failures, its cut would leave the newest transactions for the next height.
func TestAPassedTurnDoesNotCountAsAFailedRound(t *testing.T) {
	for passed := range 3 {
		onStage(t, 4, func(t *testing.T, s *stage) {
			for round := 2 - passed; round < 2; round++ {
				s.passBy(round, 1, 2, 3)
			}
			for round := 0; passed < 2 && round < 2; round++ {
				s.failRound(round)
			}
			s.pass(0)
			if proposals, failed := s.chain.proposals.Load(), s.chain.failed.Load(); proposals == 0 || int(failed) != 2-passed {
				t.Errorf("after %d passed turns of 2, it has built %d manifests, as after %d failures", passed, proposals, failed)
			}
		})
	}
}

// Within a region a message takes almost no time, so a validator hears from peers that are a height ahead.
// With a third paused, a quorum needs the pass of every other validator. A slow one seems present
// in its own region, so a quorum needs the passes of those who are slow too.
func TestInRegionsNoRoundWaitsForAnAbsentProposer(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, f := range map[string]fault{
		"paused":         {paused: true},
		"on a slow link": {delay: 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			inRegions(t, 4, slices.Repeat([]int64{1}, 13), func(t *testing.T, r *rig) {
				r.strike(f, 0, 1, 2, 7)
				r.watch(2 * time.Second)
				heights := r.watch(15 * time.Second)
				for i, h := range heights[1:] {
					took, most := h.decided.Sub(heights[i].decided), time.Duration(3+h.round)*(rigTrip+rigJitter)+rigVerify+rigBuild
					if took > most && h.round <= rollRounds/2 {
						t.Errorf("a height of %d rounds took %v, and not %v at most, after the turns of %v", h.round+1, took, most, h.failed)
					}
				}
			})
		})
	}
}

// A validator refuses the call before its turn, and then has no other for a long time. Were it
// absent until then, nobody would wait for its vote, which a quorum needs if a third refuses a block.
func TestAValidatorIsTakenForAbsentOnlyUntilItAnswers(t *testing.T) {
	onStage(t, 100, func(t *testing.T, s *stage) {
		others := make([]int, 99)
		for i := range others {
			others[i] = i + 1
		}
		enter := func(round int) {
			s.vote(round, signer.Prevote, none, others[:40]...)
			s.pass(time.Millisecond)
		}
		back := s.proposers.of(wire.Turn{Height: 1, Round: 10})
		s.refusing.Store(int64(back))
		enter(10)
		if !s.rollCall.absent(back) {
			t.Fatal("one that refuses is not absent")
		}
		s.refusing.Store(0)
		enter(11)
		if s.rollCall.absent(back) {
			t.Error("it is still absent")
		}
	})
}

// The build takes almost as long as a height. Begun only as the turn before it is skipped, it
// would hold its height up by two trips. It cannot begin before the slot, which may cost under one.
func TestTheFirstProposerThatIsPresentBuildsDuringTheHeightBelow(t *testing.T) {
	onRig(t, slices.Repeat([]int64{1}, 7), func(t *testing.T, r *rig) {
		const build, calm = 3 * rigTrip, 3*rigTrip + rigVerify
		r.work.Store(int64(build))
		r.strike(fault{killed: true}, 2, 5)
		// A validator expects a build to take as long as its last.
		r.watch(time.Second)
		for builders := map[int]bool{}; len(builders) < 5; {
			builders[r.watch(time.Nanosecond)[0].builder] = true
		}
		heights, skipping := r.watch(6*time.Second), 0
		for i, h := range heights[1:] {
			if len(h.failed) == 0 {
				continue
			}
			skipping++
			if took, most := h.decided.Sub(heights[i].decided), calm+time.Duration(h.round+1)*rigTrip; took > most {
				t.Errorf("a height of %d rounds took %v, and not %v at most", h.round+1, took, most)
			}
		}
		if skipping == 0 {
			t.Error("no height began with an absent proposer")
		}
	})
}

// Voters fetch and run what a coming proposer announces. One that has been passed could make
// them fetch what nobody has sent.
func TestTheProposerOfASkippedTurnIsNotHeeded(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		s.passBy(1, 1, 2, 3)
		for round, heeded := range []bool{true, false, true, false} {
			proposer := s.proposers.of(wire.Turn{Height: 1, Round: round})
			if s.Proposes(mesh.Peer(proposer), 1, round) != heeded {
				t.Errorf("the proposer of round %d is heeded: %t", round, !heeded)
			}
		}
		// A height's first round is skipped before it opens.
		first := wire.Turn{Height: 2}
		proposer := s.proposers.of(first)
		for _, validator := range []int{1, 2, 3} {
			s.deliver(validator, wire.PassTopic, s.proposers.pass(first).Append(nil))
		}
		if s.Proposes(mesh.Peer(proposer), first.Height, first.Round) {
			t.Error("the proposer of the next height's first round is heeded")
		}
	})
}

// Validator 0 proposes in round 2. Its votes would wait for the build, and nobody would verify that.
func TestNothingIsBuiltForASkippedTurn(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		s.passBy(2, 1, 2, 3)
		s.failRound(0)
		s.failRound(1)
		s.expect(t, 2, signer.Precommit, none)
		if built := s.chain.proposals.Load(); built > 0 {
			t.Errorf("it has built %d manifests", built)
		}
	})
}

// The next proposer can build ahead only if it knows of the pass before the turn comes.
func TestAValidatorThatDeclinesPassesItsTurnAheadOfTime(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		const own = 2 // the round in which validator 0 proposes
		if s.passBy(1, 1, 2, 3); !s.Proposes(0, 1, own) {
			t.Fatal("its turn is passed for no reason")
		}
		s.chain.declining.Store(true)
		time.Sleep(2 * linkPoll)
		if s.Proposes(0, 1, own) {
			t.Error("it keeps a turn that it would refuse")
		}
		if other := s.proposers.of(wire.Turn{Height: 1, Round: own + 1}); !s.Proposes(mesh.Peer(other), 1, own+1) {
			t.Error("the next proposer is not heeded")
		}
	})
}
