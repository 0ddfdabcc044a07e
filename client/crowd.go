package client

import (
	"sync"
	"time"
)

// A network that is offered more than it can settle keeps what it admits waiting, unevenly, and answers late. A client that took
// that for lost transactions would send copies, and each copy that was admitted would take the place of a new transaction.
// So a client notices when it is in a crowd, and is then patient. See journal/bugs/api/overload-was-silence.md.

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
