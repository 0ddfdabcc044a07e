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
			if len(h.failed) == 1 {
				took = append(took, h.decided.Sub(last.decided))
			}
			last = h
		}
		if slices.Sort(took); took[len(took)/2] > 3*rigTrip+rigVerify+rigTrip/4 {
			t.Errorf("those after an absent proposer took %v", took)
		}
	})
}

// A recovery bars rounds by what the others have seen, so a key must not be the only one to have entered a round.
func TestAKeyEntersNoRoundUnaided(t *testing.T) {
	onStage(t, 7, func(t *testing.T, s *stage) {
		first := wire.Turn{Height: 1}
		s.deliver(s.proposers.of(first), wire.PassTopic, s.proposers.pass(first).Append(nil))
		s.propose(1)
		// Two liars and a recovered key are a third, but an opening leads nobody.
		opening := signer.Statement{Position: signer.Position{Height: 1, Round: rejoin.BarsAfter(0)[1], Step: signer.Precommit}}
		for _, validator := range []int{4, 5, 6} {
			s.deliver(validator, wire.VoteTopic, resign(s.roster(), validator, opening).Append(nil))
		}
		s.pass(time.Minute)
		s.expect(t, 0, signer.Precommit, none)
	})
}

// The build is followed by three trips and a verification. Each skipped turn would add a trip.
func TestACutDoesNotAgeWhileTheTurnsBeforeItAreSkipped(t *testing.T) {
	onRig(t, slices.Repeat([]int64{1}, 7), func(t *testing.T, r *rig) {
		r.strike(fault{killed: true}, 2, 5)
		r.watch(time.Second)
		var ages []time.Duration
		for len(ages) < 15 {
			if h := r.watch(time.Nanosecond)[0]; len(h.failed) > 0 {
				ages = append(ages, h.decided.Sub(h.began))
			}
		}
		slices.Sort(ages)
		if ages[len(ages)/2] > rigBuild+3*rigTrip+rigVerify+rigTrip/2 {
			t.Errorf("the cuts were decided at the ages %v", ages)
		}
	})
}
