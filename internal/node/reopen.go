package node

import (
	"context"
	"errors"
	"sync/atomic"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/lane"
)

const (
	// drainHeights is how long before it steps out a validator takes no new work. By then what it
	// has admitted is settled, and the others know that it passes its turn.
	drainHeights = 4
	// turnHeights is the part of a notice over which the nodes take turns at opening themselves again.
	turnHeights = genesis.Notice - 4*drainHeights
)

var (
	errNewKeys        = errors.New("the charter has replaced this validator's keys by those that were waiting")
	errNewApplication = errors.New("the council has added an application")
)

// reopens reports whether a run has ended only because the node must be put together anew.
func reopens(err error) bool {
	return errors.Is(err, errNewKeys) || errors.Is(err, errNewApplication) || errors.Is(err, genesis.ErrNoRoom)
}

// lacksApplication reports whether a charter has added one since the node was opened.
func (n *node) lacksApplication() bool {
	return len(n.book.Newest().Applications) > len(n.genesis.Applications)
}

// turnOf returns the height after which a slot's node opens itself again for the applications that a charter adds.
// The turns are as long as the powers are large, so that a quorum stays. A follower's slot is -1.
// A validator without power goes first too, since that charter may give it some.
func turnOf(c *genesis.Charter, roster genesis.Roster, slot int) format.Height {
	before := roster.Sum(func(other int) bool { return other < slot && roster[slot].Power > 0 })
	return c.Start - genesis.Notice + 2*drainHeights + format.Height(float64(before)/float64(roster.Total())*turnHeights)
}

// stepsOut reports whether a slot's validator should take no new work once a height is decided: whether it is about to open
// itself again, to change its keys or to leave, and others will stay that clients can turn to.
func stepsOut(c *genesis.Charter, addsApplication bool, roster genesis.Roster, slot int, decided format.Height) bool {
	goes := func(other int) bool {
		turn := turnOf(c, roster, other)
		return addsApplication && decided+drainHeights >= turn && (decided <= turn || other == slot) ||
			decided+drainHeights >= c.Start-1 && other < len(c.Roster) && c.Roster[other].NodeKey != roster[other].NodeKey
	}
	return slot >= 0 && goes(slot) && roster.Sum(func(other int) bool { return !goes(other) }) >= roster.Blocking()
}

// awaitTurn ends the run in time for an application that is added. Before that, and before any other planned absence, it has the validator step out.
func (n *node) awaitTurn(ctx context.Context) error {
	slot, _ := n.book.Holder(n.validator.NodeKey)
	for wait.Sleep(ctx, genesis.MinBlockInterval) {
		lacks, c, roster, decided := n.lacksApplication(), n.book.Newest(), n.book.Now(), n.book.Reached()
		if lacks && decided >= turnOf(c, roster, slot) {
			return errNewApplication
		}
		n.steppingOut.Store(stepsOut(c, lacks, roster, slot, decided))
	}
	return nil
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
