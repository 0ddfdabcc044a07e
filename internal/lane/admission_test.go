package lane

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/lane/signature"
)

// A slowVerifier takes a millisecond for any group.
type slowVerifier struct{ Verifier }

func (v slowVerifier) Each(claims []format.Claim, hinted bool) ([]bool, []signature.Hint) {
	time.Sleep(time.Millisecond)
	return v.Verifier.Each(claims, hinted)
}

func TestOneSubmissionIsCheckedOnSeveralCores(t *testing.T) {
	onStage(t, 1, func(t *testing.T, s *stage) {
		const cores = 3
		s.admitters = make(chan *checker, cores)
		for range cores {
			c := s.newChecker()
			c.verifier = slowVerifier{c.verifier}
			s.admitters <- c
		}
		txs := newTxsFor(s.genesisHash, cores*groupTxs)
		bad := len(txs) - 2
		txs[bad] = forged(txs[bad])
		began := time.Now()
		for i, verdict := range s.Submit(t.Context(), txs) {
			if (i == bad) != errors.Is(verdict, ErrBadSignature) || i != bad && verdict != nil {
				t.Errorf("transaction %d is told %v", i, verdict)
			}
		}
		if took := time.Since(began); took != time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}
