package execute

import "tidewater.example/megablock/format"

// Status is a view of the executor for operators.
type Status struct {
	Height       format.Height // of the node's own state
	Newest       format.Height // the highest known to be decided
	Ready        bool          // see [Executor.Ready]
	Applications []ApplicationStatus
}

// ApplicationStatus is a view of one application.
type ApplicationStatus struct {
	Name    string
	Running bool
	// CaughtUp says that it has replayed what it missed before it began to run. It
	// stays so if it is slow afterwards.
	CaughtUp bool
	// Height is the newest that this node's copy answers queries at, and Durable
	// the newest that it would come back with.
	Height, Durable format.Height
	// Segments, Singles and Bundles count what is ordered for it and not settled,
	// which is the same on every node.
	Segments, Singles, Bundles int
	Holdings                   map[string]uint64

	// Dissenting says that this node's result differs from a committed one, and
	// Disputed that no result can reach a quorum.
	Dissenting, Disputed bool
	Alarm                *Alarm // the details, if this node has them
}

// An Alarm tells the operator where validators parted.
type Alarm struct {
	Height format.Height
	// Transaction is the first on which this node differs from a peer, or zero if
	// no peer could say.
	Transaction format.ID
	Evidence    string // the file that [Replay] takes
}

// Status returns a view of the executor now.
func (x *Executor) Status() Status {
	x.stateMu.RLock()
	height, backlog := x.state.Height(), x.state.Backlog()
	x.stateMu.RUnlock()

	status := Status{Height: height, Newest: max(height, x.source.Newest()), Ready: x.Ready()}
	for part, a := range x.apps {
		s := a.status()
		s.Segments, s.Holdings = len(backlog.Queues[part]), backlog.Holdings.Of(a.part)
		for _, segment := range backlog.Queues[part] {
			s.Singles += len(segment.Txs)
		}
		for _, b := range backlog.Waiting {
			if b.Apps.Has(a.part) {
				s.Bundles++
			}
		}
		status.Applications = append(status.Applications, s)
	}
	return status
}

// isNear reports whether a driver at height is as close to the node as one that keeps up.
func (x *Executor) isNear(height format.Height) bool { return height+leadHeights >= x.Height() }

func (a *application) status() ApplicationStatus {
	a.mu.Lock()
	defer a.mu.Unlock()
	return ApplicationStatus{
		Name: a.Name, Running: a.session != nil, CaughtUp: a.caughtUp, Height: a.committed, Durable: a.durable,
		Dissenting: a.dissent != 0, Disputed: len(a.tally.Disputed()) > 0, Alarm: a.alarm,
	}
}
