package wait

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A Countdown is a context with a timeout that can be paused, for work whose time is not to be counted.
type Countdown struct {
	context.Context // the parent

	ended context.Context
	timer *time.Timer

	mu     sync.Mutex
	pauses int
	left   time.Duration // while it is paused
	due    time.Time     // while it is not
}

// WithCountdown is [context.WithTimeout], but that [Countdown.Pause] stops its clock.
func WithCountdown(parent context.Context, timeout time.Duration) (*Countdown, context.CancelFunc) {
	ended, end := context.WithCancelCause(parent)
	c := &Countdown{Context: parent, ended: ended, due: time.Now().Add(timeout)}
	c.timer = time.AfterFunc(timeout, func() { end(context.DeadlineExceeded) })
	return c, func() { end(nil); c.timer.Stop() }
}

// Pause stops the clock until each pause has had its [Countdown.Resume].
func (c *Countdown) Pause() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pauses++; c.pauses == 1 {
		c.left = time.Until(c.due)
		c.timer.Stop()
	}
}

// Resume ends one pause.
func (c *Countdown) Resume() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pauses--; c.pauses == 0 {
		c.due = time.Now().Add(c.left)
		c.timer.Reset(c.left)
	}
}

// Deadline returns when it ends unless it is paused from now on.
func (c *Countdown) Deadline() (time.Time, bool) {
	c.mu.Lock()
	due := c.due
	if c.pauses > 0 {
		due = time.Now().Add(c.left)
	}
	c.mu.Unlock()
	if earlier, ok := c.Context.Deadline(); ok && earlier.Before(due) {
		due = earlier
	}
	return due, true
}

// Done implements [context.Context].
func (c *Countdown) Done() <-chan struct{} { return c.ended.Done() }

// Err implements [context.Context].
func (c *Countdown) Err() error {
	if errors.Is(context.Cause(c.ended), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return c.ended.Err()
}
