package execute

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/order"
)

// Row returns an account's row after the newest height, or nil if it has none, and that height.
func (x *Executor) Row(account format.Address) (*format.Row, format.Height) {
	x.stateMu.RLock()
	defer x.stateMu.RUnlock()
	return x.state.Row(account), x.state.Height()
}

// Agenda returns the operators' votes after the newest height.
func (x *Executor) Agenda() order.Agenda {
	x.stateMu.RLock()
	defer x.stateMu.RUnlock()
	return x.state.Agenda()
}

// IsUnnamed reports whether no manifest has given an application's root yet.
func (x *Executor) IsUnnamed(part format.Part) bool { return x.current().isUnnamed(part) }
