package client

import "time"

// Age makes the last Sync older.
func (c *Client) Age(by time.Duration) { c.syncedAt.Add(-by.Milliseconds()) }

// SkipOrientation keeps the first read from asking other endpoints than those of its route.
func (c *Client) SkipOrientation() { c.oriented.Store(true) }
