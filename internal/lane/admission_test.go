package lane

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/lane/signature"
)

// A slowVerifier takes fake time, and finds all wrong.
type slowVerifier struct{ Verifier }

func (slowVerifier) Each(claims []format.Claim, _ bool) ([]bool, []signature.Hint) {
	time.Sleep(time.Duration(len(claims)) * signatureTime)
	return make([]bool, len(claims)), make([]signature.Hint, len(claims))
}

// A busy node checks larger groups. It once made them of the parts of one gateway's submission, and left the other cores idle.
func TestTheWaitingPartsOfASubmissionAreCheckedSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checkers = 4
		l := New(Config{Genesis: testGenesis(4, time.Second), Network: new(stage), NewVerifier: func() Verifier { return slowVerifier{} }})
		l.pool.groupScale, l.admitters = busyGroups, make(chan *checker, checkers)
		s := stage{Lanes: l}
		txs, began := s.junk(checkers*laneGroupTxs), time.Now()
		var took atomic.Int64
		go func() {
			l.check(context.Background(), txs, make([]error, len(txs)))
			took.Store(int64(time.Since(began)))
		}()
		synctest.Wait()
		for range checkers {
			l.admitters <- l.newChecker()
		}
		time.Sleep(time.Minute)
		if got, want := time.Duration(took.Load()), laneGroupTxs*signatureTime; got != want {
			t.Errorf("the check took %v, want %v", got, want)
		}
	})
}

// A steadyVerifier takes a millisecond for any group.
type steadyVerifier struct{ Verifier }

func (v steadyVerifier) Each(claims []format.Claim, hinted bool) ([]bool, []signature.Hint) {
	time.Sleep(time.Millisecond)
	return v.Verifier.Each(claims, hinted)
}

func TestOneSubmissionIsCheckedOnSeveralCores(t *testing.T) {
	onStage(t, 1, func(t *testing.T, s *stage) {
		const cores = 3
		s.admitters = make(chan *checker, cores)
		for range cores {
			c := s.newChecker()
			c.verifier = steadyVerifier{c.verifier}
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
