package client

import (
	"time"

	"tidewater.example/megablock/format"
)

// Age makes the last Sync older.
func (c *Client) Age(by time.Duration) { c.syncedAt.Add(-by.Milliseconds()) }

// SkipOrientation keeps the first read from asking other endpoints than those of its route.
func (c *Client) SkipOrientation() { c.oriented.Store(true) }

// Avoided returns how many endpoints have failed lately.
func (c *Client) Avoided() int {
	return len(c.links()) - len(c.router.reachable(time.Now(), func(int) bool { return true }))
}

// Disempower weighs an endpoint as it is once the council has removed its validator.
func (c *Client) Disempower(endpoint int) {
	slots := []int{0, 1, 2, 3}
	slots[endpoint] = none
	c.router.reweigh(c.genesis.Roster(), slots)
}

// Turns returns how many of an account's references are under way, or wait for that.
func (c *Client) Turns(account format.Address) int {
	c.turns.mu.Lock()
	defer c.turns.mu.Unlock()
	if l := c.turns.lines[account]; l != nil {
		return len(l.open)
	}
	return 0
}
