// Package ration keeps a flood on one application out of the lanes, so that heights keep their
// pace for the users of the others. docs/scheduling.md has the rules.
//
// It is pure, and no result depends on it. It guarantees that:
//  1. nothing is refused while the lanes keep under the budget;
//  2. no single is refused on account of bundles;
//  3. whatever other validators send, a door admits its equal part of every allowance;
//  4. a transaction uses up nothing before its signature has been checked.
package ration

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

const (
	// tick is how often allowances are paid out.
	tick = 25 * time.Millisecond
	// memory is about how far back a rate looks.
	memory = 500 * time.Millisecond

	// An application is in proportion if it has no more than all smaller ones together, and has grown no
	// more than habitSlack times as much as those that are not flooded. Growth is against about habitMemory.
	habitSlack  = 1.5
	habitMemory = time.Minute

	// These are spans of the budget. All doors are wide open until a class is burst over its allowance.
	// Over the ramp that follows, each narrows from the whole allowance to its equal part. Other lanes
	// are seen a tenth of a second late, so a steeper ramp would swing.
	burst = 125 * time.Millisecond
	ramp  = 200 * time.Millisecond
	// mostExcess is enough for every one of a hundred doors to admit a large transaction at the same moment.
	mostExcess = 1500 * time.Millisecond
	// depth is what all narrowed doors together may run ahead by.
	depth = 60 * time.Millisecond
	// leastDepth is the least of it, in ordinary transactions, that one door has.
	leastDepth = 64

	// laneBurst is for how long another lane can save up the rate at which it counts.
	laneBurst = 250 * time.Millisecond
)

// A class is what has an allowance: the singles of the application with that index, or after those all bundles.
type class int

// A Verdict is [Admitted], or one more than the index of what has no room: an application, or after those all bundles.
type Verdict int

// Admitted is the verdict on a transaction for which there is room.
const Admitted Verdict = 0

func (c class) refusal() Verdict { return Verdict(c + 1) }

// Config is what a [Door] works with. Rates are in [Weigh]'s units a second.
type Config struct {
	Genesis *genesis.Genesis
	// Budget is the singles that the lanes can carry while heights keep their pace.
	Budget int
	// LaneRate is the most that counts of another validator's lane.
	LaneRate int
	// Seed keeps senders from choosing whose usage theirs is counted with.
	Seed maphash.Seed
}

// A Door is one validator's view of what each class has used, and of what it may still admit.
type Door struct {
	config Config
	gates  []gate    // by class
	lanes  []float64 // by validator, what may yet count of its lane
	usage  usage
	paidAt time.Time
}

// A gate is the door of one class.
type gate struct {
	arrived float64 // in all lanes, since the last tick
	rate    float64 // of that
	habit   float64 // what has arrived while no application was flooded, fading
	excess  float64 // what the lanes have carried beyond the allowance

	// ahead is what this door has admitted beyond its part, and lightAhead the same of light payers alone.
	ahead, lightAhead float64
}

// New returns a door that is wide open.
func New(c Config, now time.Time) *Door {
	classes := len(c.Genesis.Applications) + 1
	return &Door{
		config: c, gates: make([]gate, classes), lanes: make([]float64, len(c.Genesis.Validators)),
		usage: newUsage(classes, c.Seed, now), paidAt: now.Add(-laneBurst),
	}
}

// bundles is the class of all bundles. It bounds their bytes, since their time has a door of its own.
func (d *Door) bundles() class { return class(len(d.gates) - 1) }

func (d *Door) classOf(tx *format.Tx) class {
	if part, ok := d.config.Genesis.Part(tx.Legs[0].App); ok && !tx.IsBundle() {
		return class(part)
	}
	return d.bundles() // So a faulty lane's singles for no application count against nobody's.
}

// Foresee returns what [Door.Admit] would say of each transaction in turn. It remembers nothing
// of them, and so may be asked before their signatures are checked.
func (d *Door) Foresee(txs []*format.Tx, now time.Time) []Verdict {
	d.pay(now)
	verdicts, gates := make([]Verdict, len(txs)), slices.Clone(d.gates)
	for i, tx := range txs {
		verdicts[i] = d.pass(gates, tx)
	}
	return verdicts
}

// Admit counts a genuine transaction if there is room for it.
func (d *Door) Admit(tx *format.Tx) Verdict {
	verdict := d.pass(d.gates, tx)
	if verdict == Admitted {
		d.usage.add(d.classOf(tx), tx)
	}
	return verdict
}

// IsWideOpen reports whether nothing is being rationed.
func (d *Door) IsWideOpen() bool {
	return !slices.ContainsFunc(d.gates, func(g gate) bool { return g.excess > d.span(burst) })
}

// Wave is [Door.Admit] for a transaction that came while the door was wide open. It always has room.
func (d *Door) Wave(tx *format.Tx) Verdict {
	d.usage.add(d.classOf(tx), tx)
	return Admitted
}

func (d *Door) pass(gates []gate, tx *format.Tx) Verdict {
	c := d.classOf(tx)
	if flooded := d.floodedBy(tx); flooded != Admitted || !d.isOver(c) {
		return flooded
	}
	g, weight := &gates[c], float64(Weigh(tx))
	if d.goesFirst(c, tx) && g.lightAhead < d.depth() {
		g.lightAhead += weight
	} else if g.ahead >= d.depth() {
		return c.refusal()
	}
	g.ahead += weight
	return Admitted
}

// goesFirst reports whether a transaction has a light payer, and is small enough to leave the door open for the next such.
func (d *Door) goesFirst(c class, tx *format.Tx) bool {
	return float64(Weigh(tx)) <= d.depth()/4 && d.usage.isLight(c, tx)
}

// floodedBy refuses a bundle whose payer is flooding one of its applications with singles.
func (d *Door) floodedBy(tx *format.Tx) Verdict {
	if tx.IsBundle() {
		for _, leg := range tx.Legs {
			if part, ok := d.config.Genesis.Part(leg.App); ok && d.isFlooded(d.gates[part]) && d.usage.isHeavy(class(part), tx) {
				return class(part).refusal()
			}
		}
	}
	return Admitted
}

// Sent counts a batch of this validator's lane.
func (d *Door) Sent(txs []*format.Tx, now time.Time) {
	d.pay(now)
	d.carry(txs, math.Inf(1))
}

// Received counts a batch of another lane, as far as that lane's rate goes. It need not have been verified.
func (d *Door) Received(lane int, txs []*format.Tx, now time.Time) {
	d.pay(now)
	d.lanes[lane] = d.carry(txs, d.lanes[lane])
}

// carry counts transactions until a weight is spent, and returns what is left of it.
func (d *Door) carry(txs []*format.Tx, left float64) float64 {
	for ; len(txs) > 0 && left > 0; txs = txs[1:] {
		g, weight := &d.gates[d.classOf(txs[0])], float64(Weigh(txs[0]))
		g.arrived += weight
		g.excess += weight
		left -= weight
	}
	return left
}

// Ordered counts against their payers the transactions of another lane, whose signatures are now known to be right.
func (d *Door) Ordered(txs []*format.Tx, now time.Time) {
	d.pay(now)
	for _, tx := range txs {
		d.usage.add(d.classOf(tx), tx)
	}
}

func (d *Door) span(t time.Duration) float64 { return float64(d.config.Budget) * t.Seconds() }

func (d *Door) isOver(c class) bool { return d.gates[c].excess > d.span(burst) }

// isFlooded reports whether a gate was still over after the last tick, as that of a burst in proportion is not.
func (d *Door) isFlooded(g gate) bool { return g.excess-g.arrived > d.span(burst) }

func (d *Door) depth() float64 {
	return max(d.span(depth)/float64(len(d.lanes)), leastDepth*TxWeight)
}

// pay gives each class its allowance for the time that has passed.
func (d *Door) pay(now time.Time) {
	elapsed := now.Sub(d.paidAt)
	if elapsed < tick {
		return
	}
	d.paidAt = now
	d.usage.fade(now)
	for lane, left := range d.lanes {
		d.lanes[lane] = min(left+float64(d.config.LaneRate)*elapsed.Seconds(), float64(d.config.LaneRate)*laneBurst.Seconds())
	}

	d.paySingles(elapsed)
	d.payGate(&d.gates[d.bundles()], d.span(elapsed))
}

// paySingles gives each application its share of the budget, or what is in proportion if that is more.
// So a mix that grows everywhere at once, like the backlog of a stall, is left to the lanes' credit.
func (d *Door) paySingles(elapsed time.Duration) {
	flooded := slices.ContainsFunc(d.gates[:d.bundles()], d.isFlooded)
	singles := make([]*gate, d.bundles())
	var arrived, habit float64 // of those that are not flooded
	for i := range singles {
		g := &d.gates[i]
		g.rate += (g.arrived/elapsed.Seconds() - g.rate) * min(elapsed.Seconds()/memory.Seconds(), 1)
		if !flooded { // A flood must not become a habit.
			g.habit = g.habit*math.Exp(-elapsed.Seconds()/habitMemory.Seconds()) + g.arrived
		}
		if singles[i] = g; !d.isFlooded(*g) {
			arrived, habit = arrived+g.arrived, habit+g.habit
		}
	}
	slices.SortStableFunc(singles, func(a, b *gate) int { return cmp.Compare(a.rate, b.rate) })
	share := level(singles, float64(d.config.Budget)) * elapsed.Seconds()
	smaller := 0.0
	for _, g := range singles {
		inProportion := min(smaller, habitSlack*arrived*g.habit/max(habit, 1))
		smaller += g.arrived
		d.payGate(g, max(share, inProportion))
	}
}

// level returns the rate that the last gate can have if all fill a budget like water. They come slowest first.
func level(gates []*gate, budget float64) float64 {
	for ; len(gates) > 1 && gates[0].rate < budget/float64(len(gates)); gates = gates[1:] {
		budget -= gates[0].rate
	}
	return budget / float64(len(gates))
}

// payGate ends a tick of one gate.
func (d *Door) payGate(g *gate, allowance float64) {
	g.arrived = 0
	// Both debts are bounded, so that a door opens soon after a flood however large.
	g.excess = min(max(g.excess-allowance, 0), d.span(mostExcess))
	narrowing := min((g.excess-d.span(burst))/d.span(ramp), 1)
	if narrowing <= 0 {
		g.ahead, g.lightAhead = 0, 0
		return
	}
	part, most := allowance/math.Pow(float64(len(d.lanes)), narrowing), d.depth()+2*format.MaxTxBytes
	g.ahead, g.lightAhead = min(max(g.ahead-part, 0), most), min(max(g.lightAhead-part, 0), most)
}
