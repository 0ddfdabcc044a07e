package appkit

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// A Stepper runs legs one at a time, on one draft that stays open. It is an experiment.
type Stepper struct{ e *execution }

// Step returns a stepper on a version.
func (h *Host) Step(parent protocol.Version, height format.Height, time int64) (*Stepper, error) {
	draft, err := h.store.Begin(parent, 0, 4096)
	return &Stepper{&execution{runner: newRunner(&h.app, h.log, height, time), draft: draft}}, err
}

// Run runs the next leg of the current item.
func (s *Stepper) Run(sender Address, leg protocol.Leg) (format.Purse, *Rejection) {
	return s.e.runner.runLeg(s.e.draft, sender, leg, false)
}

// EndItem keeps or undoes the legs since the last.
func (s *Stepper) EndItem(keep bool) { s.e.draft.EndItem(keep) }

// Discard ends the stepper.
func (s *Stepper) Discard() { s.e.draft.Discard() }
