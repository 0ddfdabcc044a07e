package lane

import (
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A lane is first in, first out, and a cut takes only so much of one. So if its owner ignores the shares and floods it for one
// application, the other applications' transactions there would wait behind the flood. Every validator holds them, though, and
// ordering one twice is harmless. So those whose own lanes flow copy them over. See journal/bugs/lanes/flooded-lane.md.
// This file is pure.
const (
	// overdueAfter is how many heights may pass a batch by before it is taken to be in a queue. Two may have been cut before it came.
	overdueAfter = 3
	// In a flooded lane, all other applications together have at most a floodedPart of the transactions. That bounds the copies.
	floodedPart = 4
)

// backsUp reports whether cuts have passed a lane's oldest batch by.
func (p *pool) backsUp(lane int) bool {
	batches := p.lanes[lane].unordered
	return len(batches) > 0 && p.height >= batches[0].height+overdueAfter
}

// rescue returns the transactions that wait behind a flood in other lanes, and that this validator should copy to its own.
// It returns none twice, and little more than a given weight.
func (p *pool) rescue(self int, roster genesis.Roster, room int) (txs []*format.Tx) {
	if p.backsUp(self) || p.isBehind() {
		return nil
	}
	for i := range p.lanes {
		if i == self || !p.backsUp(i) || p.lanes[i].restricted {
			continue
		}
		flood, flooded := p.lanes[i].flood()
		for _, h := range p.lanes[i].unordered {
			if !flooded || room <= 0 || h.rescued || h.status != valid || rescuerOf(h, roster) != self {
				continue
			}
			h.rescued = true
			for _, tx := range h.Txs {
				if isBystander(tx, flood) && tx.ID.Expiry() > p.height {
					txs, room = append(txs, tx), room-weigh(tx)
				}
			}
		}
	}
	return txs
}

// flood returns the application that nearly all of a lane's transactions call, if there is one. It judges by a sample of each batch.
func (lane *laneState) flood() (application string, flooded bool) {
	const each = 4
	calls, sampled := map[string]int{}, 0
	for _, h := range lane.unordered {
		for some := range slices.Chunk(h.Txs, 1+len(h.Txs)/each) {
			legs, step := some[len(some)/2].Legs, len(some)
			for k, leg := range legs {
				if !slices.ContainsFunc(legs[:k], func(before format.Leg) bool { return before.App == leg.App }) {
					if calls[leg.App] += step; calls[leg.App] > calls[application] {
						application = leg.App
					}
				}
			}
			sampled += step
		}
	}
	return application, (sampled-calls[application])*floodedPart <= sampled
}

// isBystander leaves out a transaction with a reference, since too many that overtake their account's earlier ones would make those stale.
func isBystander(tx *format.Tx, flood string) bool {
	return !slices.ContainsFunc(tx.Legs, func(leg format.Leg) bool { return leg.App == flood }) && (tx.IsPlain() || tx.Sections().Reference == 0)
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
