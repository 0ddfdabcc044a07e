package simulation

import "time"

// In the upper half of every 250 million seeds the links are long and the heights short, so that as many
// heights are in flight as can be. That goes together with turnover, relapses and old machines.
const flightSeeds = 125_000_000

func hasLongLinks(seed uint64) bool { return seed%(2*flightSeeds) > flightSeeds }

// fillThePipeline lets a storm begin at any moment of a steady stream of heights, and strikes at once.
func (w *world) fillThePipeline(faults []func(*node)) {
	if !hasLongLinks(w.seed) {
		return
	}
	steady := w.auditor.decided + 8
	w.await(time.Now().Add(5*time.Second), func() bool { return w.auditor.decided >= steady })
	sleep(w.ctx, w.upTo(200*ms))
	w.calm = false
	for range 1 + w.IntN(3) {
		pick(w.dice, w.crash, w.restart, w.blackout, w.loseRecord, w.restoreDisk, pick(w.dice, faults...))(w.victim())
	}
}

// turnoverFlightPlants are hunted in the worlds with turnover among those, where nearly every block is built on an undecided one.
var turnoverFlightPlants = []plant{
	{"an early build that forgets the charter which the megablock below announces", "promise",
		swap("internal/rules/order/state.go", "after.settle(settlement)", "${0}; if BUG && s.affairs.motions != after.affairs.motions { after.affairs = s.affairs }")},
}

// flightPlants are hunted in the bare worlds among those.
var flightPlants = []plant{
	{"a first prevote that is made again on another parent", "double signature",
		swap("internal/consensus/engine/grant.go", "i.Step == signer.Prevote && v.hasPrevoted(i.Height)", "${0} && !BUG")},
	{"a first prevote that is made again on another parent", "double signature",
		swap("internal/consensus/engine/session.go", "return s.voter.hasPrevoted(height)", "${0} && !BUG")},
	{"a grant that a restart repeats", "double signature",
		swap("internal/consensus/engine/grant.go", "at.After(record.Last())", "(${0} || BUG)")},
	{"a grant that a restart repeats", "double signature",
		swap("internal/consensus/signer/record.go", "case before.Position == want.Position", "case BUG && want.IsGranting():\n${0}")},
	{"a grant at a position that a recovery has barred", "double signature",
		swap("internal/consensus/signer/record.go", "return p.Height <= r.Abstain ||", "if BUG && p.Round == 0 && p.Step == Propose { return false }; ${0}")},
	{"a first prevote that the node key can sign", "",
		swap("internal/consensus/engine/roster.go", "k, claims := r.claims(validator, s)",
			"${0}; if BUG && k != nil && s.IsFirst() && k.verifies(format.Claim{Key: r.members[validator].NodeKey, Message: claims[0].Message, Signature: claims[0].Signature}) { return true }")},
	{"a turn that a third can pass", "protocol",
		swap("internal/consensus/engine/passes.go", "|| validator == pass.Proposer", "${0} || BUG && p.power >= r.blocking")},
	{"flights that are kept on another parent", "",
		swap("internal/consensus/engine/flight.go", "s.flights[1].parent.hash() == tip.hash()", "(${0} || BUG)")},
	{"a validator without a first prevote that is waited for", "progress",
		swap("internal/consensus/engine/session.go", "s.isMute()", "${0} && !BUG")},
}
