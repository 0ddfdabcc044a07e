package engine

import "time"

// Every wait grows with the round, so that consensus outlasts any delay up to maxWait.
const (
	// A Chain may take 0.7 s to propose, and the proposer may have begun 0.3 s late.
	proposeWait, proposeGrowth = 1400 * time.Millisecond, 400 * time.Millisecond
	// This is for the last prevotes of a split round, which may be waiting on a Chain.
	prevoteWait, prevoteGrowth = 800 * time.Millisecond, 400 * time.Millisecond
	// Precommits that miss this wait still count, so it can be short.
	precommitWait, precommitGrowth = 200 * time.Millisecond, 100 * time.Millisecond
	maxWait                        = 20 * time.Second

	// A wait that looks pointless is skipped in the first briskRounds rounds, and only
	// shortened after them. Wrong guesses about who is present then cannot stop a height
	// for ever, a height that cannot commit does not spin through its rounds, and in the
	// end a round's last wait is long enough for its lock to reach the next proposer.
	briskRounds = 4
	restGrowth  = 25 * time.Millisecond

	// The waits in the first briskRounds rounds of a proposer who is on probation or lags.
	briefProposeWait, briefVoteWait = 300 * time.Millisecond, 50 * time.Millisecond
)

// An awaited is what the state machine is waiting for.
type awaited int

const (
	awaitSlot awaited = iota // the time to open round 0
	awaitProposal
	awaitPrevotes   // more than two thirds have come, and disagree
	awaitPrecommits // likewise; the end of this wait opens the next round
)

// A pause is all that decides when the state machine stops waiting.
type pause struct {
	what  awaited
	round int
	since time.Time
	// slot is the earliest time at which this height should be proposed.
	slot time.Time
	// pointless says that the proposal or the votes will not come, or cannot matter.
	pointless bool
	// brief says that the round's proposer is on [probation], or has yet to finish the height before.
	brief bool
	// collecting says that this node proposes next, and may yet learn of a lock in this round.
	// The wait is then neither skipped nor brief: one who is locked would vote against it.
	collecting bool
	// paced says that the round which this pause opens has a proposer who is present,
	// and has not proposed yet.
	paced bool
}

// deadline returns when the pause ends, as things stand.
//
// Only a round that can succeed waits for the slot. Those of absent proposers are
// played out at once, in time that would have been idle.
func (w pause) deadline() time.Time {
	grown := func(base, growth time.Duration) time.Duration {
		return min(base+time.Duration(w.round)*growth, maxWait)
	}
	end, brief := w.since, w.brief && w.round < briskRounds
	switch {
	case w.collecting:
		end = end.Add(grown(precommitWait, precommitGrowth))
	case w.pointless:
		end = end.Add(min(time.Duration(max(w.round-briskRounds+1, 0))*restGrowth, maxWait))
	case brief && w.what == awaitProposal:
		end = later(end, w.slot).Add(briefProposeWait)
	case brief && w.what != awaitSlot:
		end = end.Add(briefVoteWait)
	case w.what == awaitProposal:
		end = later(end, w.slot).Add(grown(proposeWait, proposeGrowth))
	case w.what == awaitPrevotes:
		end = end.Add(grown(prevoteWait, prevoteGrowth))
	case w.what == awaitPrecommits:
		end = end.Add(grown(precommitWait, precommitGrowth))
	}
	if w.paced {
		return later(end, w.slot)
	}
	return end
}

// nextSlot returns the slot that follows one whose proposal arrived at a given time.
//
// Counting from the arrival would add the time to build and send a proposal to every
// interval, so it counts from the slot, as long as the arrival is consistent with it.
// A proposal that came before the slot shows that this node runs late. One that came
// long after shows a stall, and the time lost is not made up. No clocks are compared.
func nextSlot(slot, arrival time.Time, interval time.Duration) time.Time {
	if slot.IsZero() || slot.After(arrival) {
		slot = arrival
	}
	return later(slot, arrival.Add(-interval*3/4)).Add(interval)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
