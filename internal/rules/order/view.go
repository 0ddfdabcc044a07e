package order

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/bundle"
	"tidewater.example/megablock/internal/rules/order/keyset"
)

// A View is what a dry run needs of a state. It never changes, and stays usable when the state moves on.
type View struct{ state *State }

// View returns that of the last height applied, for trying one transaction.
func (s *State) View(tx *format.Tx) View {
	frozen := *s
	if frozen.keys = (keyset.Keys{}); tx.IsKeyed() {
		frozen.keys = s.keys.Only(tx.KeyTag())
	}
	frozen.window, frozen.payers = nil, nil // The rest is only ever replaced.
	return View{&frozen}
}

// Height returns the last height that it has.
func (v View) Height() format.Height { return v.state.height }

// Holdings returns those that the next height starts from.
func (v View) Holdings() bundle.Holdings { return v.state.backlog.Holdings.Under(v.state.Charter()) }

// Try is [State.Try], but takes a reference or a key for unused while the transaction that holds it is pending. That may never run.
func (v View) Try(time int64, tx *format.Tx) format.Outcome {
	outcome := v.state.Try(time, tx)
	if outcome.Code != format.CodeDuplicate {
		return outcome
	}
	payment, _ := tx.Payment()
	holder := v.state.backlog.holderOf(payment)
	if holder == nil {
		return outcome
	}
	t := v.state.sit(time)
	t.free(holder)
	return v.state.try(t, tx)
}

// holderOf returns a pending transaction that has an account's reference or key, or nil.
func (b *Backlog) holderOf(payment format.Subject) *format.Tx {
	holds := func(tx *format.Tx) bool {
		own, ok := tx.Payment()
		return ok && own == payment
	}
	for waiting := range b.Waiting.All() {
		if holds(waiting.Tx) {
			return waiting.Tx
		}
	}
	for _, queue := range b.Queues {
		for _, segment := range queue {
			for _, tx := range segment.Txs {
				if holds(tx) {
					return tx
				}
			}
		}
	}
	return nil
}
