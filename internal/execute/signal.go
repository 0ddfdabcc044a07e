package execute

import (
	"context"
	"sync"
)

// A signal wakes those who wait for a change in what some lock guards. That
// lock guards the signal too. The zero value is ready.
type signal struct{ ch chan struct{} }

// next returns a channel that the next change closes.
func (s *signal) next() <-chan struct{} {
	if s.ch == nil {
		s.ch = make(chan struct{})
	}
	return s.ch
}

func (s *signal) fire() {
	if s.ch != nil {
		close(s.ch)
		s.ch = nil
	}
}

// await evaluates condition under the lock, at first and after each change,
// until it holds or ctx ends. It reports whether it held.
func (s *signal) await(ctx context.Context, mu sync.Locker, condition func() bool) bool {
	for {
		mu.Lock()
		held, changed := condition(), s.next()
		mu.Unlock()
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
