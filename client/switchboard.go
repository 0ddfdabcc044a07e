package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
)

const (
	// From sharedFrom accounts on, a client's subscriptions share a watch. Fewer cost a node less as pages than a scan of each height does.
	sharedFrom = 16
	// keptSpans is how far a subscriber may fall behind the watch, and go on without pages.
	keptSpans = 32
	// rewatchAfter is for how long at least a watch runs before it is replaced by one with more accounts.
	rewatchAfter = time.Second
)

// A switchboard runs one watch for the subscriptions that have caught up. It is only a cache: whatever it cannot give, they read in pages.
// The zero value is idle.
type switchboard struct {
	mu      sync.Mutex
	wanted  map[format.Address]int // by how many subscribers
	grown   bool                   // since the watch began
	stop    context.CancelFunc     // nil while it is idle
	recent  []*span                // one after another, up to the newest; none unless the watch is working
	changed wait.Change
}

// A span is the heights of one [Activity].
type span struct {
	first, last format.Height
	accounts    map[format.Address]bool // those that were watched
	entries     map[format.Address][]Entry
}

// want has an account watched until the function that it returns is called.
func (b *switchboard) want(c *Client, account format.Address) (leave func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.wanted == nil {
		b.wanted = map[format.Address]int{}
	}
	if b.wanted[account] == 0 && len(b.wanted) == format.MaxWatchedAccounts {
		return func() {}
	}
	b.wanted[account]++
	b.grown = b.grown || b.wanted[account] == 1
	if b.stop == nil && len(b.wanted) >= sharedFrom {
		var ctx context.Context
		ctx, b.stop = context.WithCancel(c.life)
		go b.run(ctx, c)
	}
	return func() { b.leave(account) }
}

func (b *switchboard) leave(account format.Address) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.wanted[account]--; b.wanted[account] == 0 {
		delete(b.wanted, account)
	}
	if b.stop != nil && len(b.wanted) < sharedFrom/2 {
		b.stop()
		b.stop, b.recent = nil, nil
		b.changed.Fire()
	}
}

// run watches until ctx ends. After a failure, as with nodes of an earlier release, it rests.
func (b *switchboard) run(ctx context.Context, c *Client) {
	for again := true; again; again = wait.Sleep(ctx, avoidFor) {
		for next, ok := c.Height()+1, true; ok; {
			next, ok = b.watch(ctx, c, next)
		}
		b.mu.Lock()
		if ctx.Err() == nil || c.life.Err() != nil { // Otherwise they may be a later run's.
			b.recent = nil
			b.changed.Fire()
		}
		b.mu.Unlock()
	}
}

// watch follows the wanted accounts from a height until more are wanted, and returns the height to go on with.
func (b *switchboard) watch(ctx context.Context, c *Client, next format.Height) (_ format.Height, ok bool) {
	b.mu.Lock()
	list, accounts := slices.Collect(maps.Keys(b.wanted)), map[format.Address]bool{}
	b.grown = b.grown && ctx.Err() != nil
	b.mu.Unlock()
	for _, account := range list {
		accounts[account] = true
	}
	began := time.Now()
	for activity, err := range c.Watch(ctx, list, next, ReadOptions{}) {
		if err != nil {
			break
		}
		s := &span{next, activity.Height, accounts, map[format.Address][]Entry{}}
		for _, e := range activity.Entries {
			for _, account := range e.Accounts {
				s.entries[account] = append(s.entries[account], e.Entry)
			}
		}
		if next = activity.Height + 1; b.publish(ctx, s) && time.Since(began) >= rewatchAfter {
			return next, true
		}
	}
	return next, false
}

// publish adds a span, and reports whether more accounts are wanted.
func (b *switchboard) publish(ctx context.Context, s *span) (grown bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if ctx.Err() == nil {
		b.recent = append(slices.Delete(b.recent, 0, max(len(b.recent)+1-keptSpans, 0)), s)
		b.changed.Fire()
	}
	return b.grown
}

// read returns the span that has an account's history at a height, or nil. It waits for one that the watch is about to bring.
func (b *switchboard) read(ctx context.Context, account format.Address, height format.Height) *span {
	for ctx.Err() == nil {
		var s *span
		b.mu.Lock()
		for i := len(b.recent) - 1; i >= 0 && s == nil; i-- {
			if b.recent[i].first <= height {
				s = b.recent[i]
			}
		}
		changed := b.changed.Next()
		b.mu.Unlock()
		switch {
		case s == nil || !s.accounts[account]:
			return nil
		case height <= s.last:
			return s
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}
