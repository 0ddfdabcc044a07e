package execute

import (
	"fmt"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/rules/report"
)

// miss tells the other validators at once why this node refuses a proposal,
// since the next round's proposer needs to know.
func (x *Executor) miss(a *replica.Replica, height format.Height, tasks []*replica.Task) {
	a.Miss(height, tasks)
	x.network.Broadcast(ReportTopic, report.Encode([]report.Standing{a.Standing(false, x.Ready())}))
}

// A reliance is the evidence on which a proposer expects a quorum to confirm an
// application's sub-block. Its own copy says nothing about theirs, and one
// sub-block that they cannot confirm fails the round for every application.
//
// It is a guess and decides no result. A dispute stops the height whatever it is.
type reliance int

const (
	onOwnCopy    reliance = iota // whatever this node's copy runs in time
	onNewReports                 // whatever a quorum reports in time
	onOldReports                 // the segments that a quorum has reported already
	onNothing                    // an empty sub-block, which needs no copy anywhere
)

func (r reliance) takesNewWork() bool { return r == onOwnCopy || r == onNewReports }

func relianceOn(a *replica.Replica, height format.Height, round int) reliance {
	onTime, missed := a.Timeliness(height)
	return chooseReliance(height, round, a.Part, onTime, missed)
}

// chooseReliance is given what validators say of their copies: whether a quorum is
// on time, and whether anyone has refused a proposal of this height for want of one.
//
// Without a quorum on time, new work is offered in half the rounds. That costs the
// proposer's patience and no round, and it is how late copies show that they are well.
//
// A refusal may mean that liars show their reports to proposers alone, so that only
// an empty sub-block can commit. Every second round has that. But the refusal may
// itself be a lie. So the other rounds draw lots for each application, and sooner or
// later one leaves out those that hang and keeps those that are slandered.
func chooseReliance(height format.Height, round int, part format.Part, onTime, missed bool) reliance {
	missed = missed && round > 0
	if onTime && !missed {
		return onOwnCopy
	}
	// A hash, so that no share of the proposers' turns holds all of an application's lots.
	drawn := format.Sum(fmt.Append(nil, height, round, part))[0]%2 == 0
	switch {
	case missed && (!drawn || (int(height)+round)%2 == 0):
		return onNothing
	case drawn:
		return onNewReports
	default:
		return onOldReports
	}
}
