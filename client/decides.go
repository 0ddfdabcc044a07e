package client

import (
	"slices"
	"strings"

	"tidewater.example/megablock/format"
)

// Decides reports whether the receipt of a transaction is the last word on the payment. It is not if the transaction has a reference or an idempotency key,
// unless the receipt shows that it used that. Another copy may then have applied, and anyone can send a [Proposal] again.
func (r *Receipt) Decides(tx *format.Tx) bool {
	payment, shared := tx.Payment()
	return !shared || tx.Concerns(payment, r.Receipt) ||
		tx.IsNode() && r.Outcome.Status == format.Rejected && slices.ContainsFunc(legReasons, func(start string) bool {
			return strings.HasPrefix(r.Outcome.Reason, start)
		})
}

// legReasons begin the reasons that only a node leg gives, and so only after the reference is used, with codes that ordering gives too.
// Their wording is part of the results, and cannot change. One that is missing here only leaves a payment undecided.
var legReasons = []string{
	"the giver has ", "a row costs ", "only the council ", "only an operator ", "only a validator's ", "the council is an account",
	"council is an address", "the operator has changed ", "the network has no such application", "no such field or value", "under rules 0 an application",
}
