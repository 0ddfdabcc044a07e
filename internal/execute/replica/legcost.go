package replica

import (
	"time"

	"tidewater.example/megablock/internal/app/protocol"
)

// costMemory is how long the longest run of legs counts. Forgetting it may cost other applications a long height or two.
const costMemory = time.Minute

// A legRun is one call with a height's legs.
type legRun struct {
	bundles int
	took    time.Duration
}

func (r legRun) mean() time.Duration { return r.took / time.Duration(max(r.bundles, 1)) }

// A legCost finds what one more bundle adds to a copy's call. A call's time for each bundle cannot tell that: it
// includes what any call takes, and would hold the cheap bundles of a slow program or socket to one a height.
// So the longest run is compared with the latest of half or twice its size.
type legCost struct {
	longest, unlike  legRun
	longestAt        time.Time
	last, beforeLast legRun
}

func (c *legCost) note(run legRun, now time.Time) {
	if run.took > c.longest.took || now.Sub(c.longestAt) > costMemory {
		c.longest, c.longestAt = run, now
	}
	for _, r := range []legRun{c.last, run} {
		if c.isUnlike(r) {
			c.unlike = r
		}
	}
	c.beforeLast, c.last = c.last, run
}

func (c *legCost) isUnlike(r legRun) bool {
	return r.bundles > 0 && max(r.bundles, c.longest.bundles) >= 2*min(r.bundles, c.longest.bundles)
}

// each returns the cost of a bundle. It takes two slow runs in a row to raise that, since any one may have waited for a core.
// While all runs are alike, it errs toward whatever makes the next one differ.
func (c *legCost) each() time.Duration {
	mean := min(c.last.mean(), c.beforeLast.mean())
	switch {
	case c.isUnlike(c.unlike):
		return min(mean, max((c.longest.took-c.unlike.took)/time.Duration(c.longest.bundles-c.unlike.bundles), 0))
	case c.longest.bundles == 1:
		return 0
	}
	return mean
}

// noteCall takes how long the call of a step has taken. It takes the lock itself.
func (r *Replica) noteCall(request protocol.ExecuteRequest, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.load.Call = took; len(request.Items) > 0 && !request.Items[0].Single {
		r.legCost.note(legRun{len(request.Items), took}, time.Now())
	} else {
		r.load.Singles = time.Now()
	}
}

// A Load is what a copy has lately been running.
type Load struct {
	Bundle  time.Duration // what one more adds to a call
	Call    time.Duration // the time of the last
	Singles time.Time     // when it last ran some
}

// Load returns the copy's.
func (r *Replica) Load() Load {
	r.mu.Lock()
	defer r.mu.Unlock()
	load := r.load
	load.Bundle = r.legCost.each()
	return load
}
