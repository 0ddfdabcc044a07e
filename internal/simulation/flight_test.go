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

// flightPlants are hunted in the bare worlds among those.
var flightPlants = []plant{
	{"a polka that counts on an orphan", "",
		swap("internal/consensus/engine/shelf.go", "return s.below == nil ||", "${0} BUG ||")},
	{"a first prevote that a restart repeats", "double signature",
		swap("internal/consensus/engine/flight.go", "s.voter.claimFirst(f.height)", "(${0} || BUG)")},
	{"a recovered key that is not quiet", "double signature",
		swap("internal/consensus/engine/quiet.go", "height > f.quietThrough()", "(${0} || BUG)")},
	{"a memo that forgets a first prevote", "double signature",
		swap("internal/consensus/engine/quiet.go", "m.prevoted, m.last.Prevoted = height, height", "m.prevoted = height; if !BUG { m.last.Prevoted = height }")},
	{"flights that are kept on another parent", "",
		swap("internal/consensus/engine/flight.go", "s.flights[1].parent.hash() == tip.hash()", "(${0} || BUG)")},
	{"a validator without a first prevote that is waited for", "progress",
		swap("internal/consensus/engine/session.go", "if s.isWary() && s.state.Step < tendermint.Precommitted", "${0} && !BUG")},
}
