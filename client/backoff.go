package client

import (
	"sync"
	"time"
)

const (
	// A receipt earns so many retries, if it came about as soon as any does, and if not. So retries double
	// with each round trip while the network has room, and die down before they fill its queue.
	promptEarns, tardyEarns = 2, 0.25
	// The quickest receipt is forgotten by this part of the time that passes.
	forgetPart = 256
	// A prompt receipt may be later by this part of the time since the last refusal. Otherwise a network that has
	// become slower than it once was would stay idle beside those that wait.
	darePart, maxDare = 8, guessAfter / 2
	// backoffSlots is a prime modulo which no two bits of a footprint are equal.
	backoffSlots = 227
)

// A backoff paces the submissions that were refused for a backlog, for each footprint apart. A timer for each
// would multiply a flood by the time that it has lasted. It is safe for concurrent use, and never reads the clock.
// See journal/decisions/shares.md.
type backoff struct {
	mu    sync.Mutex
	slots [backoffSlots]retries
}

type retries struct {
	// New requests earn early ones, as they do hedges, so that a short stall is soon made up for. Receipts earn the rest.
	early, earned bucket
	quickest      time.Duration
	quickestAt    time.Time
	refusedAt     time.Time
}

// begin counts a request.
func (b *backoff) begin(f footprint, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.slots[f%backoffSlots].early.add(hedgeShare, now)
}

// refuse counts a refusal for a backlog.
func (b *backoff) refuse(f footprint, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.slots[f%backoffSlots].refusedAt = now
}

// settle counts a receipt that came so long after its attempt.
func (b *backoff) settle(f footprint, took, blockInterval time.Duration, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := &b.slots[f%backoffSlots]
	quickest := r.quickest + now.Sub(r.quickestAt)/forgetPart
	if took < quickest {
		r.quickest, r.quickestAt = took, now
	}
	if took <= quickest+slack+blockInterval+min(now.Sub(r.refusedAt)/darePart, maxDare) {
		r.earned.add(promptEarns, now)
	} else {
		r.earned.add(tardyEarns, now)
	}
}

// allow reports whether a submission that has waited so long may be sent again, and if so charges for it.
func (b *backoff) allow(f footprint, waited time.Duration, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := &b.slots[f%backoffSlots]
	return waited < defaultAfter && r.early.add(-1, now) || r.earned.add(-1, now)
}
