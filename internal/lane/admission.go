package lane

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/lane/signature"
)

// A submission is one caller's transactions, which wait for their signature check.
type submission struct {
	txs   []*format.Tx
	split bool // it is one of several parts

	done  chan struct{} // closed once the rest is set
	right []bool
	hints [][]signature.Hint
}

// check fills in the verdicts of transactions that no batch may hold, and returns the hints of each.
// Submissions get half the cores, so a flood of bad ones cannot stop the lanes. One caller can use them all.
func (l *Lanes) check(ctx context.Context, txs []*format.Tx, verdicts []error) [][]signature.Hint {
	hints := make([][]signature.Hint, len(txs))
	l.mu.Lock()
	least := groupTxs * l.pool.groupScale
	l.mu.Unlock()
	parts := min((len(txs)+least-1)/least, cap(l.admitters))
	checkPart := func(i int) {
		from, to := i*len(txs)/parts, (i+1)*len(txs)/parts
		copy(hints[from:to], l.checkGroup(ctx, txs[from:to], verdicts[from:to], parts > 1))
	}
	var others sync.WaitGroup
	for i := 1; i < parts; i++ {
		others.Go(func() { checkPart(i) })
	}
	if parts > 0 {
		checkPart(0)
	}
	others.Wait()
	return hints
}

// checkGroup is check on one core. Whichever caller gets a checker uses it for all that wait.
// So groups grow with the load, and nobody waits for one to fill.
func (l *Lanes) checkGroup(ctx context.Context, txs []*format.Tx, verdicts []error, split bool) [][]signature.Hint {
	s := &submission{txs: txs, split: split, done: make(chan struct{})}
	l.mu.Lock()
	l.submissions = append(l.submissions, s)
	l.mu.Unlock()
	runtime.Gosched() // Callers that woke together then share a group, even on one core.
	select {
	case <-s.done:
	case c := <-l.admitters:
		c.admit(l.takeSubmissions(s), l.makesHints.Load())
		l.admitters <- c
	case <-ctx.Done():
		if l.withdraw(s) {
			fill(verdicts, ctx.Err())
			return nil
		}
	}
	<-s.done
	for i, tx := range txs {
		if l.isForeign(tx) {
			verdicts[i] = ErrWrongNetwork
		} else if !s.right[i] {
			verdicts[i] = ErrBadSignature
		}
	}
	return s.hints
}

// takeSubmissions returns the caller's own with the oldest of the others, or nothing if its own is taken already.
// If it left its own behind, that would have no caller free to take an idle checker. It stops
// at the part of a submission that has been split to be checked side by side.
func (l *Lanes) takeSubmissions(own *submission) []*submission {
	if !l.withdraw(own) {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	group := []*submission{own}
	for txs := len(own.txs); txs < laneGroupTxs*l.pool.groupScale && len(l.submissions) > 0; txs += len(group[len(group)-1].txs) {
		if l.submissions[0].split {
			break
		}
		group = append(group, shift(&l.submissions))
	}
	return group
}

// withdraw reports false if a submission's check has begun.
func (l *Lanes) withdraw(s *submission) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	place := slices.Index(l.submissions, s)
	if place >= 0 {
		l.submissions = slices.Delete(l.submissions, place, place+1)
	}
	return place >= 0
}

func (c *checker) admit(group []*submission, hinted bool) {
	var txs []*format.Tx
	for _, s := range group {
		txs = append(txs, s.txs...)
	}
	right, hints := c.each(txs, hinted)
	for _, s := range group {
		if s.right, right = right, right[len(s.txs):]; hinted {
			s.hints, hints = hints, hints[len(s.txs):]
		}
		close(s.done)
	}
}
