package schedule

import (
	"math"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

const (
	// An application's door starts to narrow when crowdHeights' worth of bundles are ahead, and
	// leastCrowd at least. It is all but shut at twice as many.
	crowdHeights = 4
	leastCrowd   = 4 * heavyBundles
	// leastKinds is the fewest kinds of bundles that can make it narrow.
	leastKinds = 16
	// heavierShare is how much a heavier bundle counts as being ahead. Were it nothing, every
	// class could be filled in turn, from the heaviest down.
	heavierShare = 1.0 / 8
	// crowdMemory is for how many heights it counts that one was full, or ran an application's
	// bundles. So a few faulty proposers in a row do not open the door.
	crowdMemory = 16
	classes     = format.MaxLegs + 1
)

// A crowd guards each application against a flood that is spread over so many sets that no gate
// would narrow enough. It counts only the first bundles of each kind and of each payer, since
// the rest are for the gates to judge, and must cost nobody else a place.
//
// Fresh keys cannot be told apart, so it goes by what the scheduler does, and turns away the heaviest first.
type crowd struct {
	waiting map[kind]int // no entry is zero

	fullFor int // heights to come
	runsFor [format.MaxApps]int
	rates   [format.MaxApps]float64 // of the bundles that run, in a height
	// closed is by application and class the share that is turned away.
	closed [format.MaxApps][classes]float64
}

// A kind is the bundles of one set and class.
type kind struct {
	apps  bundle.Set
	class int
}

// classOf returns a bundle's legs, if its calls are short.
func classOf(b *bundle.Bundle) int { return min(int(math.Sqrt(float64(b.Cost))), classes-1) }

func (c *crowd) count(b *bundle.Bundle, n int) {
	if b.Load <= 2*heavyBundles*b.Cost {
		addTo(c.waiting, kind{b.Apps, classOf(b)}, n)
	}
}

// share returns the share that is admitted of bundles like b.
func (c *crowd) share(b *bundle.Bundle) float64 {
	var closed float64
	for part := range b.Apps.All() {
		closed = max(closed, c.closed[part][classOf(b)])
	}
	return max(1-closed, leastShare)
}

// advance takes the next decided megablock, whose bundles have been counted.
func (c *crowd) advance(s *order.Settlement, full bool) {
	running := c.measure(s)
	clear(c.closed[:])
	if full {
		c.fullFor = crowdMemory
	}
	if c.fullFor == 0 {
		return
	}
	c.fullFor--

	var waiting [format.MaxApps][classes]float64 // in units of the limit
	for k, n := range c.waiting {
		if k.apps.Within(running) { // The others wait for an application, and not for time.
			for part := range k.apps.All() {
				waiting[part][k.class] += min(float64(n)/max(crowdHeights*c.rates[part], leastCrowd), 1.0/leastKinds)
			}
		}
	}
	for part := range running.All() {
		var all, noHeavier float64
		for _, n := range waiting[part] {
			all += n
		}
		for class, n := range waiting[part] {
			noHeavier += n
			c.closed[part][class] = noHeavier + heavierShare*(all-noHeavier) - 1
		}
	}
}

// measure updates the rates, and returns the applications that have lately run bundles.
func (c *crowd) measure(s *order.Settlement) (running bundle.Set) {
	var run [format.MaxApps]int
	for _, b := range s.Run {
		for part := range b.Apps.All() {
			run[part]++
		}
	}
	for part, n := range run {
		c.rates[part] = (7*c.rates[part] + float64(n)) / 8
		if n > 0 {
			c.runsFor[part] = crowdMemory
		}
		if c.runsFor[part] > 0 {
			c.runsFor[part]--
			running = running.With(format.Part(part))
		}
	}
	return running
}
