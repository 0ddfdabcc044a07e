// Package hook makes a validator or an application misbehave on cue. The trial
// binary runs in place of the product's where a workload needs that, with the
// same code inside and these hooks around it.
//
// The cues come through a [Panel].
package hook

import (
	"fmt"
	"slices"
	"sync/atomic"
	"unsafe"

	"tidewater.example/megablock/cmd/trial/internal/machine"
	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
)

// MaxEntries bounds the spike entries that can act on one application in one run.
const MaxEntries = 64

// A Panel is one validator's switches and counters: a file that the rig, the
// validator and its applications all map into memory. So a cue takes effect at
// once, looking for one costs a single load, and counts outlive SIGKILL.
type Panel struct {
	// Validator is the index in the genesis, set before any process starts.
	Validator uint32

	modes [6]modePanel // by position in workload.Modes
	apps  [workload.AppCount]appPanel
}

type modePanel struct {
	on    atomic.Bool
	deeds atomic.Uint64
}

type appPanel struct {
	diverge atomic.Bool
	wrong   atomic.Uint64 // results computed wrongly
	count   uint32        // of entries
	entries [MaxEntries]entry
}

// An entry is one of a workload's spike entries, as one application sees it.
type entry struct {
	Cost
	owed atomic.Int32 // spikes that have started and not yet found a call to slow
}

// A Cost is what one spike entry does to an application.
type Cost struct {
	Phase, Index int
	Millis       workload.Millis
	CPU          bool
	Carrier      format.Address // if not zero, each call from this sender pays
}

// OpenPanel maps the panel in a validator's home for as long as the process
// lives, and creates it if need be.
func OpenPanel(home config.Home) (*Panel, error) {
	memory, err := machine.Share(home.Path("trial.panel"), unsafe.Sizeof(Panel{}))
	return (*Panel)(memory), err
}

func (p *Panel) mode(mode workload.Mode) *modePanel {
	return &p.modes[slices.Index(workload.Modes, mode)]
}

// SetMode makes the validator Byzantine in one way, or honest in it again.
func (p *Panel) SetMode(mode workload.Mode, on bool) { p.mode(mode).on.Store(on) }

// In reports whether the validator is to be Byzantine in this way now.
func (p *Panel) In(mode workload.Mode) bool { return p.mode(mode).on.Load() }

// Did counts one deed of a mode: a conflicting message sent, a batch withheld,
// a transaction injected or a lie told.
func (p *Panel) Did(mode workload.Mode) { p.mode(mode).deeds.Add(1) }

// Deeds returns the count of [Panel.Did].
func (p *Panel) Deeds(mode workload.Mode) uint64 { return p.mode(mode).deeds.Load() }

// SetDiverge makes an application compute wrong results, or stop doing so.
func (p *Panel) SetDiverge(app workload.App, on bool) { p.apps[app].diverge.Store(on) }

// Wrong returns how many wrong results an application has computed.
func (p *Panel) Wrong(app workload.App) uint64 { return p.apps[app].wrong.Load() }

// AddCost tells an application of a spike entry, before its process starts. It
// returns the function that starts one such spike.
func (p *Panel) AddCost(app workload.App, cost Cost) (start func(), err error) {
	a := &p.apps[app]
	if a.count == MaxEntries {
		return nil, fmt.Errorf("%s is named in more than %d spike entries", app, MaxEntries)
	}
	e := &a.entries[a.count]
	e.Cost = cost
	a.count++
	return func() { e.owed.Add(1) }, nil
}
