package client

import (
	"sync"
	"sync/atomic"
	"time"
)

// A network that is offered more than it can settle keeps what it admits waiting, unevenly, and answers late. A client that took
// that for lost transactions would send copies, and each copy that was admitted would take the place of a new transaction.
// So a client notices when it is in a crowd, and is then patient. See journal/bugs/api/overload-was-silence.md.
//
// It is in one while none of its receipts is prompt, and either the network refuses others or the attempt's own stream
// trails. The second needs no refusal, and also holds if the queue is the client's own, for want of CPU.
// A survey can end it, for what an endpoint has suddenly lost: see [router.lose].

// A flow knows whether a stream trails: it brings receipts, but late. It does for as long after a late receipt as that took, so slow
// heights leave no gaps. A prompt one ends that, or a node could sit on a rare application's transactions while it served the rest.
type flow struct {
	until atomic.Int64 // after began
	began time.Time
}

// deliver notes a receipt that came so long after its only attempt.
func (f *flow) deliver(took, blockInterval time.Duration, now time.Time) {
	if took < promptWithin(blockInterval)-slack {
		took = 0
	}
	f.until.Store(int64(now.Sub(f.began) + min(took, defaultAfter)))
}

func (f *flow) trails(now time.Time) bool { return now.Sub(f.began) < time.Duration(f.until.Load()) }

// crowds knows, for each footprint, whether the network is refusing it for a backlog. That takes the word of over a third
// of the power, or liars could keep the client from hedging. It is safe for concurrent use, and never reads the clock.
type crowds struct {
	mu    sync.Mutex
	slots [backoffSlots]crowd
}

type crowd struct {
	refusers testimony
	since    time.Time // when the first of those refused
	until    time.Time
}

// refuse counts an endpoint's refusal for a backlog.
func (c *crowds) refuse(r *router, f footprint, endpoint int, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	slot := &c.slots[f%backoffSlots]
	if now.Sub(slot.since) >= defaultAfter {
		slot.refusers, slot.since = testimony{}, now
	}
	if slot.refusers.add(r, endpoint); slot.refusers.convincing(r) || slot.refusers.unanimous(r) {
		slot.until = now.Add(defaultAfter)
	}
}

func (c *crowds) has(f footprint, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return now.Before(c.slots[f%backoffSlots].until)
}
