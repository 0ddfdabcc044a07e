package api

import (
	"sync"
	"time"
)

const (
	// After a beat the next waits restPerTx for each transaction that it took, and at most mostRest. That is
	// what a busy Go client waits between its batches, so a lone one waits only once.
	restPerTx = time.Millisecond
	mostRest  = 4 * time.Millisecond
	// A node whose cores are mostly busy rests for up to busyRest, since time that it saves then shortens every other wait.
	busyRest = 12 * time.Millisecond
	// beatTxs are so many that company would make their signatures little cheaper.
	beatTxs = 256
)

// A beat lets all streams admit at the same moments. Their signatures are then checked in one group, at a third of
// the cost of one by one, and leave in one batch. At a quiet node nothing waits. The zero value is ready.
type beat struct {
	mu  sync.Mutex
	at  time.Time // of the coming beat, or else of the last
	txs int       // that it has taken
}

// join returns how long a stream waits for its beat.
func (b *beat) join(now time.Time) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.at.After(now) {
		rest := time.Duration(b.txs) * restPerTx
		b.at, b.txs = now.Add(max(b.at.Add(rest).Sub(now), 0)), 0
	}
	return b.at.Sub(now)
}

func (b *beat) took(txs int, busy bool) {
	most := mostRest
	if busy {
		most = busyRest
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.txs = min(b.txs+txs, int(most/restPerTx))
}
