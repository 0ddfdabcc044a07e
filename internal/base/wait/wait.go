// Package wait has the three ways in which a goroutine here waits: for a time,
// for a [Bell] that is its own, or for a [Change] that many may watch.
package wait

import (
	"context"
	"sync"
	"time"
)

// Sleep reports whether d passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	// In fake time, timers that are due at once crash Go 1.26's race detector.
	if d <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// A Bell wakes the one goroutine that receives from it. A ring is kept until it
// is received, and rings that come meanwhile merge with it.
type Bell chan struct{}

// NewBell returns a bell that has not rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring never blocks.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// A Change wakes all who wait for a change in what some lock guards. That lock
// guards the Change too. The zero value is ready.
type Change struct{ next chan struct{} }

// Next returns a channel that the next Fire closes. The caller holds the lock.
func (c *Change) Next() <-chan struct{} {
	if c.next == nil {
		c.next = make(chan struct{})
	}
	return c.next
}

// Fire wakes those who wait. The caller holds the lock.
func (c *Change) Fire() {
	if c.next != nil {
		close(c.next)
		c.next = nil
	}
}

// Await evaluates condition under the lock, at first and after each change,
// until it holds or ctx ends. It reports whether it held.
func (c *Change) Await(ctx context.Context, mu sync.Locker, condition func() bool) bool {
	check := func() (bool, <-chan struct{}) {
		mu.Lock()
		defer mu.Unlock() // The HTTP server outlives a panic of the condition.
		return condition(), c.Next()
	}
	for {
		held, changed := check()
		if held {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
