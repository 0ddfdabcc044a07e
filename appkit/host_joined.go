package appkit

import (
	"cmp"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// passPurse runs the legs of a single, each with the purse that the one before has left, and appends their outputs. It returns
// the leg that is rejected, if any. Several legs end exactly as a bundle of them would, so the last must leave the purse empty.
func (r *runner) passPurse(item *protocol.Item, outputs []format.Output, run func(protocol.Leg) (format.Purse, *Rejection)) (_ []format.Output, leg int, _ *Rejection) {
	var purse format.Purse
	for i, in := range item.Legs {
		var rejection *Rejection
		if in.Purse = purse; r.app.Context && !isAlone(item) {
			in.Context = r.joinedContext(item, i)
		}
		if purse, rejection = run(in); rejection != nil {
			return outputs, i, rejection
		}
		outputs = append(outputs, r.output())
	}
	if !purse.IsEmpty() {
		code, reason := purse.Leftover()
		return outputs, len(item.Legs) - 1, &Rejection{code, reason}
	}
	return outputs, 0, nil
}

// joinedContext returns the context that a leg would have in a bundle. Joined legs have no feeds, so their item holds all of it.
func (r *runner) joinedContext(item *protocol.Item, leg int) []byte {
	c := format.Context{Leg: leg, Legs: make([]format.SignedLeg, len(item.Legs))}
	for i, in := range item.Legs {
		c.Legs[i] = format.SignedLeg{Leg: format.Leg{App: r.app.Name, Call: in.Call}, Actor: *cmp.Or(in.Sender, &item.Sender)}
	}
	return c.Append(nil)
}

// isAlone reports whether an item is a single of one leg.
func isAlone(item *protocol.Item) bool { return item.Single && len(item.Legs) == 1 }

// runJoined is [execution.runItem] for a single of several legs.
func (e *execution) runJoined(item *protocol.Item) {
	outputs, leg, rejection := e.runner.passPurse(item, e.outputs.Take(len(item.Legs)), func(leg protocol.Leg) (format.Purse, *Rejection) {
		if e.trace {
			e.result.Writes = append(e.result.Writes, nil)
		}
		return e.runLeg(item, leg)
	})
	if rejection != nil {
		e.result.Code, e.result.Reason, e.result.Leg, e.result.Effects = rejection.Code, rejection.Reason, uint8(leg), 0
		return
	}
	e.result.Outputs = format.Outputs(outputs).OrNil()
}
