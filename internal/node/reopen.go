package node

import (
	"crypto/tls"
	"errors"
	"maps"
	"sync/atomic"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/engine"
	"tidewater.example/megablock/internal/lane"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/relay/pass"
)

// drainHeights is how long before it steps out a validator takes no new work. By then what it
// has admitted is settled, and the others know that it passes its turn.
const drainHeights = 4

var (
	errNewKeys = errors.New("the charter has replaced this validator's keys by those that were waiting")
	errNewSlot = errors.New("the charter has added this validator's keys under another name")
)

// reopens reports whether a run has ended only because the node must be put together anew.
func reopens(err error) bool {
	return errors.Is(err, errNewKeys) || errors.Is(err, errNewSlot) || errors.Is(err, errNewConfig) || errors.Is(err, genesis.ErrNoRoom)
}

// inForce is what a node runs with: its files as of its start, and what it has since taken from them. A reopening
// keeps that, since it comes on all nodes at once, and a file may be faulty or meant for the next restart.
type inForce struct {
	config      config.Config
	unlisted    bool // see [terms]
	certificate *tls.Certificate
	pass        *pass.Pass
	continuity  uint64 // of the engine that has closed
}

// note records a change of what is in force.
func (n *node) note(change func(*inForce)) {
	for {
		old := n.inForce.Load()
		changed := *old
		if change(&changed); n.inForce.CompareAndSwap(old, &changed) {
			return
		}
	}
}

// noteSection keeps a file's section for an application that the council has added since the start, or may add. The file may have none.
func (n *node) noteSection(name string, file config.Config) {
	n.note(func(f *inForce) {
		sections := map[string]config.Application{}
		maps.Copy(sections, f.config.Applications)
		delete(sections, name)
		if section, given := file.Applications[name]; given {
			sections[name] = section
		}
		f.config.Applications = sections
	})
}

// stepsOut reports whether a slot's validator should take no new work once a height is decided, unless it holds
// its next keys: whether its keys are about to retire, and others will surely stay that clients can turn to.
func stepsOut(c *genesis.Charter, roster genesis.Roster, slot int, decided, drain format.Height) bool {
	goes := func(other int) bool {
		return decided+drain >= c.Start-1 && other < len(c.Roster) && c.Roster[other].NodeKey != roster[other].NodeKey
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
