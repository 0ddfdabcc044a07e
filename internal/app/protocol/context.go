package protocol

import (
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A Place is where a leg stands in a bundle. Few applications ask for a [format.Context],
// so the node keeps what it would take to make one, and encodes it only for those.
type Place struct {
	Tx      *format.Tx // nil for a single
	Leg     int
	Outputs format.Outputs // of the legs before
}

// Equal reports whether two places give the same context.
func (p Place) Equal(other Place) bool {
	if p.Tx == nil || other.Tx == nil {
		return p.Tx == other.Tx
	}
	return p.Leg == other.Leg && (p.Tx == other.Tx || p.Tx.ID == other.Tx.ID) && p.Tx.FedAlike(p.Leg, p.Outputs, other.Outputs)
}

// EncodedContext returns the leg's Context, or the one that its Place gives, or nil.
func (l *Leg) EncodedContext() []byte {
	if l.Place.Tx == nil {
		return l.Context
	}
	return l.Place.Tx.Context(l.Place.Leg, l.Place.Outputs).Append(nil)
}

// addContexts is for an application that asks for them. Before format 4 no leg had one, so none gets one there.
func (t *Terms) addContexts(request *ExecuteRequest) {
	given := t == nil || t.Book.At(request.Height).Format >= genesis.Format4
	request.Items = slices.Clone(request.Items)
	for i := range request.Items {
		if item := &request.Items[i]; !item.Single {
			item.Legs = slices.Clone(item.Legs)
			for j := range item.Legs {
				if leg := &item.Legs[j]; given {
					leg.Context = leg.EncodedContext()
				} else {
					leg.Context = nil
				}
			}
		}
	}
}
