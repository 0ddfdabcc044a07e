package execute

import (
	"errors"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/protocol"
)

// Why a transaction is not admitted, or a read not answered.
var (
	ErrOrdered      = errors.New("already ordered")
	ErrWrongNetwork = errors.New("meant for another network")
	ErrExpired      = errors.New("expired")
	ErrTooEarly     = errors.New("expiry is more than a window ahead")
	ErrCatchingUp   = errors.New("catching up")
	ErrDissenting   = errors.New("this node's result differs from the committed one")
	ErrUnavailable  = errors.New("application is not running")
)

// A TurnedAwayError is the outcome that ordering would give a transaction: a
// rejection, or a refusal that may pass.
type TurnedAwayError struct{ Outcome format.Outcome }

func (e *TurnedAwayError) Error() string { return e.Outcome.String() }

// A Trace is what a transaction would do on top of a height.
type Trace struct {
	Height  format.Height
	Outcome format.Outcome
	Legs    []LegTrace // the legs that ran
}

// A LegTrace is what one leg did. A rejected leg has no Out.
type LegTrace struct {
	App     string
	In, Out format.Purse
	Writes  []protocol.Write
}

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
