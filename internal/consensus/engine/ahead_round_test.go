package engine

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/rejoin"
	"tidewater.example/megablock/internal/consensus/signer"
)

func TestADeputysHeightTakesNoLongerThanAnother(t *testing.T) {
	onRig(t, slices.Repeat([]int64{1}, 7), func(t *testing.T, r *rig) {
		r.strike(fault{killed: true}, 2, 5)
		r.watch(2 * time.Second)
		var took []time.Duration
		for last := r.watch(time.Nanosecond)[0]; len(took) < 9; {
			h := r.watch(time.Nanosecond)[0]
			if h.round == 1 {
				took = append(took, h.decided.Sub(last.decided))
			}
			last = h
		}
		if slices.Sort(took); took[len(took)/2] > 3*rigTrip+rigVerify+rigTrip/4 {
			t.Errorf("those after an absent proposer took %v", took)
		}
	})
}

// A key that has lost its record may be the only one to have entered the height above the open one.
func TestWhatAKeySignsUnaidedLiesWithinTheLeastBar(t *testing.T) {
	least := signer.Record{BarredRounds: [2]int{rejoin.BarsAfter(0)[1]}}
	pass := func(s *stage, round int) {
		turn := wire.Turn{Height: 1, Round: round}
		s.deliver(s.proposers.of(turn), wire.PassTopic, turn.Append(nil))
	}
	for name, enter := range map[string]func(*stage) signer.Block{
		"with the second round's proposal": func(s *stage) signer.Block { return s.propose(1).Block },
		"with a pass that has overtaken that": func(s *stage) signer.Block {
			// That takes a pass just between the session's choice to go ahead and its arrival. The same state is staged here.
			s.chain.doubting.Store(true)
			s.propose(1)
			s.pass(0)
			s.inbox.read(1, func(shelf *shelf) { shelf.proposals[1].heard = false })
			pass(s, 1)
			return signer.Block{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, 4, func(t *testing.T, s *stage) {
				pass(s, 0)
				s.pass(time.Second)
				s.expect(t, 0, signer.Precommit, signer.Block{})
				block := enter(s)
				s.pass(time.Minute)
				s.expect(t, 1, signer.Prevote, block)
				if last := s.voter.signer.Record().Last(); !least.Bars(last) {
					t.Errorf("no recovery would bar %v", last)
				}
			})
		})
	}
}

// Two liars and a recovered key are a third. With this key they are no quorum, so all four may forget or deny that they were here.
func TestOpeningsDoNotMakeAKeyThatIsAheadPrecommit(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		first := wire.Turn{Height: 1}
		s.deliver(s.proposers.of(first), wire.PassTopic, first.Append(nil))
		block := s.propose(1).Block
		s.pass(time.Second)
		opening := signer.Statement{Position: signer.Position{Height: 1, Round: rejoin.BarsAfter(0)[1], Step: signer.Precommit}}
		for _, validator := range []int{4, 5, 6} {
			s.deliver(validator, wire.VoteTopic, resign(s.roster(), validator, opening).Append(nil))
		}
		s.pass(time.Minute)
		s.expect(t, 1, signer.Prevote, block)
	})
}

func TestNobodyProposesAheadSoonAfterASecondRoundHasFailed(t *testing.T) {
	var e early
	second := wire.Turn{Height: 10, Round: 1}
	if e.decided(wire.Turn{Height: 8, Round: 2}, false, time.Time{}); e.skips(second) != 0 {
		t.Error("two absent proposers in a row have made it wary")
	}
	if e.decided(wire.Turn{Height: 9, Round: 2}, true, time.Time{}); e.skips(second) != 1 {
		t.Error("it would again propose before it can know of a lock")
	}
	if second.Height += waryHeights; e.skips(second) != 0 {
		t.Error("it stays wary")
	}
}
