package main

import (
	"context"
	"fmt"
	"io"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/printable"
)

// A chargeView is the credit that a transaction costs, or else why that is not known.
type chargeView struct {
	Charge *uint64 `json:"charge,omitempty"`
	// ForRows comes on top, if the transaction's accounts had no rows. Before charter format 3, no receipt shows whether they had.
	ForRows uint64 `json:"charge_if_new_row,omitempty"`
	Unknown string `json:"charge_unknown,omitempty"`
}

// writeCharge says nothing of what is free.
func (v chargeView) writeCharge(w io.Writer) {
	switch {
	case v.Unknown != "":
		fmt.Fprintf(w, "charge\tnot known: %s\n", printable.Line(v.Unknown))
	case v.ForRows > 0:
		fmt.Fprintf(w, "charge\t%d credit, and %d more if the account had no row yet\n", *v.Charge, v.ForRows)
	case v.Charge != nil && *v.Charge > 0:
		fmt.Fprintf(w, "charge\t%d credit\n", *v.Charge)
	}
}

// A sighting is the nodes' word on whether an account had a row after a height.
type sighting struct {
	hasRow bool
	height format.Height
}

// sightRows looks for the rows that a transaction would open. It leaves out what it cannot learn in time.
func (s *session) sightRows(ctx context.Context, tx *format.Tx) map[format.Address]sighting {
	ctx, cancel := context.WithTimeout(ctx, explainFor)
	defer cancel()
	seen := map[format.Address]sighting{}
	for _, account := range client.RowsNeeded(tx) {
		if row, height, err := s.Row(ctx, account, client.ReadOptions{}); err == nil {
			seen[account] = sighting{row != nil, height}
		}
	}
	return seen
}

// viewPrice returns what a transaction would cost now.
func (s *session) viewPrice(ctx context.Context, t client.Transaction) chargeView {
	ctx, cancel := context.WithTimeout(ctx, explainFor)
	defer cancel()
	price, err := s.Price(ctx, t, client.ReadOptions{})
	if err != nil {
		return chargeView{Unknown: err.Error()}
	}
	tx, _ := s.Unsigned(t) // as Price has
	v, seen := chargeView{Charge: &price}, s.sightRows(ctx, tx)
	for _, account := range client.RowsNeeded(tx) {
		if now, ok := seen[account]; !ok {
			v.ForRows += s.RowPrice(s.Height() + 1)
		} else if !now.hasRow {
			price += s.RowPrice(now.height + 1)
		}
	}
	return v
}

// viewCharge returns what a transaction has cost. It is given what was seen of the rows as that was sent, or nil.
func (s *session) viewCharge(ctx context.Context, r *client.Receipt, tx *format.Tx, seen map[format.Address]sighting) chargeView {
	ctx, cancel := context.WithTimeout(ctx, explainFor)
	defer cancel()
	charge, err := s.ChargeOf(ctx, r, tx, client.ReadOptions{})
	if err != nil {
		return chargeView{Unknown: err.Error()}
	}
	v := chargeView{Charge: &charge}
	if s.ShowsRows(r, tx) {
		return v
	}
	holder, reference := tx.Reference()
	for _, account := range client.RowsNeeded(tx) {
		before, known := seen[account]
		known = known && before.height < r.Ordered
		switch {
		case r.Outcome.Status != format.Applied && (reference == 0 || account != holder), r.Outcome.Code == format.CodeDuplicate && !r.Decides(tx):
		case known && before.hasRow:
		case known && r.Decides(tx) && s.usedOnly(ctx, account, reference):
			charge += s.RowPrice(r.Ordered)
		default:
			v.ForRows += s.RowPrice(r.Ordered)
		}
	}
	return v
}

// usedOnly reports whether an account has a row with no reference but one, so that no other payment can have opened it.
func (s *session) usedOnly(ctx context.Context, account format.Address, reference uint64) bool {
	row, _, _ := s.Row(ctx, account, client.ReadOptions{})
	return row != nil && row.Floor == 0 && (len(row.Used) == 0 || len(row.Used) == 1 && row.Used[0].Length == 1 && row.Highest() == reference)
}
