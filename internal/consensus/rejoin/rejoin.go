// Package rejoin finds the positions at which a key can safely sign again, when its signer's record is lost or may have been rolled back.
// It is pure. The engine gathers [Facts] from its peers' answers, calls [Machine.Next], and does what that says.
//
//	Asking ──▶ SittingOut ──▶ Voting      the chain goes on without the key
//	   │            │           ▲
//	   └────────────┴──▶ Recovering       the chain needs it
//
// A whole record recovers by itself, on the answers of five sixths of the power. A lost one recovers only at its operator's word.
// docs/design/rejoining.md explains the cases, and spec/greeting.pml and spec/recovery.pml check the rules.
package rejoin

import (
	"encoding/csv"
	"fmt"
	"math"
	"strings"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/printable"
	"tidewater.example/megablock/internal/consensus/power"
	"tidewater.example/megablock/internal/consensus/signer"
)

// BlindHeights is how far above the newest certificate that a vouching quorum of others
// has shown a key may have voted. To vote at h+2 it saw a quorum precommit h+1. The two
// quorums share an honest validator, which therefore held the certificate of h, and
// has not forgotten it. One that may have, as after a reboot, says so and does not count.
const BlindHeights = 2

// Unsettled is [Facts.Settled] while the key may go by its record at no height.
const Unsettled format.Height = math.MaxUint64

// Poll is how often [Machine.Next] is to be called, unless the key is [Voting].
const Poll = 20 * time.Millisecond

// AwaitsRosters is what the operator is told until [Facts.KnowsRosters].
const AwaitsRosters = "execution is catching up, and until then the key cannot know whom it must hear from"

// A State is how far a key has come.
type State uint8

// The states.
const (
	Asking     State = iota // nothing yet bounds the heights at which it may have signed
	SittingOut              // it waits for the chain to pass those, and to record its start
	Recovering              // it skips the rounds of the open height in which it may have signed, and regains its lock
	Voting                  // it may go by its record
)

// An Action is a change to the signer's record, or to the heights at which that is believed.
type Action uint8

// The actions. The newest certificate must be on the disk before any that bars positions.
const (
	Wait             Action = iota
	Settle                  // believe the record above Height
	Abstain                 // [signer.Signer.Abstain] through Height
	Resume                  // [signer.Signer.Resume] at Height, with Bars
	ResumeUnattended        // likewise, and then believe the record: at Height alone if the next has no bar
	Relock                  // [signer.Signer.Relock] with [Facts.Valid], once that block is on the disk
	RelockHere              // likewise [signer.Signer.RelockHere]
	Forgo                   // [signer.Signer.Forgo]
)

// A Step is what to do now.
type Step struct {
	State  State
	Action Action
	Height format.Height
	Bars   [2]int
	// Fenced says that a Settle or an Abstain rests on a fence for which the key has waited.
	Fenced bool
	// Wanted, unless it is zero, is the height above which the key is to ask for a fence.
	Wanted format.Height

	// Obstacle tells the operator what keeps a record from being restored, if that is more than the usual wait.
	Obstacle string
	// Awaited names the validators without which a key cannot vote after a reboot, until its operator declares them gone.
	Awaited []string
}

// A Machine is what a key remembers between its steps. The zero one is that of a start.
type Machine struct {
	blindThrough format.Height   // above it the key has surely not signed; zero until known
	reach        signer.Position // before the start no quorum had voted beyond its round
	accusing     time.Duration   // for how long in all this recovery has named a liar
	accused      time.Time       // when it last did
}

// IsVoting reports whether a key is [Voting], for which it takes no other facts. It is to be called before [Machine.Next].
func (m *Machine) IsVoting(record *signer.Record, newest format.Height, permitted bool) bool {
	if record.Lost || record.RecoversAt(newest+1) || !permitted {
		return false
	}
	m.blindThrough = 0
	return true
}

// Next returns the next step.
func (m *Machine) Next(f *Facts, now time.Time) (step Step) {
	switch record := f.Record; {
	case m.IsVoting(record, f.Newest, f.Permitted):
		return Step{State: Voting}
	case record.Lost:
		return m.restore(f, now)
	case record.RecoversAt(f.Newest + 1):
		step = relock(f)
	default:
		step = m.dispel(f)
	}
	step.Awaited = f.awaitedAfterReboot()
	return step
}

// sitOut is the usual way back. Its action, once there is one, is to leave to the others all heights through the step's.
// That waits for a fence. It must lie one height further than the key may have signed, and
// so above all that a machine which still owes its own would pass over.
func (m *Machine) sitOut(f *Facts, bounded bool, then Action) Step {
	if m.blindThrough == 0 && f.KnowsRosters && bounded {
		m.blindThrough = f.Newest + BlindHeights
	}
	switch wanted := m.blindThrough + 1; {
	case m.blindThrough == 0:
		return Step{State: Asking}
	case f.Fence.Height <= wanted || f.Fence.Mark != f.Mark:
		return Step{State: SittingOut, Wanted: max(wanted, f.Fence.Height)}
	}
	return Step{State: SittingOut, Action: then, Height: f.Newest, Fenced: true}
}

// restore is for a lost record. The others cannot carry the chain past its heights if a third
// of the power sits out, which is what the operator's recovery is for.
func (m *Machine) restore(f *Facts, now time.Time) Step {
	// On the operator's word, every quorum has a validator that remembers and is not gone. So their
	// answers bound the heights too, which ends a recovery that the chain keeps running ahead of.
	allAnswered := f.Record.Recovering && f.AwaitedFollower == 0 && f.AwaitedByRecovery() == ""
	step := m.sitOut(f, f.Bounded || allAnswered, Abstain)
	switch {
	case f.Record.Recovering && (step.Action == Wait || f.Newest < step.Height):
		recovery := m.resume(f, now)
		recovery.State, recovery.Wanted = Recovering, step.Wanted
		return recovery
	case step.Action == Abstain:
		m.blindThrough = 0
	case step.Wanted > 0:
		step.Obstacle = "the key waits for the chain to record this start; if the chain has halted, see 'megablock recover-signer --help'"
	case !f.KnowsRosters:
		step.Obstacle = AwaitsRosters
	}
	return step
}

// resume is the first half of an operator's recovery. Once every validator has shown how far it has
// come in the open height, it bars the rounds in which the key may have signed.
func (m *Machine) resume(f *Facts, now time.Time) Step {
	height := f.Newest + 1
	unheard := f.unheardSince(signer.Position{Height: height})
	furthest, believed := f.furthestRound(m.accusing)
	switch {
	case f.AwaitedFollower > 0:
		return Step{Obstacle: fmt.Sprintf("its recovery waits to hear from entry %d of mesh.followers, which may hold a newer block than any validator: "+
			"start that follower, or take it off the list if it is gone for good", f.AwaitedFollower)}
	case !f.KnowsRosters:
		return Step{Obstacle: AwaitsRosters}
	case f.AwaitedByRecovery() != "":
		return Step{Obstacle: f.AwaitedByRecovery()}
	case unheard != "":
		return Step{Obstacle: "its recovery waits to hear from " + unheard}
	case f.isUnwitnessed() && (!f.Record.Voids || f.Record.VoidAbove >= height):
		return Step{Obstacle: whyUnwitnessed(f)}
	case !believed:
		// Only the time in which the operator is told of a claim may make its round credible.
		m.accusing, m.accused = m.accusing+min(now.Sub(m.accused), Poll), now
		if suspect, found := f.suspect(); found {
			return Step{Obstacle: fmt.Sprintf("%s claims a round far beyond the others: unless its remote signer has used those rounds it is lying, "+
				"and the recovery must be repeated without it", f.Open[suspect].Name)}
		}
		return Step{Obstacle: "over a third of the power has recovered in a far round, and this recovery follows the furthest from there by six rounds a minute: wait for it"}
	}
	m.blindThrough, m.accusing = 0, 0
	return Step{Action: Resume, Height: height, Bars: BarsAfter(furthest)}
}

// dispel is for a whole record without a memo, as after a reboot, when the whole disk may have been rolled back. While some
// validators are silent it begins a recovery only after a wait, since they may yet show more. If over a sixth of the power
// stays silent or does not vote, and the chain needs the key, it waits for them or for its operator.
func (m *Machine) dispel(f *Facts) Step {
	step := m.sitOut(f, f.Bounded, Settle)
	if step.Action == Settle && step.Height < f.Settled {
		return step
	}
	step.Action = Wait
	// A key that is a quorum by itself may have decided any number of heights unseen, so no recovery could guard it.
	if f.Open.Power(f.Self) >= f.Open.Quorum() && f.AllTestified {
		return Step{State: Recovering, Action: Settle}
	}
	height, onlyHere := f.Newest+1, !f.EnoughTestified && f.MayEndEra
	if !f.EnoughTestified && !onlyHere {
		return step
	}
	// The first answers count. Later ones show the openings of those who have rebooted
	// with this one, and each key would open two rounds beyond the last.
	if round, known := f.lastQuorumRound(); known && m.reach.Height != height {
		m.reach = signer.Position{Height: height, Round: round}
	}
	if m.reach.Height != height || !onlyHere && !f.AllTestified && !f.WaitedOut {
		return step
	}
	step.State, step.Action, step.Height, step.Bars = Recovering, ResumeUnattended, height, BarsAfter(m.reach.Round)
	if onlyHere {
		step.Bars[1] = 0 // An opening there could contradict what the key has signed with the next roster.
	}
	return step
}

// relock is the second half of either recovery. A precommit that the key has forgotten may still complete a
// decision, for as long as another validator can precommit in a barred round. So the key's
// opening draws them all past those rounds, and then they are asked again. If a block
// has been decided, or ever can be there, it is the latest valid block that they show.
//
// That also draws them to the [signer.SpendingRound]. If the height is decided first, all this is done again at the next.
//
// It waits for its own opening too. Until a remote signer has signed that, the bar may still rise.
func relock(f *Facts) Step {
	barred := f.lastBarred()
	step, opening := Step{State: Recovering, Height: barred.Height}, signer.Position{Height: barred.Height, Round: barred.Round + 1, Step: signer.Precommit}
	switch unheard := f.unheardSince(barred); {
	case f.Newest >= barred.Height:
		step.Action = Forgo
	case opening.After(f.Peers[f.Self].Furthest):
		step.Obstacle = fmt.Sprintf("its recovery waits for the key to sign in round %d", opening.Round)
	case unheard == "" || f.Record.Unattended && power.HidesNoQuorum(f.Open, f.passedOrForgot):
		if step.Action = Relock; f.Record.BarredRounds[1] > 0 && !f.spentAhead() {
			step.Action = RelockHere
		}
	default:
		step.Obstacle = fmt.Sprintf("its recovery waits for %s to vote beyond round %d", unheard, barred.Round)
	}
	return step
}

// GoneFlag returns the flag of recover-signer that names some validators, fit to paste into a shell. Its value is a line of CSV.
func GoneFlag(names []string) string {
	var line strings.Builder
	_ = csv.NewWriter(&line).WriteAll([][]string{names}) // A builder takes everything.
	return "--gone " + printable.ShellWord(strings.TrimSuffix(line.String(), "\n"))
}

func whyUnwitnessed(f *Facts) string {
	flags := fmt.Sprint("--void-above ", f.Newest)
	if names := power.NamesBut(func(validator int) bool { return !f.isGone(validator) }, f.Open); names != nil {
		flags += " " + GoneFlag(names)
	}
	return fmt.Sprintf("two thirds of the power have lost their records or are gone, so later blocks than %d, the newest that any node shows, may have receipts. "+
		"Bring back any disk or follower that has them. If there is none, stop the node, run 'megablock recover-signer %s' and start it", f.Newest, flags)
}
