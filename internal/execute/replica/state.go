package replica

import (
	"errors"
	"fmt"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

const (
	// restoreLag is how far behind its node a running copy must be before catch-up is asked for a newer state.
	restoreLag = 8
	// A replay hashes only at checkpoints. One comes after so many heights or items
	// at the latest, since until then the application holds all their writes.
	checkpointHeights = 64
	checkpointItems   = 1 << 20
)

// A phase is where a copy is in its life. A fault of its process takes it from any phase back to the first,
// and so does a state that catch-up has replaced.
//
//	absent -> found -> restoring -> following -> halted
//	                       |            |
//	                       +------------+-> diverged
type phase int

const (
	absent    phase = iota // the process has not answered
	found                  // it has said what state it has, which the node may have yet to reach
	restoring              // that state is checked against history, unless catch-up replaces it
	following              // the copy has a session, and runs the decided heights; only those, while it dissents
	diverged               // it has got a committed height wrong, and only another process can go on
	halted                 // it has done all that it must at the halt height
)

// A state is all that the driver's next action depends on.
type state struct {
	phase   phase
	program protocol.Info // what the process said when it was found

	// The settings.
	singlesOnly, archive bool
	halt                 format.Height
	// Reads reach readHeights below the newest height, and are promised to reach promisedHeights.
	readHeights, promisedHeights format.Height

	// The node's heights: see [Node].
	node, newest, missed format.Height

	// The process has been given the state after committed, and the session's head is the state after head.
	committed, head format.Height
	dissent         format.Height // the committed height that the copy got wrong, or zero
	lacksRules      error         // unless nil, why the program cannot run the height above the head
	offered         bool          // catch-up has been offered the copy at its present height, and has left it
	refusesBacklog  bool          // see [driver.tryBacklog]

	// A replay is under way while replayed is above the head. It has run so many items, and ends at checkpoint.
	replayed, checkpoint format.Height
	replayedItems        int

	// slowCommits is the verdict of a [commitPace]. While a commit is under way in the background, the head may go on to goesOnTo.
	slowCommits, committing bool
	goesOnTo                format.Height
	maxLag                  format.Height // see [genesis.Book.MaxLag]
}

// A verb is something that the driver can do.
type verb int

const (
	connect      verb = iota // ask the process what state it has
	refuse                   // give the process up for a reason, and connect again
	awaitNode                // wait until the node has applied the height
	identify                 // compare the process's first root with the one that this node saw
	restore                  // offer the copy to catch-up, which may replace its state at the height
	passBacklog              // have catch-up replace a state whose backlog the program refuses
	open                     // check the state against history, and begin a session
	run                      // run the next height with its root, and make it the head
	replay                   // run the next height without a root, on the way to a checkpoint at the height
	seal                     // compute the root of what has been replayed, and make that the head
	commit                   // have the process commit the oldest head that it has not
	beginCommit              // do the same in the background, and let the head go on to the height meanwhile
	beginSkip                // like beginCommit, but for the newest head
	goOn                     // run the next height, unless that commit ends first
	endCommit                // wait for that commit
	drain                    // run what stays queued at the halt height
	awaitRestart             // wait for another process
)

// An action is a verb, with the height or the reason that some verbs take.
type action struct {
	verb   verb
	height format.Height
	reason error
}

// next returns what the driver must do. It reads no clock, and changes nothing.
func next(s state) action {
	switch s.phase {
	case absent:
		return action{verb: connect}
	case found:
		return s.whenFound()
	case restoring:
		return s.whenRestoring()
	case following:
		return s.whenFollowing()
	case diverged, halted:
		return action{verb: awaitRestart}
	}
	panic(fmt.Sprintf("replica: unknown phase %d", s.phase))
}

var (
	errCannotUndo = errors.New("it cannot undo work, and the genesis does not mark it singles_only")
	errFounding   = fmt.Errorf("%w: it is making its first state", protocol.ErrUnavailable)
)

func (s state) whenFound() action {
	switch p := s.program; {
	case !p.Bundles && !s.singlesOnly:
		return action{verb: refuse, reason: errCannotUndo}
	case p.Height > s.halt: // It would answer reads by the rules from before the upgrade.
		return action{verb: refuse, reason: fmt.Errorf("it has the state of height %d, which lies beyond halt_height", p.Height)}
	case p.Height > s.node:
		return action{verb: awaitNode, height: p.Height}
	}
	return action{verb: identify}
}

func (s state) whenRestoring() action {
	switch p := s.program; {
	case s.refusesBacklog:
		return action{verb: passBacklog}
	case p.Height < s.node && !s.offered:
		return action{verb: restore, height: p.Height}
	case p.IsFounding():
		return action{verb: refuse, reason: errFounding}
	case p.NeedsSnapshot:
		return action{verb: refuse, reason: fmt.Errorf("it has lost its state of height %d, and waits for a snapshot: see its log", p.Height)}
	case p.LacksRules():
		return action{verb: refuse, reason: fmt.Errorf("it is at height %d, and its program has the rules from height %d on", p.Height, p.RulesFrom)}
	case s.lacksRules != nil:
		return action{verb: refuse, reason: s.lacksRules}
	}
	return action{verb: open}
}

func (s state) whenFollowing() action {
	// A dissenting copy runs each height up to the one that it got wrong. A snapshot would hide what has gone wrong, and a replay would not show where.
	careful := s.head < s.dissent
	switch {
	case s.committing && s.head < s.goesOnTo && s.lacksRules == nil:
		return action{verb: goOn}
	case s.committing:
		return action{verb: endCommit}
	case s.replayed > s.head && s.replayed < s.checkpoint && s.replayedItems < checkpointItems:
		return action{verb: replay, height: s.checkpoint}
	case s.replayed > s.head:
		return action{verb: seal}
	case s.committed < s.head:
		return s.commitHead()
	case s.committed >= s.halt:
		return action{verb: drain}
	case s.lacksRules != nil:
		return action{verb: refuse, reason: s.lacksRules}
	case s.node <= s.head:
		return action{verb: awaitNode, height: s.head + 1}
	case s.node > s.head+restoreLag && !careful && !s.offered:
		return action{verb: restore, height: s.head}
	}
	if checkpoint, replays := s.nextCheckpoint(); replays && !careful && s.maySkipHeights() {
		return action{verb: replay, height: checkpoint}
	}
	return action{verb: run}
}

// maySkipHeights reports whether the process may be given fewer than all heights to commit. The others cannot be read.
func (s state) maySkipHeights() bool { return !s.singlesOnly && !s.archive }

// commitHead chooses between a commit that the driver waits for, and one during which the head goes on.
//
// A commit first waits for history's disk. Were the next height to wait as well, its receipts would be that much later, and a disk
// that takes longer than a height would leave the copy ever further behind. So near the tip the head goes on, and one sync covers
// all that it has run. Each of those heights is still committed, unless the process itself is too slow for that: see [commitPace].
func (s state) commitHead() action {
	// A copy that is much further behind than a replay leaves it may be better off with a snapshot.
	near := s.node <= s.head+2*s.readHeights
	switch {
	case s.singlesOnly || s.dissent != 0:
		return action{verb: commit}
	case s.slowCommits && near && s.maySkipHeights():
	case s.newest <= s.committed+s.maxLag:
		return action{verb: beginCommit, height: min(s.committed+s.maxLag, s.halt)}
	default:
		return action{verb: commit}
	}
	// The head stops at a landmark, which importers ask for, and before the versions that wait for a commit are many.
	end := min(s.head+s.readHeights, s.halt)
	if landmark := protocol.Landmark(end); landmark > s.head {
		end = landmark
	}
	return action{verb: beginSkip, height: end}
}

// nextCheckpoint returns the next height whose root the copy must keep, and whether to get
// there by a replay, which hashes nothing on the way and sends no reports.
//
// Reads reach some way below the newest height. An application that was late may have been
// late everywhere. But the heights that the node itself missed were run by a quorum, which
// answers for the older of them.
func (s state) nextCheckpoint() (checkpoint format.Height, replays bool) {
	missed, readable := s.head < s.missed, s.readHeights
	if missed {
		readable = s.promisedHeights
	}
	if s.newest <= s.head+readable+1 {
		return s.head + 1, missed
	}
	return min(s.head+checkpointHeights, s.newest-readable-1, s.halt), true
}
