package engine

import (
	"slices"
	"testing"

	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
)

var (
	none signer.Block
	// firstWaits is the budget of an engine that has measured nothing yet.
	firstWaits = budget.For(new(budget.Meter).Measures(0), 0)
)

// Validator 3 is silent, and 1 and 2 have restarted and kept only their last votes.
func TestALaterVoteStandsInForAnEarlierOne(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		x := s.propose(0)
		s.expect(t, 0, signer.Prevote, x.Block)
		s.vote(0, signer.Prevote, x.Block, 1)
		s.vote(1, signer.Prevote, none, 2)
		s.pass(firstWaits.Prevotes + linkPoll)
		s.expect(t, 0, signer.Precommit, none)
		s.vote(0, signer.Precommit, none, 1)
		s.pass(firstWaits.Precommits)
		if round := s.Status().Round; round != 1 {
			t.Errorf("it is in round %d", round)
		}
	})
}

func TestItFollowsAThirdToALaterRoundAndNoFewer(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		s.vote(1<<30, signer.Prevote, none, 1, 2)
		s.pass(linkPoll)
		if round := s.Status().Round; round != 0 {
			t.Fatalf("two of seven have sent it to round %d", round)
		}
		s.vote(500, signer.Precommit, none, 3)
		s.pass(0)
		if round := s.Status().Round; round != 500 {
			t.Fatalf("it is in round %d", round)
		}
	})
}

// Were it to wait on, a traitor could complete the polka just as the next proposer chooses
// another block, and so spoil that round too.
func TestAnAbandonedRoundIsLeftBeforeALateLock(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		x := s.propose(0)
		s.vote(0, signer.Prevote, x.Block, 1)
		s.vote(0, signer.Prevote, none, 2)
		s.expect(t, 0, signer.Prevote, x.Block)
		s.vote(0, signer.Precommit, none, 1)
		s.pass(0)
		if len(s.said) > 0 {
			t.Fatalf("one validator has made it give up: %v", <-s.said)
		}
		s.vote(0, signer.Precommit, none, 2)
		s.expect(t, 0, signer.Precommit, none)
	})
}

// The others decide while this validator is still verifying. Its wait for precommits runs
// out meanwhile, and must not take it to the next round, where it would forget the block.
func TestATimeoutDoesNotOvertakeVotes(t *testing.T) {
	for range 20 { // in case that depends on the order in which goroutines run
		onStage(t, 4, func(t *testing.T, s *stage) {
			s.chain.work = 3 * firstWaits.Precommits
			x := s.propose(0)
			s.pass(0)
			s.vote(0, signer.Precommit, x.Block, 1, 2, 3)
			s.pass(3 * firstWaits.Precommits)
			if s.store.height() != 1 {
				t.Fatal("it has not decided")
			}
		})
	}
}

// It waits in round 0 for a block whose only polka here is of round 1.
func TestADecidedBlockIsTakenFromALaterPolka(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		x := s.proposal(wire.Turn{Height: 1}, nil)
		s.vote(0, signer.Precommit, x.Block, 1, 2, 3)
		s.pass(0)
		s.showValid(t, 1, x)
		s.pass(0)
		if s.store.height() != 1 {
			t.Fatal("it has not decided")
		}
	})
}

// It holds the block only as its valid one, from an earlier round.
func TestALateDecisionFindsTheValidBlock(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		x := s.proposal(wire.Turn{Height: 1}, nil)
		s.vote(1, signer.Prevote, none, 1, 2)
		s.pass(0)
		s.showValid(t, 0, x)
		s.pass(0)
		s.vote(0, signer.Precommit, x.Block, 1, 2, 3)
		s.pass(firstWaits.Overdue + 2*stallRepeat)
		if s.store.height() != 1 {
			t.Fatal("it has not decided")
		}
	})
}

// No proposal comes, and no prevote is pushed. The polka alone must lead to the precommit.
func TestAPolkaFromAPeerCountsAsItsVotes(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		x := s.proposal(wire.Turn{Height: 1}, nil)
		s.showValid(t, 0, x)
		s.pass(firstWaits.Proposal + linkPoll)
		s.expect(t, 0, signer.Precommit, x.Block)
	})
}

func TestTheValidBlockIsProposedAgainWithItsPolka(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		var told bool
		s.chain.doubts = func(r Round) bool { told = r.Polka; return false }
		x := s.proposal(wire.Turn{Height: 1}, nil)
		s.vote(1, signer.Prevote, none, 1, 2)
		s.pass(0)
		s.showValid(t, 0, x)
		s.vote(1, signer.Precommit, none, 1, 2, 3)
		s.pass(linkPoll)
		s.expect(t, 2, signer.Prevote, x.Block)
		if p, _ := s.inbox.proposal(wire.Turn{Height: 1, Round: 2}); p.ValidRound != 0 || len(p.Polka) != 3 || !told {
			t.Errorf("valid round %d, with %d votes; the chain was told of them: %t", p.ValidRound, len(p.Polka), told)
		}
	})
}

// A chain that waits for its applications before the first height stops waiting at a polka.
func TestTheChainLearnsOfAPolkaWhileItMayNotVote(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		s.chain.awaitsPolka.Store(true)
		x := s.propose(0)
		s.vote(0, signer.Prevote, x.Block, 1, 2)
		s.vote(1, signer.Prevote, none, 1, 2)
		if s.pass(linkPoll); len(s.said) > 0 || s.Status().Voting {
			t.Fatal("it votes without a polka")
		}
		s.showValid(t, 0, x)
		s.pass(linkPoll)
		s.vote(1, signer.Precommit, none, 1, 2, 3)
		s.pass(linkPoll)
		s.expect(t, 2, signer.Prevote, x.Block)
	})
}

func TestForgedPolkasAreRefused(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		x, y := s.proposal(wire.Turn{Height: 1}, nil), s.proposal(wire.Turn{Height: 1, Round: 1}, nil)
		forged := s.cast(0, signer.Prevote, x.Block, 1, 2, 3)
		forged[2].Signature = forged[1].Signature
		for name, valid := range map[string]*wire.Valid{
			"no quorum":           {Polka: s.cast(0, signer.Prevote, x.Block, 1, 2), Content: x.Content},
			"one voter thrice":    {Polka: s.cast(0, signer.Prevote, x.Block, 1, 1, 1), Content: x.Content},
			"precommits":          {Polka: s.cast(0, signer.Precommit, x.Block, 1, 2, 3), Content: x.Content},
			"another's signature": {Polka: forged, Content: x.Content},
			"another block":       {Polka: s.cast(0, signer.Prevote, x.Block, 1, 2, 3), Content: y.Content},
		} {
			again := &wire.Proposal{Statement: y.Statement, Content: valid.Content, Polka: valid.Polka}
			again.Block, again.ValidRound = x.Block, 0
			again.Statement = s.sign(s.proposers.of(turnOf(y.Statement)), again.Statement)
			if accept(s.Engine, wire.Answer{Valid: valid}) == nil || accept(s.Engine, wire.Answer{Proposal: again}) == nil {
				t.Errorf("%s passes for a polka", name)
			}
		}
		if s.inbox.valid(1) != nil {
			t.Error("it has a valid block")
		}
	})
}

// Validator 0 proposes in round 2. The others' nil precommits end round 1, but for one that
// locks. That validator must be asked before the proposal, and not again if it shows nothing.
func TestTheNextProposerCollectsLocks(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		x := s.proposal(wire.Turn{Height: 1, Round: 1}, nil)
		s.vote(1, signer.Precommit, none, 1, 2)
		s.pass(firstWaits.Precommits / 2)
		s.takeAsked()
		s.vote(1, signer.Precommit, x.Block, 3)
		s.pass(votePoll)
		if asked := s.takeAsked(); !slices.Contains(asked, 3) || s.Status().Round != 1 {
			t.Fatalf("in round %d it has asked %v", s.Status().Round, asked)
		}
		s.pass(firstWaits.Precommits / 4)
		if asked := s.takeAsked(); slices.Contains(asked, 3) {
			t.Fatal("a boaster is asked again")
		}
		s.showValid(t, 1, x)
		s.pass(votePoll)
		s.expect(t, 2, signer.Prevote, x.Block)
	})
}

func TestAnOverdueHeightAsksEveryoneWhateverArrives(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		for round := range roundReach {
			s.propose(round + 1)
			s.pass(firstWaits.Overdue / 2)
		}
		if asked := s.takeAsked(); len(asked) < 6 || len(slices.Compact(slices.Sorted(slices.Values(asked[:6])))) != 6 {
			t.Errorf("it asked %v", asked)
		}
	})
}

// The votes that would make a quorum have gone to others only.
func TestAVoterAsksForMissingVotesSoonAfterItsOwn(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		x := s.propose(0)
		s.vote(0, signer.Prevote, x.Block, 1, 2, 3)
		s.expect(t, 0, signer.Prevote, x.Block)
		due := new(budget.Meter).VotesDue()
		s.pass(due - repairTick)
		if asked := s.takeAsked(); len(asked) > 0 {
			t.Errorf("before the votes were due it has asked %v", asked)
		}
		s.pass(2 * repairTick)
		if len(s.takeAsked()) == 0 {
			t.Errorf("it has asked nobody %v after its vote", due+repairTick)
		}
	})
}

// Validator 3 refuses the block, so a polka needs the prevote of validator 2. That comes after its
// precommit, as when it has been lost and asked for. A nil precommit would now fail the round.
func TestAPrevoteIsWaitedForThoughItsPrecommitHasCome(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		x := s.propose(0)
		s.vote(0, signer.Prevote, x.Block, 1)
		s.vote(0, signer.Prevote, none, 3)
		s.vote(0, signer.Precommit, x.Block, 2)
		s.pass(linkPoll)
		s.expect(t, 0, signer.Prevote, x.Block)
		s.vote(0, signer.Prevote, x.Block, 2)
		s.expect(t, 0, signer.Precommit, x.Block)
	})
}

// The faulty have sent their prevotes to one validator of many, whose precommit shows it.
func TestAVoterThatLacksAPolkaFirstAsksOneThatHasIt(t *testing.T) {
	onStage(t, 40, func(t *testing.T, s *stage) {
		x := s.propose(0)
		s.vote(0, signer.Precommit, x.Block, 17)
		s.pass(new(budget.Meter).VotesDue() + repairTick)
		if asked := s.takeAsked(); !slices.Contains(asked, 17) {
			t.Errorf("it has asked %v", asked)
		}
	})
}

func TestAVoterThatLacksTheProposalAsksOneThatHasPrevotedForIt(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		others := without([]int{1, 2, 3, 4}, s.proposers.of(wire.Turn{Height: 1}))[:3]
		s.vote(0, signer.Prevote, signer.Block{Parts: 1}, others...)
		s.takeAsked()
		s.pass(repairTick)
		if asked := s.takeAsked(); len(asked) != 1 || !slices.Contains(others, int(asked[0])) {
			t.Errorf("it has asked %v", asked)
		}
	})
}

// The faulty pass nothing, and one honest validator is too far behind to.
func TestOverThreeFifthsCanPassATurn(t *testing.T) {
	onStage(t, 16, func(t *testing.T, s *stage) {
		turn, count := wire.Turn{Height: 2}, 0
		for validator := 1; validator < 16; validator++ {
			if validator != s.proposers.of(turn) {
				s.deliver(validator, wire.PassTopic, s.proposers.pass(turn).Append(nil))
				count++
			}
			if passed := s.inbox.firstLive(turn) != turn; passed != (count >= 10) {
				t.Errorf("after %d passes, passed is %t", count, passed)
			}
		}
	})
}
