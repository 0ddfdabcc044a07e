package order

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/rules/bundle"
)

// checkSuspension rejects a transaction with a leg for a suspended application.
func checkSuspension(c *genesis.Charter, tx *format.Tx, parts ...format.Part) format.Outcome {
	for leg, part := range parts {
		if c.Applications[part].Suspended {
			return format.Reject(leg, format.CodeSuspended, "the council has suspended "+tx.Legs[leg].App)
		}
	}
	return format.Outcome{}
}

// withoutSuspended ends the waiting bundles of suspended applications, at the height that suspends them. No more come after it.
func (o *Ordering) withoutSuspended(w Waiting, c *genesis.Charter) Waiting {
	if c.Start != o.Height {
		return w
	}
	removal := w.removal()
	for b := range w.All() {
		if outcome := checkSuspension(c, b.Tx, b.Parts...); outcome.Status != format.Applied {
			o.drop([]*bundle.Bundle{removal.take(b.Position)}, outcome)
		}
	}
	return removal.result()
}
