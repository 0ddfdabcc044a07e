package rejoin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/power"
	"tidewater.example/megablock/internal/consensus/signer"
)

// Facts are all that a validator knows at one moment. The answers must have been read before the votes, and
// Newest must not have changed meanwhile: an answer with a newer certificate shows no votes.
type Facts struct {
	Self   int
	Record *signer.Record
	// Newest is the highest height that is known to be decided. The one above it is the open height.
	Newest format.Height
	// Open and Ahead are the validators of the open height and of the next. Until KnowsRosters, the node may lack their charters.
	Open, Ahead  genesis.Roster
	KnowsRosters bool
	Peers        []Peer // by slot
	// Valid is the precommit that a validator would have made on the latest valid block of the height of the votes, or zero.
	Valid signer.Statement
	// AwaitedFollower is the place, from 1, of the first listed follower that has yet to answer a lost record, or 0.
	AwaitedFollower int

	// Settled is the height above which the key may go by its record, and Permitted says that it may at the open height.
	Settled   format.Height
	Permitted bool
	// Bounded says that no height beyond the open one can have been decided before this start:
	// a quorum of others has vouched for its tips, or a block has been built since.
	Bounded bool
	// AllTestified says that every other validator has shown what it has seen of the key, and EnoughTestified that five sixths have.
	AllTestified, EnoughTestified bool
	Untestified                   []string
	// WaitedOut says that the wait for the rest is over, and SinceLastJoined for how long none has answered for the first time.
	WaitedOut       bool
	SinceLastJoined time.Duration
	// MayEndEra says that the open height is the last of its validators, and that enough of those have testified.
	MayEndEra bool

	// Fence is this validator's in the newest certificate. Mark is that of a fence for which this machine waits.
	Fence certificate.Fence
	Mark  int
}

// A Peer is what one validator, this one included, has said since the start.
type Peer struct {
	Answered bool
	// Shown is how far it had voted when it last showed what it holds of that position's height.
	Shown signer.Position
	// Forgot says that it has answered without a record.
	Forgot bool
	// Elsewhere says that it has answered only from a machine that lacks its keys for the next heights.
	Elsewhere bool
	// Stays says that one machine has its keys for both the open height and the next.
	Stays bool
	// FollowersUnheard says that it has lost its record, and one of its followers may have a newer certificate.
	FollowersUnheard bool
	// Furthest is its furthest vote at the height of [VotesAt], or zero. Led is the latest round that it has been led to there.
	Furthest signer.Position
	Led      int
}

// VotesAt returns the height whose votes [Facts] must have: that of a recovery which has yet to take its lock, or else the open one.
func VotesAt(record *signer.Record, newest format.Height) format.Height {
	if record.Recovering && !record.Lost {
		return record.Abstain + 1
	}
	return newest + 1
}

// heardSince returns whether a validator is this one, or has shown what it holds of a height after it had voted up to a position.
func (f *Facts) heardSince(since signer.Position) func(validator int) bool {
	return func(validator int) bool {
		shown := f.Peers[validator].Shown
		return validator == f.Self || shown.Height == since.Height && !since.After(shown)
	}
}

// unheardSince names the validators that are neither [Facts.heardSince] nor gone.
func (f *Facts) unheardSince(since signer.Position) string {
	heard := f.heardSince(since)
	return strings.Join(power.NamesBut(func(validator int) bool { return heard(validator) || f.isGone(validator) }, f.Open), ", ")
}

func (f *Facts) isGone(validator int) bool { return slices.Contains(f.Record.Gone, validator) }

// AwaitedByRecovery says whose answers an operator's recovery lacks, or returns "". They need not vouch.
func (f *Facts) AwaitedByRecovery() string {
	for _, wait := range []struct {
		isFor func(Peer) bool
		words string
	}{
		{func(p Peer) bool { return !p.Answered }, "its recovery waits to hear from %s"},
		{func(p Peer) bool { return p.Elsewhere }, "its recovery waits to hear from the machine that has the keys of %s for the next heights, and another has answered"},
		{func(p Peer) bool { return p.FollowersUnheard }, "its recovery waits to hear from the followers of %s, whose status names them"},
	} {
		if names := power.NamesBut(func(i int) bool { return i == f.Self || f.isGone(i) || !wait.isFor(f.Peers[i]) }, f.Open, f.Ahead); names != nil {
			return fmt.Sprintf(wait.words, strings.Join(names, ", "))
		}
	}
	return ""
}

// isUnwitnessed reports whether those that are gone or have forgotten hold two thirds of the power.
// They may then have decided and signed what no other validator has seen.
func (f *Facts) isUnwitnessed() bool {
	return 3*f.Open.Sum(func(i int) bool { return f.isGone(i) || f.Peers[i].Forgot || i == f.Self && f.Record.Forgot() }) >= 2*f.Open.Total()
}

// lastBarred returns the last position that a recovery has barred at its height.
func (f *Facts) lastBarred() signer.Position {
	return signer.Position{Height: f.Record.Abstain + 1, Round: f.Record.BarredRounds[0] - 1, Step: signer.Precommit}
}

// passedOrForgot reports whether the second half of an unattended recovery is done with a validator.
// One without a record cannot vote, and counts toward the half that lies or has forgotten.
func (f *Facts) passedOrForgot(validator int) bool {
	return f.heardSince(f.lastBarred())(validator) || f.Peers[validator].Forgot
}

// spentAhead reports whether those that a recovery has drawn to the [signer.SpendingRound] would do for it among the
// next height's validators too. One that joins there, or moves to another machine, has not voted at this height.
func (f *Facts) spentAhead() bool {
	stays := func(i int) bool { return i == f.Self || f.Peers[i].Stays }
	spent := func(i int) bool { return stays(i) && f.heardSince(f.lastBarred())(i) }
	return f.KnowsRosters && (power.NamesBut(func(i int) bool { return spent(i) || f.isGone(i) }, f.Ahead) == nil ||
		f.Record.Unattended && power.HidesNoQuorum(f.Ahead, func(i int) bool { return stays(i) && f.passedOrForgot(i) }))
}

// awaitedAfterReboot names the validators for which a whole record waits, if only they or the operator can end that.
func (f *Facts) awaitedAfterReboot() []string {
	tooFew := func(heard func(validator int) bool) []string {
		if power.HidesNoQuorum(f.Open, heard) || f.Open.Sum(heard) < f.Open.Quorum() {
			return nil
		}
		return power.NamesBut(heard, f.Open)
	}
	if f.Record.Lost || f.Record.Recovering && !f.Record.Unattended {
		return nil
	}
	if f.Record.Recovering {
		if awaited := tooFew(f.passedOrForgot); awaited != nil {
			return awaited
		}
	}
	// After another reboot a recovering key doubts again. It then vouches for nobody, so the others may never pass its rounds.
	if f.Permitted || !f.KnowsRosters {
		return nil
	}
	claims := f.credibleClaims()
	believed := func(validator int) bool { return claims[validator] >= 0 }
	if !f.EnoughTestified && power.HidesNoQuorum(f.Open, believed) {
		return f.Untestified // The validators are about to change.
	}
	return tooFew(believed)
}
