package client

import (
	"context"
	"time"
)

// Age makes the last Sync older.
func (c *Client) Age(by time.Duration) { c.syncedAt.Add(-by.Milliseconds()) }

// SkipOrientation keeps the first read from asking other endpoints than those of its route.
func (c *Client) SkipOrientation() { c.oriented.Store(true) }

// SeekLinks is the search that precedes a first read of a given height.
func (c *Client) SeekLinks(ctx context.Context, patience time.Duration) {
	c.seekLinks(ctx, ReadOptions{Route: Route{Retry: Retry{After: patience, Tries: len(c.links())}}})
}

// Avoided returns how many endpoints have failed lately.
func (c *Client) Avoided() int {
	return len(c.links()) - len(c.router.reachable(time.Now(), func(int) bool { return true }))
}
