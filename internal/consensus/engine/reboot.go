package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/engine/wire"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/mesh"
)

// This file is about a start without a [Memo], as after a reboot. The whole disk may then have been rolled
// back, so the key signs only where the [greeting] is settled: the chain has left behind every height at which
// it may have signed, or it has recovered by itself. If over a sixth of the power is silent or does not vote,
// and the chain needs the key, it waits for them or for its operator.

// unattendedLead is how far beyond a believed round a validator's own is believed by a recovery that
// no operator watches. An honest key's opening lies three rounds beyond.
const unattendedLead = 3

// unattendedPatience is how long such a recovery waits before it believes one round more.
// An honest key that reboots again and again opens two rounds further each time.
const unattendedPatience = 2 * time.Second

// hidesNoQuorum reports whether those who have not been heard are no quorum, even together with half of
// all the power, which may be lying or rolled back. That takes about five sixths.
func (r *roster) hidesNoQuorum(heard func(validator int) bool) bool {
	total, unit := r.members.Total(), int64(0)
	for _, v := range r.members { // Every share is a multiple of their greatest common divisor.
		for power := v.Power; power > 0; {
			unit, power = power, unit%power
		}
	}
	return total-r.weigh(heard)+total/2/unit*unit < r.quorum
}

// lastCredibleRound returns the furthest claim that is believed, given the round that a third of the power claims.
// Keys that recover one after another each open beyond the last, so every believed claim earns a further lead.
// A liar gains little by that: its round is taken only where its silence would have halted the chain.
func lastCredibleRound(claims []int, shared int) int {
	last := shared
	for _, claim := range slices.Sorted(slices.Values(claims)) {
		if claim <= min(last+unattendedLead, shared+maxRoundLead) {
			last = max(last, claim)
		}
	}
	return last
}

// credibleClaims returns the round that each validator claims at a height. It is -1 for one
// that has not answered about that height, or whose claim is not believed.
func (v *voter) credibleClaims(height format.Height) []int {
	e, heard := v.engine, v.heardSince(signer.Position{Height: height})
	var answered wire.Voters // before their votes are read
	for validator := range e.size() {
		if heard(validator) {
			answered.Add(validator)
		}
	}
	claims := claimedRounds(e.inbox.voters(height), nil)
	shared := e.roster().sharedRound(func(validator int) int { return claims[validator] })
	lead := min(unattendedLead+int(e.greeting.sinceLastJoined()/unattendedPatience), maxRoundLead)
	limit := max(lastCredibleRound(claims, shared), shared+lead, claims[v.self])
	for validator, claim := range claims {
		if !answered.Has(validator) || claim > limit {
			claims[validator] = -1
		}
	}
	return claims
}

// lastQuorumRound returns a round beyond which no quorum can have voted, by [voter.credibleClaims].
func (r *roster) lastQuorumRound(claims []int) (round int, known bool) {
	for _, round := range slices.Compact(slices.Sorted(slices.Values(claims))) {
		if r.hidesNoQuorum(func(validator int) bool { return claims[validator] >= 0 && claims[validator] <= round }) {
			return round, true
		}
	}
	return 0, false
}

// namesBut returns the names of the validators that do not meet a condition.
func (r *roster) namesBut(condition func(validator int) bool) (names []string) {
	for validator, about := range r.members {
		if about.Power > 0 && !condition(validator) {
			names = append(names, about.Name)
		}
	}
	return names
}

// doubts reports whether the record may have been rolled back, for all that is known, and that matters at the open height.
func (v *voter) doubts() bool { return !v.engine.greeting.permits(v.engine.Newest() + 1) }

// heardSince returns whether a validator is this one, or has answered since it voted up to a position.
func (v *voter) heardSince(since signer.Position) func(validator int) bool {
	return func(validator int) bool {
		return validator == v.self || v.engine.greeting.answeredSince(validator, since)
	}
}

// dispel ends the doubt, if enough has been heard. While some are silent it begins a recovery
// only after [witnessPatience], since they may yet show more.
func (v *voter) dispel() error {
	e := v.engine
	if through, ready := v.sitOut(func() bool { return false }); ready {
		if e.greeting.limitWitnesses(through); !v.doubts() {
			return nil
		}
	}
	// A key that is a quorum by itself may have decided any number of heights unseen, so no recovery could guard it.
	if e.inForce().power(v.self) >= e.inForce().quorum && e.greeting.allTestified() {
		e.greeting.forgoWitnesses()
		return nil
	}
	height := e.Newest() + 1
	round, known := e.roster().lastQuorumRound(v.credibleClaims(height))
	enough, _ := e.greeting.enoughTestified()
	onlyHere := !enough && e.greeting.mayEndEra()
	// An answer with a certificate shows no votes, and may have come just now.
	if !enough && !onlyHere || e.Newest() >= height {
		return nil
	}
	// The first answers count. Later ones show the openings of those who have rebooted
	// with this one, and each key would open two rounds beyond the last.
	if known && v.reach.Height != height {
		v.reach = signer.Position{Height: height, Round: round}
	}
	if v.reach.Height != height || !onlyHere && !e.greeting.allTestified() && !e.greeting.waitedOut() {
		return nil
	}
	if err := v.saveNewest(); err != nil {
		return err
	}
	bars := barsAfter(v.reach.Round)
	if onlyHere {
		bars[1] = 0 // An opening there could contradict what the key has signed with the next roster.
	}
	err := v.signer.ResumeUnattended(height, bars)
	if errors.Is(err, signer.ErrPast) || errors.Is(err, signer.ErrAbstaining) {
		return nil // A later certificate is missing, or the record has been lost.
	}
	if err != nil {
		return err
	}
	if onlyHere {
		e.greeting.recoverOnlyAt(height)
	} else {
		e.greeting.forgoWitnesses()
	}
	e.log.Info("this validator skips the rounds in which it may have signed before the reboot", "height", height)
	return nil
}

// passedOrForgot returns whether the second half of an unattended recovery is done with a validator.
// One without a record cannot vote, and counts toward the half that lies or has forgotten.
func (v *voter) passedOrForgot(record *signer.Record) func(validator int) bool {
	passed := v.heardSince(lastBarred(record))
	return func(validator int) bool { return passed(validator) || v.engine.greeting.hasForgotten(validator) }
}

// awaitedAfterReboot names the validators for which the key waits, if only they or the operator can end that.
func (v *voter) awaitedAfterReboot() []string {
	e, record := v.engine, v.signer.Record()
	if record.Lost || record.Recovering && !record.Unattended {
		return nil
	}
	if record.Unattended {
		if awaited := e.roster().awaited(v.passedOrForgot(record)); awaited != nil {
			return awaited
		}
	}
	// After another reboot a recovering key doubts again. It then vouches for nobody, so the others may never pass its rounds.
	if !v.doubts() || !e.knowsRosters() {
		return nil
	}
	claims := v.credibleClaims(e.Newest() + 1)
	believed := func(validator int) bool { return claims[validator] >= 0 }
	if enough, absent := e.greeting.enoughTestified(); !enough && e.roster().hidesNoQuorum(believed) {
		return absent // The validators are about to change.
	}
	return e.roster().awaited(believed)
}

// awaited names those who have not been heard, if the others are a quorum and yet too few.
func (r *roster) awaited(heard func(validator int) bool) []string {
	if r.hidesNoQuorum(heard) || r.weigh(heard) < r.quorum {
		return nil
	}
	return r.namesBut(heard)
}

func whyRebooted(awaited []string) string {
	return fmt.Sprintf("the machine has restarted, and without %s nothing rules out that its disk was rolled back. "+
		"The key votes again once they are back and vote, or the chain has gone on without it. If neither can happen, and this disk was not restored from an image, "+
		"stop the node, run 'megablock recover-signer %s' and start it", strings.Join(awaited, ", "), goneFlag(awaited))
}

// warnings says what would make the next start need an operator.
func (v *voter) warnings() (warnings []string) {
	e, event := v.engine, "reboot this machine"
	if v.memoless.Load() {
		event = "restart this node"
		warnings = append(warnings, "it has no place in memory for its last signature, so every start counts as a reboot: "+
			"give it a /dev/shm, or a RUNTIME_DIRECTORY on a tmpfs")
	}
	up := func(validator int) bool { return validator == v.self || e.network.Up(mesh.Peer(validator)) }
	if power := e.roster().weigh(up); e.roster().hidesNoQuorum(up) || power < e.roster().quorum || power-e.roster().power(v.self) >= e.roster().quorum {
		return warnings
	}
	return append(warnings, fmt.Sprintf("do not %s while it cannot reach %s: the chain would halt until they are back, or an operator acts",
		event, strings.Join(e.roster().namesBut(up), ", ")))
}
