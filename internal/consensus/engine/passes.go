package engine

import (
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/budget"
	"tidewater.example/megablock/internal/consensus/engine/wire"
)

// This file has the inbox keep track of the proposers that are not waited for. Round 0 goes to the first in a height's line
// that has not been passed, so a change of proposer costs no round. Each later round has its own place in the line, or is skipped.

// passes are the validators that expect no proposal from another at one height.
type passes struct {
	weighedSet
	enough bool // they are over three fifths, or the proposer is one of them
}

// addPass notes that a validator expects no proposal from another. That is believed of that proposer,
// and of over three fifths of the power. The faulty and a few honest validators on slow links are a
// third. A quorum would need every honest one beside a faulty third, and the slowest is often too far behind to judge.
func (in *inbox) addPass(validator int, pass wire.Pass) {
	in.mu.Lock()
	defer in.mu.Unlock()
	shelf := in.shelf(pass.Height)
	if shelf == nil || pass.Lap > (in.roundAt(pass.Height)+roundReach)/shelf.roster.order.Len() {
		return
	}
	if shelf.passes[pass] == nil {
		shelf.passes[pass] = new(passes)
	}
	if p, r := shelf.passes[pass], shelf.roster; !p.enough && (5*p.add(r, validator) > 3*r.members.Total() || validator == pass.Proposer) {
		p.enough = true
		in.news.Ring()
	}
}

// isVacant reports whether the holder of a place in a height's line has been passed. From here on the caller holds the lock.
func (in *inbox) isVacant(place wire.Turn) bool {
	shelf := in.shelves[place.Height]
	if shelf == nil || len(shelf.passes)+len(shelf.replaced) == 0 {
		return false
	}
	pass := in.proposers.pass(place)
	p := shelf.passes[pass]
	return p != nil && p.enough || pass.Lap == 0 && shelf.replaced[pass.Proposer]
}

// nextHeld returns a place, or if that is vacant and brisk, the next that is not.
func (in *inbox) nextHeld(place wire.Turn) wire.Turn {
	for place.Round < budget.BriskRounds && in.isVacant(place) {
		place.Round++
	}
	return place
}

// leader returns who proposes in round 0 of a height as things stand, or [nobody].
func (in *inbox) leader(height format.Height) int {
	if place := in.nextHeld(wire.Turn{Height: height}); !in.isVacant(place) {
		return in.proposers.expected(place)
	}
	return nobody
}

// isPassed reports whether a round's proposal is not to be waited for.
func (in *inbox) isPassed(turn wire.Turn) bool {
	if shelf := in.shelves[turn.Height]; shelf == nil || shelf.proposals[turn.Round] != nil && shelf.proposals[turn.Round].heard {
		return false
	}
	return in.isVacant(turn) && (turn.Round > 0 || in.leader(turn.Height) == nobody)
}

// isSkipped reports whether a round has been passed and is brisk. Its proposal is then neither built
// nor verified. Later rounds hear every proposal, since the passes may be wrong.
func (in *inbox) isSkipped(turn wire.Turn) bool {
	return turn.Round < budget.BriskRounds && in.isPassed(turn)
}

// succeed passes those before a place at the next height of their term. Later heights begin behind them by their seeds.
func (in *inbox) succeed(place wire.Turn) {
	if above := place.Height + 1; place.Round > 0 && in.proposers.stays(place, above) {
		for _, failed := range in.proposers.line(place.Height, min(place.Round, roundReach)) {
			in.shelf(above).replaced[failed] = true
		}
	}
}

// follow lets the builder of a block go on at the next height, ahead of those whom it has replaced. From here on the lock is taken.
func (in *inbox) follow(height format.Height, builder int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.succeed(wire.Turn{Height: height, Round: slices.Index(in.proposers.line(height, roundReach), builder)})
}

// reinstate takes back what [inbox.succeed] has done for the rounds of a decided height that has used up its line, so that its builder goes on.
// The last in line may be down. The next height would then use up its line as well, and so on to the end of the term.
func (in *inbox) reinstate(decided wire.Turn, builder int) {
	if decided.Round < in.at(decided.Height).order.Len() {
		return
	}
	in.read(decided.Height+1, func(s *shelf) { clear(s.replaced) })
	in.follow(decided.Height, builder)
}

// placeOf returns the place whose holder proposes in a turn, as things stand.
func (in *inbox) placeOf(turn wire.Turn) wire.Turn {
	in.mu.Lock()
	defer in.mu.Unlock()
	if turn.Round > 0 {
		return turn
	}
	if shelf := in.shelves[turn.Height]; shelf != nil && shelf.proposals[0] != nil {
		turn.Round = max(slices.Index(in.proposers.line(turn.Height, roundReach), shelf.proposals[0].author), 0)
		return turn
	}
	return in.nextHeld(turn)
}

// awaited returns whose proposal is worth having in a turn, or [nobody].
func (in *inbox) awaited(turn wire.Turn) int {
	place := in.placeOf(turn)
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.isSkipped(turn) {
		return nobody
	}
	return in.proposers.expected(place)
}

// firstLive is [inbox.nextHeld].
func (in *inbox) firstLive(place wire.Turn) wire.Turn {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.nextHeld(place)
}

// failedBefore counts the rounds before a turn, but for those that were skipped.
func (in *inbox) failedBefore(turn wire.Turn) int {
	in.mu.Lock()
	defer in.mu.Unlock()
	failed := turn.Round
	for round := range min(turn.Round, budget.BriskRounds) {
		if in.isSkipped(wire.Turn{Height: turn.Height, Round: round}) {
			failed--
		}
	}
	return failed
}
