package schedule

import (
	"cmp"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order"
)

const (
	// heavyBundles is how many of a payer's bundles must wait for it to be a flow of its
	// own. A flow with no more than that waiting is never narrowed.
	heavyBundles = 64
	// A gate starts to narrow when narrowAt heights' worth of its flow wait, unless that is a hiccup.
	// It then aims to leave aimAt heights' worth, and to get there in drainHeights.
	narrowAt     = 1
	aimAt        = 0.25
	drainHeights = 4
	// leastBundles a height are always admitted of a flow, unless that is under leastShare of it.
	leastBundles = 4
	leastShare   = 1.0 / 1024
	// reopening is how fast a gate widens while heights have time to spare. What it admits shows only
	// two or three heights later, so a faster one overshoots.
	reopening = 1.3
	// longestRetry bounds the wait that a refusal advises.
	longestRetry = 5 * time.Second
)

// A flow is the bundles for one set of applications: those of one heavy payer, or with
// the zero address those of all the others.
type flow struct {
	apps  bundle.Set
	payer format.Address
}

// A Door admits each flow no faster than the chain settles it.
//
// It goes by decided megablocks, so all nodes and followers come to the same shares. It admits
// a share of what arrives, and holds no tokens. So it does not matter how unevenly clients
// pick their nodes, and a forged bundle uses up nothing.
//
// [Door.Advance] must not run beside any other method.
type Door struct {
	interval time.Duration
	gates    map[flow]*gate
	byPayer  map[flow]int       // waiting bundles; no entry is zero
	bySet    map[bundle.Set]int // likewise
	crowd    crowd
	backlog  backlog
}

// A gate is the door's view of one flow. Its rates are in bundles a height.
type gate struct {
	// shares is the share that is admitted now, and those of the two heights before. The cut
	// that is decided next was admitted under them.
	shares   [3]float64
	offered  float64
	capacity float64

	// At the last height.
	added, run, waiting int
	lackedTime          bool
	longFor             int // heights in a row after which too many waited
}

// NewDoor returns a door that is wide open, beside the bundles that wait.
func NewDoor(interval time.Duration, waiting *order.Waiting) *Door {
	d := &Door{interval: interval, gates: map[flow]*gate{}, byPayer: map[flow]int{}, bySet: map[bundle.Set]int{}}
	d.crowd.waiting = map[kind]int{}
	for b := range waiting.All() {
		d.count(b, 1)
	}
	return d
}

// Admit reports whether a bundle may come in, given a lot drawn evenly from [0, 1). If it
// may not, it returns about how long the bundles that are ahead will take.
func (d *Door) Admit(b *bundle.Bundle, lot float64) (retryAfter time.Duration, ok bool) {
	var heights float64
	switch g := cmp.Or(d.gates[flow{b.Apps, b.Payer()}], d.gates[flow{apps: b.Apps}]); {
	case g != nil && lot >= g.shares[0]:
		heights = max(float64(g.waiting)/max(g.capacity, 1), 1)
	case lot >= d.crowd.share(b):
		heights = crowdHeights
	default:
		return 0, true
	}
	return min(time.Duration(heights*float64(max(d.interval, 2*pace(d.interval)))), max(longestRetry, d.interval)), false
}

// Advance takes the next decided megablock, and whether its manifest says that it is full.
func (d *Door) Advance(s *order.Settlement, full bool) {
	for _, b := range s.Added {
		d.count(b, 1)
	}
	for _, b := range s.Run {
		d.count(b, -1)
	}
	for _, b := range s.Dropped {
		d.count(b, -1)
	}
	d.measure(s)
	d.crowd.advance(s, full)
	var added, run, waiting int
	for f, g := range d.gates {
		if f.apps.Within(s.CaughtUp) {
			added, run, waiting = added+g.added, run+g.run, waiting+g.waiting
		}
	}
	d.backlog.advance(added, run, waiting)
	for f, g := range d.gates {
		g.adjust(full && f.apps.Within(s.CaughtUp), d.backlog.standing)
		if g.shares[0] == 1 && g.waiting == 0 && (g.added == 0 || f.payer != format.Address{}) {
			delete(d.gates, f)
		}
	}
}

func (d *Door) count(b *bundle.Bundle, n int) {
	addTo(d.byPayer, flow{b.Apps, b.Payer()}, n)
	addTo(d.bySet, b.Apps, n)
	d.crowd.count(b, n)
}

func addTo[K comparable](counts map[K]int, key K, n int) {
	if counts[key] += n; counts[key] == 0 {
		delete(counts, key)
	}
}

// measure tells each gate what a height added to its flow, ran of it, and left.
func (d *Door) measure(s *order.Settlement) {
	for _, g := range d.gates {
		g.added, g.run = 0, 0
	}
	for _, b := range s.Added {
		d.gate(b).added++
	}
	for _, b := range s.Run {
		d.gate(b).run++
	}
	ofHeavy := map[bundle.Set]int{}
	for f, g := range d.gates {
		if f.payer != (format.Address{}) {
			g.waiting = d.byPayer[f]
			ofHeavy[f.apps] += g.waiting
		}
	}
	for f, g := range d.gates {
		if f.payer == (format.Address{}) {
			g.waiting = d.bySet[f.apps] - ofHeavy[f.apps]
		}
	}
}

// gate returns the gate of a bundle's flow, and makes one if need be.
func (d *Door) gate(b *bundle.Bundle) *gate {
	f := flow{b.Apps, b.Payer()}
	if d.gates[f] == nil && d.byPayer[f] < heavyBundles {
		f = flow{apps: b.Apps}
	}
	g := d.gates[f]
	if g == nil {
		g = &gate{shares: [...]float64{1, 1, 1}}
		d.gates[f] = g
	}
	return g
}

// adjust sets the share for the next height. Only a height that had no time for the flow
// narrows it. One whose application is behind, or whose passes were wasted, does not.
// An open gate waits for two such heights in a row, since each is only one proposer's word.
// Unless the whole [backlog] is standing, it also gives its own the time that a hiccup takes.
func (g *gate) adjust(lackedTime, standing bool) {
	share, waiting := g.shares[0], float64(g.waiting)
	admitted := (g.shares[0] + g.shares[1] + g.shares[2]) / 3
	// While the gate is open its rates rise at once and fall slowly, so that neither a burst nor
	// one thin height narrows it. After that they are means, or it would admit too much for ever.
	smooth := func(rate, sample float64) float64 {
		mean := (3*rate + sample) / 4
		if share == 1 {
			return max(mean, sample)
		}
		return mean
	}
	g.offered = smooth(g.offered, float64(g.added)/admitted)
	g.capacity = smooth(g.capacity, float64(g.run))

	wanted := max(g.capacity+(aimAt*g.capacity-waiting)/drainHeights, leastBundles)
	fitting := min(max(wanted/max(g.offered, 1), leastShare), 1)
	if g.longFor++; waiting <= max(narrowAt*g.capacity, heavyBundles) {
		g.longFor = 0
	}
	switch {
	case !lackedTime && g.waiting == 0 && g.shares[1] == 1:
		share = 1 // It has only just narrowed, and that was a false alarm.
	case !lackedTime:
		share = min(max(share*reopening, fitting), 1)
	case share < 1 || g.lackedTime && (standing && g.longFor > 0 || g.longFor > hiccupHeights):
		share = fitting
	}
	g.lackedTime = lackedTime
	g.shares = [...]float64{share, g.shares[0], g.shares[1]}
}
