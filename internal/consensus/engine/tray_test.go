package engine

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
)

// validatorsFrom returns those from one number up to another, inclusive.
func validatorsFrom(first, last int) (validators []int) {
	for validator := first; validator <= last; validator++ {
		validators = append(validators, validator)
	}
	return validators
}

func TestManyVotesAreCheckedTogetherAndAQuorumWaitsForNothing(t *testing.T) {
	onStage(t, 100, func(t *testing.T, s *stage) {
		p := s.propose(0)
		s.pass(time.Millisecond)
		s.expect(t, 0, signer.Prevote, p.Block)
		var checks atomic.Int64
		for _, validator := range validatorsFrom(1, 99) {
			k, _ := s.roster().claims(validator, signer.Statement{})
			k.PubKey = countingKey{k.PubKey, &checks}
		}
		s.vote(0, signer.Prevote, p.Block, validatorsFrom(1, 66)...)
		s.expect(t, 0, signer.Precommit, p.Block)
		s.vote(0, signer.Prevote, p.Block, validatorsFrom(67, 99)...)
		s.vote(0, signer.Precommit, p.Block, validatorsFrom(1, 66)...)
		if s.pass(0); s.store.height() != 1 {
			t.Fatal("a quorum's precommits have not decided the height at once")
		}
		s.vote(0, signer.Precommit, p.Block, validatorsFrom(67, 99)...)
		s.pass(trayWait)
		if _, counted := s.inbox.counted(99, wire.Turn{Height: 1}, signer.Precommit); !counted {
			t.Error("a late precommit has not been counted")
		}
		if checks.Load() > 0 {
			t.Errorf("%d signatures were checked one by one", checks.Load())
		}
	})
}

func TestForgedVotesInAGroupCountForNothingAndDelayNoOthers(t *testing.T) {
	onStage(t, 100, func(t *testing.T, s *stage) {
		p := s.propose(0)
		s.pass(time.Millisecond)
		s.expect(t, 0, signer.Prevote, p.Block)
		for _, vote := range s.cast(0, signer.Prevote, p.Block, validatorsFrom(67, 99)...) {
			vote.Time++
			s.deliver(vote.Validator, wire.VoteTopic, vote.Append(nil))
		}
		s.vote(0, signer.Prevote, p.Block, slices.Repeat(validatorsFrom(1, 65), 2)...)
		s.pass(trayWait)
		if _, polka := s.inbox.polka(wire.Turn{Height: 1}); polka {
			t.Fatal("forged or repeated votes have made a polka")
		}
		s.vote(0, signer.Prevote, p.Block, 66)
		s.expect(t, 0, signer.Precommit, p.Block)
	})
}
