// Package share decides which submissions a validator takes, from their first bytes alone.
//
// Each application has an assured rate: its share of half of what the node can carry, and whatever the others leave
// of theirs. Within that it is never refused, so no stall or slow link is taken for overload. Beyond it, an
// application is admitted while the lanes' queue has room. That is long, since heights must be able to grow for a slow network to keep its rate.
// It is shorter while far more is offered than any queue would help with, and short for an application that is flooded. Once it is refused, its lighter payers still get in.
//
// Rates are of all lanes together, since clients are uneven. But whatever the other lanes carry,
// a validator keeps an equal part of each assured rate and of each queue.
//
// It does no I/O, takes no lock and reads no clock. Amounts are in the lanes' weight. See journal/decisions/shares.md.
package share

import (
	"cmp"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

const (
	// memory is the time in which usage fades to 1/e. So a steady rate shows as that long's worth.
	memory = 250 * time.Millisecond
	// forgotten is the usage that counts as none. One transaction fades to it in three seconds.
	forgotten = 1e-3
	// assuredPart is the part of its speed at which a node still keeps heights short.
	assuredPart = 0.5
	// The queues are so long at the node's speed, and longer by as much as a block interval exceeds the usual one.
	// The long one falls to overloadQueue as what is offered rises from that speed to twice as much.
	longQueue, overloadQueue, shortQueue = 1600 * time.Millisecond, 500 * time.Millisecond, 150 * time.Millisecond
	usualInterval                        = 125 * time.Millisecond
	// The heights in flight alone hold more than the short queue once a node is at 60% of its speed. So while all that is offered is
	// within busyPart of that, even a dominant application may wait busyWait to be ordered. That falls to nothing at the speed.
	busyPart, busyWait = 0.7, 500 * time.Millisecond
	// floodOffer is how many times as much as all the others a flooded application is offered.
	// Clients' retries add less than that, so the largest application does not become a flood by having been refused.
	floodOffer = 2
	// uncheckedPart is the part of a queue that may wait for its signature check. Forgeries fill no other.
	uncheckedPart = 1.0 / 8
	// reservePart is what light payers may add to an application that is being refused.
	reservePart = 1.0 / 4
	// refusedPart is how much the door must have refused, beside what it has admitted, to count as refusing.
	refusedPart = 1.0 / 64
	// forgedPart is the part of its speed at which a node checks one source's forgeries for one application.
	// It is generous, since a source may be a gateway that checks nothing.
	forgedPart = 1.0 / 16
	// payerSlots is the size of the tables of payers and of sources. Those that meet in a slot count as one.
	payerSlots = 1 << 14
	// elsewhere stands for the application of node legs, and of whatever names none that exists.
	elsewhere = format.MaxApps
)

// A Door is one validator's account of who has lately sent what.
type Door struct {
	speed   float64 // the weight a second that this node can carry
	charter *genesis.Charter
	parts   map[string]int
	apps    [elsewhere + 1]usage
	faded   time.Time

	unchecked int // has entered and not left
	seed      maphash.Seed
	payers    [payerSlots]payer
	forged    [payerSlots]tally // by source and application
}

// usage is what an application has lately been sent.
type usage struct {
	share   float64
	here    float64 // through this door
	reserve float64 // the part of that which only light payers could have had
	refused float64 // at this door
	others  float64 // in other lanes
	touched float64 // in all lanes, whichever application it counts against
}

func (u *usage) all() float64 { return u.here + max(u.others, 0) }

// offered takes the other doors to refuse the same part as this one.
func (u *usage) offered() float64 {
	if u.here < forgotten {
		return u.all() + u.refused
	}
	return u.all() * (1 + u.refused/u.here)
}

type payer struct {
	unchecked int32
	proven    tally
}

// A tally is a weight that fades.
type tally struct {
	weight float64
	at     int64 // in Unix nanoseconds
}

func (t *tally) by(now time.Time) float64 {
	if t.weight == 0 {
		return 0
	}
	return t.weight * fading(time.Duration(now.UnixNano()-t.at).Abs())
}

func (t *tally) add(weight float64, now time.Time) { *t = tally{t.by(now) + weight, now.UnixNano()} }

func fading(d time.Duration) float64 { return math.Exp(-d.Seconds() / memory.Seconds()) }

// NewDoor returns the door of a node that can carry so much weight a second.
func NewDoor(speed int, charter *genesis.Charter) *Door {
	d := &Door{speed: float64(speed), seed: maphash.MakeSeed()}
	d.Follow(charter)
	return d
}

// SetSpeed changes the weight a second that the node can carry.
func (d *Door) SetSpeed(speed int) { d.speed = float64(speed) }

// Follow takes the applications and their shares from a charter.
func (d *Door) Follow(charter *genesis.Charter) {
	if charter == d.charter {
		return
	}
	d.charter, d.parts = charter, map[string]int{}
	for part, tenant := range charter.Applications {
		d.parts[tenant.Name], d.apps[part].share = part, float64(max(tenant.ByteShare, 1))
	}
	d.apps[elsewhere].share = 1
}

func (d *Door) fade(now time.Time) {
	if !now.After(d.faded) {
		return
	}
	left := fading(now.Sub(d.faded))
	d.faded = now
	for i := range d.apps {
		u := &d.apps[i]
		if u.here, u.reserve, u.others = u.here*left, u.reserve*left, u.others*left; u.here+math.Abs(u.others) < forgotten {
			u.here, u.reserve, u.others = 0, 0, 0
		}
		if u.refused *= left; u.refused < forgotten {
			u.refused = 0
		}
		if u.touched *= left; math.Abs(u.touched) < forgotten {
			u.touched = 0
		}
	}
}

// busiest returns the application that a transaction counts against. Were a bundle to count against all of its
// own, a flood on one application would use up the shares of those that its bundles pass through.
// It goes by all that touches each. By what counts against each, the one that was busiest first would stay so.
func (d *Door) busiest(apps uint64) int {
	busiest, most := elsewhere, -1.0
	for ; apps != 0; apps &= apps - 1 {
		part := bits.TrailingZeros64(apps)
		if used := max(d.apps[part].touched, 0) / d.apps[part].share; used > most {
			busiest, most = part, used
		}
	}
	return busiest
}

// among returns a bit for each application of a transaction.
func (d *Door) among(legs []format.Leg) (apps uint64) {
	for _, leg := range legs {
		if part, known := d.parts[leg.App]; known {
			apps |= 1 << part
		}
	}
	return apps
}

const _ uint64 = 1 << (format.MaxApps - 1)

func (d *Door) touch(apps uint64, weight float64) {
	for ; apps != 0; apps &= apps - 1 {
		d.apps[bits.TrailingZeros64(apps)].touched += weight
	}
}

func (d *Door) slot(app int, sender format.Address) uint16 {
	return uint16((maphash.Comparable(d.seed, sender) + uint64(app)) % payerSlots)
}

// Carried notes a transaction in another lane. One that has come through this door
// and is handed to another lane is noted beforehand with its weight negated.
func (d *Door) Carried(legs []format.Leg, weight int, now time.Time) {
	d.fade(now)
	apps := d.among(legs)
	d.apps[d.busiest(apps)].others += float64(weight)
	d.touch(apps, float64(weight))
}

// Proven notes a new transaction whose signature is right. Only those count against
// a payer or an application for longer than their check, or anyone could make another seem heavy for nothing.
func (d *Door) Proven(sender format.Address, legs []format.Leg, weight int, now time.Time) {
	d.fade(now)
	apps := d.among(legs)
	app, w := d.busiest(apps), float64(weight)
	d.apps[app].here += w
	d.touch(apps, w)
	d.payers[d.slot(app, sender)].proven.add(w, now)
}

// isRefused reports whether the door has lately turned away more than a stray few.
func (u *usage) isRefused() bool { return u.refused > refusedPart*u.here }

// IsRefusingAny reports whether any application is being refused.
func (d *Door) IsRefusingAny(now time.Time) bool {
	d.fade(now)
	return slices.ContainsFunc(d.apps[:], func(u usage) bool { return u.isRefused() })
}

func outweighs(own, others float64) bool { return own > others && others >= forgotten }

// Lanes is what waits to be ordered.
type Lanes struct {
	Count       int
	Own, Others int
}

// A Group is submissions that arrive together.
type Group struct {
	*Door
	source uint64 // its hash
	began  time.Time
	lanes  Lanes
	level  float64 // the usage that is assured for each unit of share
	used   float64 // by all applications, each divided by its share
	load   float64 // how many times the node's speed is offered, without what is refused of a flood
	busy   float64 // the weight that may be unordered on a day that is merely busy

	entered []entry
}

type entry struct {
	apps      uint64
	app, slot uint16
	weight    int32
}

// Begin starts a group from one source, such as a host. No other method of the door may be called until its last [Group.Enter].
func (d *Door) Begin(source string, lanes Lanes, now time.Time) *Group {
	d.fade(now)
	g := &Group{Door: d, source: maphash.String(d.seed, source), began: d.faded, lanes: lanes}
	active, shares := make([]*usage, 0, len(d.apps)), 0.0
	for i := range d.apps {
		if u := &d.apps[i]; u.all() > 0 {
			if active, shares = append(active, u), shares+u.share; i != elsewhere {
				g.used += u.all() / u.share
			}
		}
	}
	var carried, wanted float64 // weight a second
	for i := range d.apps {
		offered := d.apps[i].offered()
		carried, wanted = carried+d.apps[i].all()/memory.Seconds(), wanted+offered/memory.Seconds()
		if offered > 0 && g.isDominant(i) {
			offered = d.apps[i].all() // A flood must not shorten the others' queue.
		}
		g.load += offered / (d.speed * memory.Seconds())
	}
	g.busy = carried * busyWait.Seconds() * min((1-wanted/d.speed)/(1-busyPart), 1)
	// It fills like water: those that use less than their share leave the rest to the others.
	slices.SortFunc(active, func(a, b *usage) int { return cmp.Compare(a.all()/a.share, b.all()/b.share) })
	left := assuredPart * d.speed * memory.Seconds()
	g.level = left
	for _, u := range active {
		if g.level = left / shares; u.all() >= g.level*u.share {
			break
		}
		left, shares = left-u.all(), shares-u.share
	}
	return g
}

// Enter reports whether there is room for a transaction, and if so counts it. If not, it names the application that has none.
func (g *Group) Enter(sender format.Address, legs []format.Leg, weight int) (full string, ok bool) {
	apps := g.among(legs)
	app, w := g.busiest(apps), float64(weight)
	if g.forgedFor(app).by(g.began) > forgedPart*g.speed*memory.Seconds() {
		return g.charter.Tenant(format.Part(app)).Name, false
	}
	u, slot := &g.apps[app], g.slot(app, sender)
	p := &g.payers[slot]
	if !g.hasRoom(u, g.isDominant(app), w) {
		// A payer may have half as much as is left of the reserve. So heavy ones get equal parts, and never the last of it.
		if left := reservePart*u.here - u.reserve; float64(p.unchecked)+p.proven.by(g.began)+w > left/2 {
			u.refused += w
			// It stands for one at every door. Or refusals would make another application the busiest, and split the flood.
			g.touch(apps, w*float64(g.lanes.Count))
			return g.charter.Tenant(format.Part(app)).Name, false
		}
		u.reserve += w
	}
	if u.here += w; app != elsewhere {
		g.used += w / u.share
	}
	g.touch(apps, w)
	p.unchecked += int32(weight)
	g.unchecked += weight
	g.entered = append(g.entered, entry{apps, uint16(app), slot, int32(weight)})
	return "", true
}

// IsOverloaded reports whether a transaction's application, which it names, is being refused although it has the long queue.
func (g *Group) IsOverloaded(legs []format.Leg) (name string, overloaded bool) {
	app := g.busiest(g.among(legs))
	return g.charter.Tenant(format.Part(app)).Name, g.apps[app].isRefused() && !g.isDominant(app)
}

func (g *Group) forgedFor(app int) *tally { return &g.forged[(g.source+uint64(app))%payerSlots] }

func (g *Group) hasRoom(u *usage, dominant bool, weight float64) bool {
	queue, unchecked := g.queue(dominant), float64(g.unchecked)
	if g.fits(g.level*u.share, u.here+weight, max(u.others, 0)) {
		// Forgeries make a check several times as dear, so even an assured flood could hold up its stream.
		return !dominant || unchecked < 2*uncheckedPart*queue
	}
	return unchecked < uncheckedPart*queue && g.fits(queue, float64(g.lanes.Own)+unchecked+weight, float64(g.lanes.Others))
}

// isDominant reports whether an application has more than all others together, is offered far more, and there are others.
// A stall, a backlog or a busy day leaves the proportions as they were.
func (g *Group) isDominant(app int) bool {
	own, others := g.apps[app].all()/g.apps[app].share, g.used
	if app != elsewhere {
		others -= own
	}
	return outweighs(own, others) && g.apps[app].offered()/g.apps[app].share > floodOffer*others
}

// queue returns the weight that may be unordered in all lanes.
func (g *Group) queue(dominant bool) float64 {
	extra := max(g.charter.BlockInterval.Duration-usualInterval, 0)
	if dominant {
		return g.speed*extra.Seconds() + max(g.speed*shortQueue.Seconds(), g.busy)
	}
	return g.speed * ((longQueue + extra).Seconds() - min(max(g.load-1, 0), 1)*(longQueue-overloadQueue).Seconds())
}

// fits reports whether this validator may have so much of what all may have: an equal part, or what the others leave.
func (g *Group) fits(limit, own, others float64) bool {
	return own <= max(limit/float64(g.lanes.Count), limit-others)
}

// Leave notes that all which has entered is checked, and so is [Door.Proven] or gone.
// It is given the places of the forgeries among those.
func (g *Group) Leave(forged ...int) {
	for _, place := range forged {
		e := g.entered[place]
		g.forgedFor(int(e.app)).add(float64(e.weight), g.faded)
	}
	left := fading(g.faded.Sub(g.began))
	for _, e := range g.entered {
		u, w := &g.apps[e.app], left*float64(e.weight)
		u.here = max(u.here-w, 0)
		g.touch(e.apps, -w)
		g.payers[e.slot].unchecked -= e.weight
		g.unchecked -= int(e.weight)
	}
	g.entered = nil
}
