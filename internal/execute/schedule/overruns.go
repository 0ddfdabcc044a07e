package schedule

import (
	"math/bits"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

// Below is the megablock below the one that is being built. Either field may be nil.
//
// A bundle overruns when it takes a whole call's budget by itself. Each proposer copies the
// manifest's list of them and adds its own, or every one would pay to find them again.
type Below struct {
	Manifest   *format.Manifest
	Settlement *order.Settlement
}

// busyBundles is how many bundles make a megablock busy, though it had time for them all. The
// door keeps a surge near what there is time for, so only some of its megablocks are full.
const busyBundles = 512

func (b Below) isBusy() bool {
	return b.Settlement != nil && (b.Manifest.Full || len(b.Settlement.Run) >= busyBundles)
}

// window returns the size of a height's first window. A pass costs much the same for few bundles as for
// many, so a steady flow is best taken whole: that is twice what the megablock below has run.
// If that one was full it is a half, which leaves time for the lines.
func (b Below) window() (size int) {
	if b.Settlement == nil {
		return firstWindow
	}
	for _, ran := range b.Settlement.Run {
		size += 2 * ran.Cost
	}
	if b.Manifest.Full {
		size /= 4
	}
	return min(max(size, firstWindow), mostWindow)
}

// IsWorthScouting reports whether a proposer with so many bundles should rehearse them while its segments run.
// That makes only the calls that its passes would.
func IsWorthScouting(bundles int) bool { return bundles > busyBundles/32 }

// IsWorthRehearsing reports whether the next proposer should scout bundles as they arrive, above a cut with so many
// transactions and so many bundles to choose from. That makes many more calls, so it pays only if the segments are too short for it.
func IsWorthRehearsing(bundles, ordered int) bool { return bundles >= max(busyBundles, ordered/8) }

// needsTime reports whether the megablock has left bundles that can run, and that are known to
// need the passes' time.
func (b Below) needsTime() bool {
	if b.Settlement == nil {
		return false
	}
	return b.Manifest.Full || slices.ContainsFunc(b.overruns(b.Settlement.Waiting()), func(o *bundle.Bundle) bool {
		return o.Apps.Within(b.Settlement.CaughtUp) && isDue(o.Position, b.Manifest.Height+1)
	})
}

// overruns returns the bundles that the manifest lists, and that still wait. A proposer
// cannot name those that were yet to come.
func (b Below) overruns(waiting *order.Waiting) (bundles []*bundle.Bundle) {
	if b.Manifest == nil {
		return nil
	}
	for _, at := range b.Manifest.Overruns {
		if o := waiting.At(at); o != nil && at.Ordered <= b.Manifest.Height && !slices.Contains(bundles, o) {
			bundles = append(bundles, o)
		}
	}
	return bundles
}

// isDue reports whether a bundle that has overrun is tried again at a height. That is so at
// the next three, and then once or twice each time that its age doubles. One that was only
// unlucky runs soon, and a costly one takes the time of few proposers.
//
// The index spreads a cut's bundles over the heights. The period is odd, so that it does
// not keep to one proposer of four.
func isDue(at format.Position, height format.Height) bool {
	doubling := format.Height(1) << bits.Len64(uint64(height-at.Ordered)) / 2
	period := max(doubling, 2) - 1
	return (height+format.Height(at.Index))%period == 0
}
