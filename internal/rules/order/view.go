package order

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/bundle"
)

// A View is what a dry run needs of a state. It never changes, and stays usable when the state moves on.
type View struct{ state *State }

// View returns that of the last height applied.
func (s *State) View() View {
	frozen := *s
	frozen.window, frozen.payers = nil, nil // The rest is only ever replaced.
	return View{&frozen}
}

// Height returns the last height that it has.
func (v View) Height() format.Height { return v.state.height }

// Holdings returns those that the next height starts from.
func (v View) Holdings() bundle.Holdings { return v.state.backlog.Holdings.Under(v.state.Charter()) }

// Try is [State.Try], but takes a reference for unused while the transaction that holds it is pending. That may never run.
func (v View) Try(time int64, tx *format.Tx) format.Outcome {
	outcome := v.state.Try(time, tx)
	if outcome.Code != format.CodeDuplicate {
		return outcome
	}
	holder := v.state.backlog.holderOf(tx.Reference())
	if holder == nil {
		return outcome
	}
	t := v.state.sit(time)
	t.free(holder)
	return v.state.try(t, tx)
}

// holderOf returns the pending transaction that has an account's reference, or nil.
func (b *Backlog) holderOf(account format.Address, reference uint64) *format.Tx {
	holds := func(tx *format.Tx) bool {
		holder, used := tx.Reference()
		return used == reference && holder == account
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
