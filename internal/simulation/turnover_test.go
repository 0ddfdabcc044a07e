package simulation

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

const (
	// Every seed above turnoverSeeds is a world of whole nodes in which the council adds, reweighs and removes
	// validators, replaces their keys and adds an application. Each amendment takes [genesis.Notice] heights, so they are long.
	turnoverSeeds = 1_000_000_000
	// amendments is how many pass in one such world, and recruits how many machines wait there to be added.
	amendments, recruits = 5, 2
)

func hasTurnover(seed uint64) bool { return seed > turnoverSeeds }

// withNewcomer returns a genesis with one more application, for the council to add. The product gets only its founding part.
func withNewcomer(g *genesis.Genesis, singlesOnly bool) *genesis.Genesis {
	book, c := genesis.NewBook(g), g.Charter()
	c.Start, c.Previous = 1, g.Hash()
	c.Applications = append(c.Applications, genesis.NewTenant(genesis.Application{Name: "new", SinglesOnly: singlesOnly}))
	must.Do(book.Add(c))
	return book.Network()
}

// drawAmendment returns a call that leaves three validators with power, and the faulty with under a third of it.
func (w *world) drawAmendment() format.Leg {
	affairs := w.oracle.now().affairs
	if w.owesFormat3() && affairs.motions == 1 {
		return w.setFormat()
	}
	for roster := w.rosterAt(forever); ; {
		slot := w.IntN(len(roster))
		name, newcomer := format.Text(roster[slot].Name), w.genesis.Applications[len(w.genesis.Applications)-1]
		var leg format.Leg
		switch kind := w.IntN(10); {
		case roster[slot].IsVacant():
			continue
		case kind < 2 && len(roster) < len(w.nodes):
			k, name, operator := w.nodes[len(roster)].key, fmt.Sprint("v", len(roster)), format.AddressOf(operatorKey(len(roster)))
			leg = w.proven(nodeLeg("add", format.Text(name), k.address().Value(), format.Text(""), operator.Value(), format.Text("m"), format.Text("")), name, k, operator)
		case kind < 4 || roster[slot].Power == 0:
			leg = nodeLeg("validator", name, format.Text("power"), format.Uint(w.Uint64N(8)))
		case kind < 6:
			leg = nodeLeg("remove", name)
		case kind == 6 && affairs.installed == 0:
			leg = nodeLeg("install", format.Text(newcomer.Name), format.Uint(newestRules(newcomer)),
				format.Text(map[bool]string{false: "bundles", true: "singles_only"}[newcomer.SinglesOnly]), format.Text(""))
		default:
			n := w.nodes[slot]
			n.keys = append(n.keys, keysOf(100*len(n.keys)+slot, true))
			next := n.keys[len(n.keys)-1]
			leg = w.proven(nodeLeg("rotate", name, format.AddressOf(next.PrivateKey).Value(), next.address().Value()), name.Data, next, format.Address{})
		}
		next := amended(roster, must.Get(format.ParseCall(leg.Call)))
		faulty := next.Sum(func(slot int) bool { return w.nodes[slot].adversary != nil || w.nodes[slot].fragile })
		if next.Voters() >= 3 && 3*faulty < next.Total() {
			return leg
		}
	}
}

// amended returns what one of the council's calls makes of a roster.
func amended(roster genesis.Roster, call format.Call) genesis.Roster {
	roster, name := slices.Clone(roster), call.Args[0].Data
	switch slot := slices.IndexFunc(roster, func(v genesis.Validator) bool { return v.Name == name }); call.Method {
	case "add":
		return append(roster, genesis.Validator{Name: name, ConsensusKey: call.Args[1].Address(), NodeKey: call.Args[1].Address()})
	case "validator":
		roster[slot].Power = int64(call.Args[2].Uint)
	case "remove":
		roster[slot] = genesis.Validator{Name: name}
	case "rotate":
		roster[slot].ConsensusKey, roster[slot].NodeKey = call.Args[1].Address(), call.Args[2].Address()
	}
	return roster
}

// turnOver has all operators vote for one amendment after another: also too early, and after they have been removed.
func (c *clients) turnOver() {
	var motions []format.Leg
	for sleep(c.ctx, c.upTo(16*c.genesis.BlockInterval.Duration)) && c.oracle.now().affairs.motions < amendments {
		now := c.oracle.now()
		if len(motions) == int(now.affairs.motions) {
			motions = append(motions, c.drawAmendment())
			c.tell("motion %d is %v", len(motions), must.Get(format.ParseCall(motions[len(motions)-1].Call)))
		}
		for slot := range c.nodes {
			motion := motions[len(motions)-1]
			if c.oneIn(8) {
				motion = nodeLeg("set", format.Text("window"), format.Uint(5))
			}
			if !now.charterPending() || c.oneIn(8) {
				c.submit(pick(c.dice, c.nodes...), c.signAs(operatorKey(slot), nodeLeg("vote", format.Uint(now.affairs.motions+1)), motion))
			}
		}
	}
}

// stormAtAmendments brings a storm for each, mostly at its announcement or its start, and sees it come into force.
func (w *world) stormAtAmendments() {
	kinds := []func(*node){
		w.crash, w.crash, w.blackout, w.failDisk, w.slowDisk, w.wipe, w.wipe, w.restart, w.leave, w.partition, w.isolate, w.degradeLinks, w.meddle, w.meddle,
		w.stallApplication, w.stallEverywhere, w.crashApplication, w.troubleApplication,
	}
	for number := uint64(1); number <= amendments && w.ctx.Err() == nil; number++ {
		reached := func(before format.Height) func() bool {
			return func() bool {
				a := w.oracle.now().affairs
				return a.motions > number || a.motions == number && w.auditor.decided+before >= slices.Max(a.starts)
			}
		}
		if !w.oneIn(4) {
			w.demandHeights(reached(format.Height(pick(w.dice, w.IntN(5), w.IntN(12), w.IntN(genesis.Notice)))))
		}
		w.calm = false
		w.network.endLag()
		w.relapse()
		drawn := some(w.dice, kinds...)
		for range 1 + w.IntN(5) {
			pick(w.dice, drawn...)(pick(w.dice, w.validators()...))
			sleep(w.ctx, w.upTo(2*time.Second))
		}
		if w.heal(); w.oneIn(2) {
			w.reviveApplications()
		}
		w.demandHeights(reached(0))
		w.reviveApplications()
		w.count("amendments amid turnover")
	}
}

// demandHeights sees that the chain goes on until a condition holds.
func (w *world) demandHeights(until func() bool) {
	for w.ctx.Err() == nil && !until() {
		w.demandHeight()
	}
}

// isMember reports whether a node is a follower, or a validator that has been added and not removed.
func (n *node) isMember() bool {
	roster := n.rosterAt(forever)
	return !n.turnover || int(n.peer) < len(roster) && !roster[n.peer].IsVacant()
}

// keyIn returns the key that a roster gives a validator, or else its last.
func (n *node) keyIn(roster genesis.Roster) key {
	for _, k := range n.keys {
		if roster.SlotOf(k.address()) == int(n.peer) {
			return k
		}
	}
	return n.keys[len(n.keys)-1]
}

// admits reports whether a node's mesh would take another's key: from its announcement until it is replaced, or for a notice after a removal.
func (l *life) admits(other *life) bool {
	if !l.turnover || l == other {
		return true
	}
	book, slot := l.links.Book(), other.peer
	era := book.Era(book.Reached() + 1)
	leaving := era.Roster[slot].IsVacant() && l.executor.Height() < era.Start+genesis.Notice
	return era.Roster[slot].NodeKey == other.presented || book.Coming()[slot].NodeKey == other.presented ||
		leaving && book.Era(max(era.Start, 1) - 1).Roster[slot].NodeKey == other.presented
}

// followKeys does as a node does: it takes up its next keys during the notice, or else starts again with them.
func (l *life) followKeys() {
	book, pinned := l.links.Book(), l.oneIn(4) || l.hasOldMachines() && l.oneIn(2)
	early := pinned && l.hasOldMachines() && l.oneIn(2) // Its old machine misses the last height of its keys.
	for sleep(l.ctx, genesis.MinBlockInterval) {
		era, decided := book.Era(forever), l.engine.Newest()
		_, current := l.engine.Current()
		switch next := l.keyIn(era.Roster); {
		case era.Roster[l.peer].IsVacant():
		case early && next.address() != l.presented && decided+2 == era.Start && l.isSpared():
			l.leaveOldMachine()
			l.key = next
			l.kill()
			l.later(l.start)
		case book.IsRetired(l.key.address()):
			if pinned {
				l.leaveOldMachine()
			}
			if l.key = l.keyIn(book.Now()); l.key.address() == l.presented {
				l.count("keys replaced in place")
			} else {
				l.count("keys replaced by a restart")
				l.restart(l.node)
			}
		case next.address() != l.presented && current && !pinned && decided+genesis.Notice/2 >= era.Start && decided+1 < era.Start:
			must.Do(l.engine.Succeed(next, next.node))
			l.presented = next.address()
		}
	}
}
