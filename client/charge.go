package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// Price returns the credit that a transaction costs by the proven charter in force, and signs nothing. Prices change only
// after a notice of 64 heights: see [Terms.Pending]. It includes the rows that legs open for others, and not those of [RowsNeeded].
func (c *Client) Price(ctx context.Context, t Transaction, o ReadOptions) (uint64, error) {
	tx, err := c.Unsigned(t)
	if err != nil {
		return 0, err
	}
	terms, err := c.Terms(ctx, o)
	if err != nil {
		return 0, err
	}
	return terms.InForce.Price(tx) + rowsPrice(terms.InForce, tx), nil
}

// nodeActors returns for whom a transaction calls a method of the node, once for each leg.
func nodeActors(tx *format.Tx, method string) (actors []format.Address) {
	for i, leg := range tx.Legs {
		switch name, _, _ := format.CutMethod(leg.Call); {
		case leg.App != format.NodeApp || name == "vote": // The legs after a vote are the council's.
			return nil
		case name == method:
			actors = append(actors, tx.Actor(i))
		}
	}
	return actors
}

// rowsPrice returns what the legs that open rows take, if they apply.
func rowsPrice(c *genesis.Charter, tx *format.Tx) uint64 {
	return uint64(len(nodeActors(tx, "open"))) * min(c.RowPrice, math.MaxInt64/format.MaxLegs)
}

// RowsNeeded returns the accounts whose reference a transaction uses, or whose keys it replaces.
// Each that has no row yet costs the sender [Client.RowPrice], which a receipt shows if [Client.ShowsRows].
func RowsNeeded(tx *format.Tx) (accounts []format.Address) {
	if holder, reference := tx.Reference(); reference != 0 {
		accounts = append(accounts, holder)
	}
	for _, account := range nodeActors(tx, "lock") {
		if !slices.Contains(accounts, account) {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// ShowsRows reports whether a receipt's [format.Marks] have all that the rows of [RowsNeeded] cost, by the charters
// that have been verified. They do if its transaction was ordered under charter format 3.
func (c *Client) ShowsRows(r *Receipt, tx *format.Tx) bool {
	book, ordered := c.verifier.book, r.Ordered
	if tx.IsBundle() && !tx.IsNode() && book.Genesis().Format == 0 {
		ordered = earliestOrdering(book, r.ID)
	}
	return r.Marks().RowCharge > 0 || book.At(ordered).Format >= genesis.Format3
}

func earliestOrdering(book *genesis.Book, id format.ID) format.Height {
	return id.Expiry() - min(id.Expiry(), book.Genesis().Window-1)
}

// RowPrice returns that of a height, by the charters that have been verified.
func (c *Client) RowPrice(height format.Height) uint64 { return c.verifier.book.At(height).RowPrice }

// ErrChargeUnknown is the answer of [Client.Charge] for a transaction that never ran, if its receipt does not show whether or when it paid.
var ErrChargeUnknown = errors.New("the receipt does not show whether or at what prices the transaction paid")

// Charge returns the credit that was taken for the signing of a transaction that has this receipt: from its sender, or
// if that had too little, from the public quota. It follows from proven charters and the receipt, and has the rows of [RowsNeeded] if [Client.ShowsRows].
func (c *Client) Charge(ctx context.Context, receipt *Receipt, t Transaction, o ReadOptions) (uint64, error) {
	if t.IsKeyed() && t.NotBefore == 0 {
		return 0, fmt.Errorf("%w: a key is priced from the time of its signing, so give ChargeOf the signed transaction", ErrChargeUnknown)
	}
	tx, err := c.Unsigned(t)
	if err != nil {
		return 0, err
	}
	return c.ChargeOf(ctx, receipt, tx, o)
}

// ChargeOf is [Client.Charge] for a signed transaction, such as a history or [Client.Inspect] gives.
func (c *Client) ChargeOf(ctx context.Context, receipt *Receipt, tx *format.Tx, o ReadOptions) (uint64, error) {
	o.MinHeight = max(o.MinHeight, receipt.Height)
	if _, err := c.Terms(ctx, o); err != nil {
		return 0, err
	}
	taken, err := charge(c.verifier.book, tx, receipt.Receipt, func() (format.Height, error) {
		details, err := c.Inspect(ctx, receipt, false, o)
		if err != nil {
			return 0, err
		}
		return details.Ordered, nil
	})
	if err != nil {
		return 0, err
	}
	if receipt.Outcome.Status == format.Applied {
		taken += rowsPrice(c.verifier.book.At(receipt.Ordered), tx)
	}
	return taken + receipt.Marks().RowCharge, nil
}

// charge calls ordered, for [Details.Ordered], only if the receipt leaves a doubt.
func charge(book *genesis.Book, tx *format.Tx, r format.Receipt, ordered func() (format.Height, error)) (uint64, error) {
	price, steady := book.At(r.Ordered).Price(tx), true
	if r.Part != format.NodePart {
		return price, nil
	}
	earliest := earliestOrdering(book, r.ID)
	for c := book.At(r.Ordered); steady && c.Start > earliest; {
		c = book.At(c.Start - 1)
		steady = c.Price(tx) == price
	}
	status := r.Outcome.Status
	if steady && (price == 0 || status == format.Applied || status == format.Expired) {
		return price, nil
	}
	if tx.IsNode() {
		return nodeCharge(price, r.Outcome)
	}
	if status <= format.Rejected { // An application may reject with any code, even one of ordering's.
		if height, err := ordered(); err != nil {
			return 0, err
		} else if height > 0 {
			return book.At(height).Price(tx), nil
		}
	}
	if isFarReference(r.Outcome) {
		return price, nil
	}
	switch r.Outcome.Code {
	case format.CodeDuplicate, format.CodeStaleReference, format.CodeUntimely, format.CodeTableFull, format.CodeNoCredit:
		return price, nil // Ordering looks at the reference after it has charged.
	case format.CodeExpired, format.CodeSuspended, format.CodeBacklog:
		if _, reference := tx.Reference(); book.At(r.Ordered).RunsAsBundle(tx) || reference != 0 && r.Outcome.Code == format.CodeBacklog {
			return 0, ErrChargeUnknown
		}
	}
	return 0, nil
}

// isFarReference tells the one rejection as unsupported that ordering gives after it has charged. Its wording is part of the results.
func isFarReference(o format.Outcome) bool {
	return o.Code == format.CodeUnsupported && strings.HasPrefix(o.Reason, "the account's next reference ")
}

// nodeCharge is [charge] for node legs, which run as soon as they have paid.
func nodeCharge(price uint64, o format.Outcome) (uint64, error) {
	switch code := o.Code; {
	case price == 0 || code == format.CodeUnfunded:
		return 0, nil
	case code == format.CodeUnauthorized || code == format.CodeUnsupported && !isFarReference(o): // by ordering, or by a leg
		return 0, ErrChargeUnknown
	}
	return price, nil
}
