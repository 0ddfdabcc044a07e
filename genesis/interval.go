package genesis

import (
	"math/bits"
	"time"

	"tidewater.example/megablock/format"
)

// From [Format4] on the council can change the block interval, so whatever is counted in heights and stands for a time must ask the [Book].

// DefaultBlockInterval is about the shortest that validators 80 ms apart can keep, with three heights in flight.
// Heights lengthen by themselves where it does not pay. See journal/decisions/pace.md.
const DefaultBlockInterval = 50 * time.Millisecond

// DefaultWindow returns the heights that pass in a minute.
func DefaultWindow(blockInterval time.Duration) format.Height {
	return format.Height(max(time.Minute/blockInterval, 20))
}

const (
	// leastWindowTime leaves a client the time to retry before its transaction expires. The window is a number of heights, and never changes.
	leastWindowTime = 10 * time.Second
	// longestInterval is one that the timeouts for a stalled chain allow for. A slip of the council is also undone within minutes.
	longestInterval = time.Second
)

// IntervalBounds returns the shortest and the longest block interval that the council may set. The genesis's own lies between.
func (g *Genesis) IntervalBounds() (least, most time.Duration) {
	least = (leastWindowTime / time.Duration(g.Window)).Round(time.Millisecond)
	return min(max(least, MinBlockInterval), g.BlockInterval.Duration), max(longestInterval, g.BlockInterval.Duration)
}

// Interval returns the block interval of the height that is being decided, as far as [Book.Reach] has told.
func (b *Book) Interval() time.Duration { return b.At(b.Reached() + 1).BlockInterval.Duration }

// usualInterval is that for which the node's small counts of heights were chosen.
const usualInterval = 125 * time.Millisecond

// Heights returns a small count of heights that also stands for a time, such as a lag that is no cause for concern.
// Under intervals below 125 ms it grows, so that the time stays.
func (b *Book) Heights(usual format.Height) format.Height {
	return max(usual, usual*format.Height(usualInterval)/format.Height(max(b.Interval(), MinBlockInterval)))
}

// Span returns the least time that the heights above one and up to another have taken.
func (b *Book) Span(above, to format.Height) (span time.Duration) {
	for to > above {
		c := b.At(to)
		from := max(above, c.Start-min(c.Start, 1))
		span, to = span+time.Duration(to-from)*c.BlockInterval.Duration, from
	}
	return span
}

// MaxLag returns by how many heights a node may trail the newest decided one, and still
// vote and answer: two seconds' worth, and at least three. An application that trails its
// node by more is slow.
func (b *Book) MaxLag() format.Height {
	return format.Height(max(3, 2*time.Second/max(b.Interval(), MinBlockInterval)))
}

// Reads reach back by whichever of these is further. The time is for a client
// that retries a read while short blocks go by.
const (
	leastReadHeights = 64
	leastReadTime    = 30 * time.Second
)

// ReadHeights returns how many heights before the newest a node keeps readable.
func ReadHeights(blockInterval time.Duration) format.Height {
	return format.Height(max(leastReadHeights, leastReadTime/max(blockInterval, MinBlockInterval)))
}

// PromisedHeights returns how many of [ReadHeights] every node has, even one
// that has just caught up.
func (g *Genesis) PromisedHeights() format.Height { return leastReadHeights }

// Refills returns how many times a quota gains its rate above one height and up to another, under a charter.
//
// A rate is per block interval of the genesis. So when the council shortens the heights, only some of
// them bring a refill, and a quota allows as much a second as it did.
func (g *Genesis) Refills(c *Charter, above, to format.Height) uint64 {
	if c.BlockInterval == g.BlockInterval {
		return uint64(to - above)
	}
	upTo := func(height format.Height) uint64 {
		hi, lo := bits.Mul64(uint64(height), uint64(c.BlockInterval.Duration))
		refills, _ := bits.Div64(hi, lo, uint64(g.BlockInterval.Duration))
		return refills
	}
	return upTo(to) - upTo(above)
}
