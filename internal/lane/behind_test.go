package lane

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeThatIsFarBehindVerifiesOnlyWhatIsWaitedFor(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		synctest.Wait()
		s.tip.Store(uint64(s.limits.liveLag) + 1)
		wanted, cut := s.withheld(1, 1)
		other, _ := s.withheld(2, 1)
		s.receiveBatch(1, wanted[0].Bytes)
		s.receiveBatch(2, other[0].Bytes)
		expect := func(when string, lanes int) {
			t.Helper()
			if time.Sleep(time.Second); len(s.Cut(0, 0, nil)) != lanes {
				t.Errorf("%s, it would cut %v", when, s.Cut(0, 0, nil))
			}
		}
		expect("far behind", 0)
		s.vote(t, cut, time.Second)
		expect("once a proposal has named one batch", 1)
		s.Ordered(1, nil)
		expect("a height nearer", 2)
	})
}

func TestANodeThatIsBehindKeepsABatchForTheHeightThatOrdersIt(t *testing.T) {
	onStage(t, 4, func(t *testing.T, s *stage) {
		synctest.Wait()
		behind := 10 * s.limits.patience
		s.tip.Store(uint64(behind))
		s.checkable.Ring()
		synctest.Wait()
		batches, _ := s.withheld(1, 1)
		s.receiveBatch(1, batches[0].Bytes)
		if s.Ordered(behind, nil); s.Held(batches[0].Digest) == nil {
			t.Error("it is forgotten before the node has reached the height at which it arrived")
		}
		if s.Ordered(behind+2*s.limits.patience, nil); s.Held(batches[0].Digest) != nil {
			t.Error("it never grows stale")
		}
	})
}

// Otherwise a long replay would fill every lane, and leave no room for the batches of the tip.
func TestANodeThatIsFarBehindKeepsNoBatchUntilItHasCaughtUp(t *testing.T) {
	p, _ := testPool(4)
	p.newest = 1000 * p.limits.patience
	p.addValid(newChain(1, 1, newTxs(1))...)
	if _, stale := p.order(p.newest/2, nil); len(stale) != 1 {
		t.Error("it is still in its lane halfway there")
	}
}
