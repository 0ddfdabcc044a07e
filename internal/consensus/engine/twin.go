package engine

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/rejoin"
	"tidewater.example/megablock/internal/consensus/signer"
)

// This file is for a machine that learns of another's start of its key while it runs, from the chain or from a peer.
//
// That is no fail-back, since nobody has stopped the other machine, which signs from the height above its fence.
// To recover at that height, as after a reboot, would have both vote there. So the record counts as lost,
// as it would once the other's first vote had arrived, and the key signs again only above a fence of its own.

const (
	// maxOustings is how often a run may lose its key to another machine. It takes the key back once, since the other may
	// have stopped meanwhile. If that takes it again, both are running, and one must give way or they would take turns for ever.
	maxOustings = 2
	// twinAbsence is for how many heights the other must then have shown no signature, before this one asks for the key again.
	twinAbsence = 64
)

const whyOusted = "another machine keeps taking the key over, so this one stays silent for as long as that votes: stop one of the two"

// givesWay reports whether a lost record is to be left so.
func (v *voter) givesWay(record *signer.Record) bool {
	return record.Lost && v.oustings.Load() >= maxOustings && v.engine.Newest() <= record.Witnessed.Height+twinAbsence
}

// heedTwin takes a fence that the memo does not know.
func (v *voter) heedTwin(fence certificate.Fence) {
	// While a request of this machine is open, the fence may be the answer to that, or to one of its earlier runs.
	if asked := v.requests.of(v.self).above; v.fencing.Owed > 0 || asked > 0 && asked >= v.fencing.Known {
		return
	}
	if found, greeted := v.engine.found(); v.fencedIn == v.notedStint || greeted && fence.Height > found {
		v.oust(fence.Height + 1)
	}
}

// heedTwinsStints takes those that a peer shows. A later one that it had not shown before belongs to a machine that has started since.
func (v *voter) heedTwinsStints(validator int, shown []wire.Stint) {
	e := v.engine
	if v.secured.Load() && !v.signer.Record().Lost && e.greeting.hasAnswered(validator) && v.hearStints(shown) {
		v.oust(e.Newest() + rejoin.BlindHeights)
	}
}

// oust takes a height at which the other machine may come to sign, and this one has not.
//
// A remote signer keeps two machines from signing twice. And the node key suffices to ask for a fence, so its thief could otherwise take a record that only an operator brings back.
func (v *voter) oust(height format.Height) {
	if _, remote := v.keysAt(height).consensus.(signer.Remote); remote {
		return
	}
	v.checkRecord(signer.Position{Height: height})
	if v.oustings.Add(1) == maxOustings {
		v.engine.log.Error(whyOusted)
	}
}
