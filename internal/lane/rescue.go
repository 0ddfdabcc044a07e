package lane

import (
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A lane is first in, first out, and a cut takes only so much of one. So if its owner ignores the shares and floods it for one
// application, others' transactions there would wait behind the flood. Every validator holds them, though, and
// ordering one twice is harmless. So those whose own lanes flow copy them over. See journal/bugs/lanes/flooded-lane.md.
// This file is pure.
const (
	// A batch is taken to be in a queue once a cut has had one that came overdueAfter later. That allows for a trip and a lane's period.
	overdueAfter = spread * 3 / 4
	// In a flooded lane, all that is no part of the flood has at most a floodedPart of the weight. That bounds the copies.
	floodedPart = 4
	// A payer is heavy if it has a heavyPart of a lane's weight, in so many samples that this is no chance.
	heavyPart, heavySamples = 128, 3
	// A batch is sampled once for each sampleWeight, and at least leastSamples times.
	sampleWeight, leastSamples = 32 * txWeight, 4
)

// backsUp reports whether cuts have passed a lane's oldest batch by.
func (p *pool) backsUp(lane int) bool {
	batches := p.lanes[lane].unordered
	return len(batches) > 0 && p.lastOrdered.Sub(batches[0].arrived) >= overdueAfter
}

// rescue returns the transactions that wait behind a flood in other lanes, and that this validator should copy to its own.
// It returns none twice, and little more than a given weight.
func (p *pool) rescue(self int, roster genesis.Roster, room int) (txs []*format.Tx) {
	if p.backsUp(self) || p.isBehind() {
		return nil
	}
	for i := range p.lanes {
		isOurs := func(h *held) bool { return !h.rescued && h.status == valid && rescuerOf(h, roster) == self }
		if i == self || !p.backsUp(i) || p.lanes[i].restricted || !slices.ContainsFunc(p.lanes[i].unordered, isOurs) {
			continue
		}
		flood, flooded := p.lanes[i].flood()
		for _, h := range p.lanes[i].unordered {
			if !flooded || room <= 0 || !isOurs(h) {
				continue
			}
			h.rescued = true
			for _, tx := range h.Txs {
				if flood.spares(tx) && tx.ID.Expiry() > p.height {
					txs, room = append(txs, tx), room-weigh(tx)
				}
			}
		}
	}
	return txs
}

// A flood is what calls one application. If heavy payers make it by themselves, it is only theirs.
type flood struct {
	application string
	payers      map[format.Address]bool // nil stands for all
}

// flood returns the one that nearly all of a lane's weight belongs to, if there is one.
func (lane *laneState) flood() (f flood, flooded bool) {
	var samples []sample
	for _, h := range lane.unordered {
		samples = append(samples, h.sample()...)
	}
	calls, total := map[string]int{}, 0
	for _, s := range samples {
		for k, leg := range s.Legs {
			if !anyCalls(s.Legs[:k], leg.App) {
				if calls[leg.App] += s.weight; calls[leg.App] > calls[f.application] {
					f.application = leg.App
				}
			}
		}
		total += s.weight
	}
	isNearlyAll := func(weight int) bool { return (total-weight)*floodedPart <= total }
	if !isNearlyAll(calls[f.application]) {
		return f, false
	}
	samples = slices.DeleteFunc(samples, func(s sample) bool { return !anyCalls(s.Legs, f.application) })
	if payers, weight := heavyPayers(samples, total); isNearlyAll(weight) {
		f.payers = payers
	}
	return f, true
}

// heavyPayers returns those of some samples from a lane with a total weight, and what they have of that.
func heavyPayers(samples []sample, total int) (heavy map[format.Address]bool, weight int) {
	type use struct{ weight, samples int }
	uses, heavy := map[format.Address]use{}, map[format.Address]bool{}
	for _, s := range samples {
		u := uses[s.Sender()]
		uses[s.Sender()] = use{u.weight + s.weight, u.samples + 1}
	}
	for payer, u := range uses {
		if u.samples >= heavySamples && u.weight*heavyPart >= total {
			heavy[payer], weight = true, weight+u.weight
		}
	}
	return heavy, weight
}

// A sample is a transaction that stands for some weight of its batch.
type sample struct {
	*format.Tx
	weight int
}

// sample takes transactions at even steps of weight, and so misses no large one among many small.
func (h *held) sample() []sample {
	if h.samples == nil {
		step, passed := min(sampleWeight, h.weight/leastSamples), 0
		for i, tx := range h.Txs {
			if passed += weigh(tx); passed >= step || i == len(h.Txs)-1 {
				h.samples, passed = append(h.samples, sample{tx, passed}), 0
			}
		}
	}
	return h.samples
}

func anyCalls(legs []format.Leg, application string) bool {
	return slices.ContainsFunc(legs, func(leg format.Leg) bool { return leg.App == application })
}

// spares reports whether a transaction is a bystander. One with a reference is not, since too many that overtake their account's earlier ones would make those stale.
func (f flood) spares(tx *format.Tx) bool {
	isPart := anyCalls(tx.Legs, f.application) && (f.payers == nil || f.payers[tx.Sender()])
	return !isPart && (tx.IsPlain() || tx.Sections().Reference == 0)
}

// rescuerOf returns the one validator that copies from a batch. They take turns, so that an absent one leaves only its part to the clients' hedges.
func rescuerOf(h *held, roster genesis.Roster) int {
	others := len(roster) - 1
	for i := range others {
		if slot := (h.Lane + 1 + (int(h.Seq%uint64(others))+i)%others) % len(roster); roster.Power(slot) > 0 {
			return slot
		}
	}
	return -1
}
