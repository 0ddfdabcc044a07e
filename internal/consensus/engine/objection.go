package engine

import (
	"cmp"
	"fmt"
	"strings"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/consensus/rejoin"
	"tidewater.example/megablock/internal/mesh"
)

// This file is the gate in front of the key, which also tells the operator why it is shut.

// objection returns why this validator may not sign at a height now, or "".
func (v *voter) objection(height format.Height) string {
	found, greeted := v.engine.found()
	settled, awaited := v.engine.greeting.permits(height), v.lastStep.Load().Awaited
	switch record, chain := v.signer.Record(), v.chain.Load(); {
	case !v.isSeated(height) && !v.signer.Connected():
		return "the charter gives this key no voting power, and the remote signer is not connected"
	case !v.isSeated(height):
		return "the charter gives this key no voting power"
	case !record.Lost && height == record.Abstain+1 && record.BarredRounds[1] > 0 && !v.signer.Connected():
		return fmt.Sprintf("the remote signer is not connected, or has just refused; "+
			"if it had signed at height %d before this recovery, see \"A remote signer\" in docs/run/operations.md", height+1)
	case awaited != nil:
		return fmt.Sprintf("the machine has restarted, and without %s nothing rules out that its disk was rolled back. "+
			"The key votes again once they are back and vote, or the chain has gone on without it. If neither can happen, and this disk was not restored from an image, "+
			"stop the node, run 'megablock recover-signer %s' and start it", strings.Join(awaited, ", "), rejoin.GoneFlag(awaited))
	case record.Lost || record.RecoversAt(height):
		return v.whyLost()
	case height <= record.Abstain:
		return fmt.Sprintf("the signer's record was missing or out of date, so the key abstains through height %d", record.Abstain)
	case !settled && !v.engine.knowsRosters():
		return rejoin.AwaitsRosters
	case !settled && (greeted || v.engine.greeting.isQuorate()):
		return fmt.Sprintf("waiting up to %v for the other validators, in case this disk was rolled back", v.engine.greeting.patience)
	case !greeted && v.engine.greeting.awaitsRest():
		return fmt.Sprintf("waiting up to %v for the other validators, in case those that have just started have run on other machines", v.engine.greeting.patience)
	case !greeted && v.engine.awaitedByQuorumKey() != nil:
		return whyUnheard("this key is a quorum by itself, and may have run on another machine", v.engine.awaitedByQuorumKey())
	case !greeted:
		return "waiting to hear from validators with more than two thirds of the power"
	case v.forgetful() != nil:
		return whyUnheard("the chain has yet to record this start, and other validators may have lost their own record of it", v.forgetful())
	case !v.signer.Connected():
		return "the remote signer is not connected, or has just refused"
	case v.outdated(height):
		return "consensus is catching up"
	case chain == nil || !(*chain).MayVote(found, v.engine.Newest(), v.engine.inbox.valid(height) != nil):
		return "execution is catching up, has halted, or disagrees with the chain"
	}
	return ""
}

func whyUnheard(cause string, awaited []string) string {
	return fmt.Sprintf("%s, so it waits to hear from %s. If they are gone for good, and the key runs nowhere else, "+
		"stop the node, run 'megablock recover-signer %s' and start it", cause, strings.Join(awaited, ", "), rejoin.GoneFlag(awaited))
}

// whyLost says what a lost record is waiting for.
func (v *voter) whyLost() string {
	const usually = "the key waits to hear from other validators with more than two thirds of the power whose records are whole; " +
		"if there are none, see 'megablock recover-signer --help'"
	cause := "the signer's record is missing, copied or out of date"
	switch record := v.signer.Record(); {
	case record.Unattended:
		cause = "the machine has restarted"
	case record.Witnessed.Height > 0:
		cause += ", or its key runs twice"
	}
	obstacle := v.lastStep.Load().Obstacle
	why := cause + ", and " + cmp.Or(obstacle, usually)
	if entry := v.engine.awaitedEntry(); obstacle == "" && entry > 0 {
		why += fmt.Sprintf(". It has yet to hear from entry %d of mesh.followers, for which any validator's recover-signer waits", entry)
	}
	return why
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
