package client

import "time"

// Age makes the last Sync older.
func (c *Client) Age(by time.Duration) { c.syncedAt.Add(-by.Milliseconds()) }
