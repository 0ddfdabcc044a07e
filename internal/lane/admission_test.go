package lane

import (
	"context"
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
