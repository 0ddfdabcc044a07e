package node

import (
	"errors"
	"sync/atomic"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/lane"
)

// drainHeights is how long before it steps out a validator takes no new work. By then what it
// has admitted is settled, and the others know that it passes its turn.
const drainHeights = 4

var errNewKeys = errors.New("the charter has replaced this validator's keys by those that were waiting")

// reopens reports whether a run has ended only because the node must be put together anew.
func reopens(err error) bool {
	return errors.Is(err, errNewKeys) || errors.Is(err, errNewConfig) || errors.Is(err, genesis.ErrNoRoom)
}

// stepsOut reports whether a slot's validator should take no new work once a height is decided, unless it holds
// its next keys: whether its keys are about to retire, and others will surely stay that clients can turn to.
func stepsOut(c *genesis.Charter, roster genesis.Roster, slot int, decided format.Height) bool {
	goes := func(other int) bool {
		return decided+drainHeights >= c.Start-1 && other < len(c.Roster) && c.Roster[other].NodeKey != roster[other].NodeKey
	}
	return slot >= 0 && goes(slot) && roster.Sum(func(other int) bool { return !goes(other) }) >= roster.Blocking()
}

// closed returns why the validator admits nothing, or nil.
func (n *node) closed() error {
	switch {
	case n.steppingOut.Load():
		return lane.ErrSteppingOut
	case n.diskLow.Load():
		return lane.ErrDiskLow
	}
	return nil
}

// A yieldingChain passes its first turns at a height while its validator steps out.
type yieldingChain struct {
	engine.Chain
	steppingOut *atomic.Bool
}

func (c yieldingChain) Declines(round int, lags bool) bool {
	return round <= 1 && c.steppingOut.Load() || c.Chain.Declines(round, lags)
}
