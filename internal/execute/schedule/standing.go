package schedule

import "slices"

const (
	// hiccupHeights is how long the bundles that one long height has left may take to drain unaided.
	hiccupHeights = 16
	// standingAt is how many heights' worth must wait beyond those.
	standingAt = 0.6
)

// A backlog tells a standing queue from a hiccup. A long height leaves bundles once, and a surge at every height.
// It takes all flows together, since the scheduler has the heavy ones wait until the rest have drained.
// See journal/decisions/hiccups.md.
type backlog struct {
	left     [hiccupHeights]int // what each of the last heights has added to it, newest first
	standing bool
}

// advance takes what a height has added, run and left waiting of the flows that could run.
func (b *backlog) advance(added, run, waiting int) {
	copy(b.left[1:], b.left[:])
	b.left[0] = max(added-run, 0)
	b.standing = float64(waiting-slices.Max(b.left[:])) > standingAt*float64(run)
}
