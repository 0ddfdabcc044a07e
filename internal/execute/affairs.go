package execute

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/order"
)

// Standing returns what the newest height says of an account, and of one of its references.
func (x *Executor) Standing(subject format.Subject) order.Standing {
	x.stateMu.RLock()
	defer x.stateMu.RUnlock()
	return x.state.Standing(subject)
}

// Agenda returns the operators' votes after the newest height.
func (x *Executor) Agenda() order.Agenda {
	x.stateMu.RLock()
	defer x.stateMu.RUnlock()
	return x.state.Agenda()
}

// Formats returns the newest that each validator has declared.
func (x *Executor) Formats() order.Formats {
	x.stateMu.RLock()
	defer x.stateMu.RUnlock()
	return x.state.Formats()
}

// IsUnnamed reports whether no manifest has given an application's root yet.
func (x *Executor) IsUnnamed(part format.Part) bool { return x.current().isUnnamed(part) }
