package door

import (
	"context"
	"sync"
)

// Before the next [maxUnreadBytes] of a body are read, its handler must have taken the last, and net/http must have written
// that it has. That takes turns of four goroutines, and on a busy node each waits for a core. So such a node would read a
// gateway's stream ever more slowly just when it has the most to refuse. See journal/bugs/api/overload-was-silence.md.
const (
	// A wide connection may have wideUnreadBytes that await their handlers, and is read wideAheadBytes at a time.
	wideUnreadBytes = 1 << 20
	wideAheadBytes  = 64 << 10
	// maxWide bounds those connections, and maxWideOfHost those of one host. Any more stay as they are.
	maxWide, maxWideOfHost = 128, 8
)

// Widen lets a request's connection be read further ahead for as long as it lives, if there is a place for it.
// It is for a handler that takes bulk as fast as it comes.
func Widen(ctx context.Context) {
	c, ok := ctx.Value(connKey{}).(*conn)
	if !ok || c.wide.Load() {
		return
	}
	p := c.payer.Load()
	if !p.wide.take(p.name) {
		return
	}
	if c.wide.Swap(true) { // by another of its requests, meanwhile
		p.wide.release(p.name)
		return
	}
	context.AfterFunc(c.ctx, func() { p.wide.release(p.name) })
	c.changed.Ring()
}

func (c *conn) mostUnread() int {
	if c.wide.Load() {
		return wideUnreadBytes
	}
	return maxUnreadBytes
}

// widePlaces counts the wide connections. Unlike a pool it takes none back, which would end a sound stream for another's speed.
type widePlaces struct {
	mu      sync.Mutex
	all     int
	byPayer map[string]int
}

func (w *widePlaces) take(payer string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.all == maxWide || w.byPayer[payer] == maxWideOfHost {
		return false
	}
	w.all++
	w.byPayer[payer]++
	return true
}

func (w *widePlaces) release(payer string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all--
	if w.byPayer[payer]--; w.byPayer[payer] == 0 {
		delete(w.byPayer, payer)
	}
}
