package rejoin

import (
	"slices"
	"time"

	"tidewater.example/megablock/internal/consensus/power"
	"tidewater.example/megablock/internal/consensus/signer"
)

// This file finds the rounds of the open height in which a key may have signed, from those that the others claim.

const (
	// MaxRoundLead is how far beyond a third of the power a validator's round is believed as a
	// recovery begins. It bounds how far a liar can send the chain, whose waits grow with the round.
	MaxRoundLead = 64
	// maxRoundLeap replaces that where nobody would have to go through the rounds between. A liar then gains only
	// longer waits at one height. It takes hours of failed rounds to come so far.
	maxRoundLeap = 512
	// LeadPatience is how long a recovery reports such a claim before it believes one round more.
	// An honest key that a liar has sent to the limit opens a few rounds beyond, and looks like a liar itself.
	LeadPatience = 10 * time.Second

	// unattendedLead is how far beyond a believed round a validator's own is believed by a recovery that
	// no operator watches. An honest key's opening lies three rounds beyond.
	unattendedLead = 3
	// unattendedPatience is how long such a recovery waits before it believes one round more.
	// An honest key that reboots again and again opens two rounds further each time.
	unattendedPatience = 2 * time.Second
)

// BarsAfter returns how many rounds to bar at the open height and the next, if no quorum has voted beyond one. A bar also covers the proposal
// and the prevote of the round in which the key opens.
func BarsAfter(furthest int) [2]int { return [2]int{furthest + 2, 1} }

// claims returns the round of each validator's furthest vote, and the latest that a blocking share claims. Those that are ignored claim round 0.
func (f *Facts) claims(ignored []int) (claims []int, shared int) {
	claims = make([]int, len(f.Peers))
	for validator, peer := range f.Peers {
		if !slices.Contains(ignored, validator) {
			claims[validator] = peer.Furthest.Round
		}
	}
	return claims, power.SharedRound(f.Open, func(validator int) int { return claims[validator] })
}

// furthestRound is for an operator's recovery, and returns the furthest claim of the validators who are not gone. If that
// is far beyond the rounds that the validators have been led to, it is not yet believed.
// A round that a blocking share claims is believed at once, since an honest validator has voted
// or opened there. It earns no lead, or a liar could gain one with each recovery.
//
// The first honest validator to enter a round above 1 saw a quorum finish the one before. If the
// faulty and the forgetful together hold under two thirds of the power, one of that quorum
// has shown as much. For the same reason nobody has precommitted beyond round 0 of the next height.
// An opening counts like any other vote here, because it counts toward that quorum.
func (f *Facts) furthestRound(accusing time.Duration) (furthest int, believed bool) {
	claims, shared := f.claims(f.Record.Gone)
	furthest, lead := slices.Max(claims), maxRoundLeap
	for validator, peer := range f.Peers {
		opensThere := (validator == f.Self || peer.Forgot) && peer.Furthest.Height == 0
		if f.Open.Power(validator) > 0 && !f.isGone(validator) && !opensThere && claims[validator]+MaxRoundLead < furthest {
			lead = MaxRoundLead
		}
	}
	led := power.SharedRound(f.Open, func(validator int) int { return f.Peers[validator].Led })
	return furthest, furthest <= max(led+lead, shared)+int(accusing/LeadPatience)
}

// suspect returns the validator with the furthest claim, if that is far beyond what a third of the power
// claims. Openings count, since remote signers can send honest keys to any round.
func (f *Facts) suspect() (validator int, found bool) {
	claims, shared := f.claims(f.Record.Gone)
	furthest := slices.Max(claims)
	return slices.Index(claims, furthest), furthest > shared+MaxRoundLead
}

// lastCredibleRound returns the furthest claim that is believed, given the round that a third of the power claims.
// Keys that recover one after another each open beyond the last, so every believed claim earns a further lead.
// A liar gains little by that: its round is taken only where its silence would have halted the chain.
func lastCredibleRound(claims []int, shared int) int {
	last := shared
	for _, claim := range slices.Sorted(slices.Values(claims)) {
		if claim <= min(last+unattendedLead, shared+MaxRoundLead) {
			last = max(last, claim)
		}
	}
	return last
}

// credibleClaims is for an unattended recovery, and returns the round that each validator claims. It is -1 for one
// that has not answered about the open height, or whose claim is not believed.
func (f *Facts) credibleClaims() []int {
	claims, shared := f.claims(nil)
	lead := min(unattendedLead+int(f.SinceLastJoined/unattendedPatience), MaxRoundLead)
	limit, answered := max(lastCredibleRound(claims, shared), shared+lead, claims[f.Self]), f.heardSince(signer.Position{Height: f.Newest + 1})
	for validator, claim := range claims {
		if !answered(validator) || claim > limit {
			claims[validator] = -1
		}
	}
	return claims
}

// lastQuorumRound returns a round beyond which no quorum can have voted, by [Facts.credibleClaims].
func (f *Facts) lastQuorumRound() (round int, known bool) {
	claims := f.credibleClaims()
	for _, round := range slices.Compact(slices.Sorted(slices.Values(claims))) {
		if power.HidesNoQuorum(f.Open, func(validator int) bool { return claims[validator] >= 0 && claims[validator] <= round }) {
			return round, true
		}
	}
	return 0, false
}
