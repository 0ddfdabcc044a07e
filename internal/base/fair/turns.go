package fair

import (
	"context"
	"sync"
)

// Turns bounds how much each party has in progress, so that a party whose work hangs
// holds up only itself. A party with nothing in progress takes no memory. The zero
// value is ready, and is safe for concurrent use.
type Turns[K comparable] struct {
	mu      sync.Mutex
	parties map[K]*party
}

type party struct {
	running chan struct{} // a token for each turn in progress
	calls   int           // running or waiting
}

// Take waits until the party has fewer than atOnce turns in progress, and begins one.
// The caller must call done once. All calls for one key must give the same number.
func (t *Turns[K]) Take(ctx context.Context, key K, atOnce int) (done func(), err error) {
	p := t.join(key, atOnce)
	select {
	case p.running <- struct{}{}:
		return func() {
			<-p.running
			t.leave(key, p)
		}, nil
	case <-ctx.Done():
		t.leave(key, p)
		return nil, context.Cause(ctx)
	}
}

func (t *Turns[K]) join(key K, atOnce int) *party {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.parties == nil {
		t.parties = map[K]*party{}
	}
	p := t.parties[key]
	if p == nil {
		p = &party{running: make(chan struct{}, atOnce)}
		t.parties[key] = p
	}
	p.calls++
	return p
}

func (t *Turns[K]) leave(key K, p *party) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p.calls--
	if p.calls == 0 {
		delete(t.parties, key)
	}
}
