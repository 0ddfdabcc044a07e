package genesis

import (
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// TagJoins holds a bit for each application whose program runs joined legs. A client that ignores it takes such a receipt as it is.
const TagJoins Tag = 30

func (c *Charter) joining() uint64 {
	parts, _ := codec.CutUint(c.Additions.Get(TagJoins))
	return parts
}

// JoinsLegs reports whether an application runs all the legs of a payment as one single. See [Charter.Joins].
func (c *Charter) JoinsLegs(part int) bool { return part >= 0 && c.joining()&(1<<part) != 0 }

// SetJoinsLegs amends a charter of [Format4] or later.
func (c *Charter) SetJoinsLegs(part int, joins bool) {
	parts := c.joining() &^ (1 << part)
	if joins {
		parts |= 1 << part
	}
	var value []byte
	if parts != 0 {
		value = codec.AppendUint(nil, parts)
	}
	c.Additions = c.Additions.With(TagJoins, value)
}

// Joins reports whether a transaction of several legs runs as a single. No other application need agree with its outcome,
// so its own passes the purse from leg to leg, and no proposer has to find a transcript for it.
//
// That takes a payment: one with an idempotency key, which takes effect as of the time that ordered it, or with a reference and
// no times. Any other transaction has always been able to expire while its application hangs, and still can.
func (c *Charter) Joins(tx *format.Tx) bool {
	if !tx.IsBundle() || tx.IsPlain() || tx.HasFeeds() {
		return false
	}
	if s := tx.Sections(); !s.IsKeyed() && (s.Reference == 0 || s.HasTimes()) {
		return false
	}
	app, callBytes := tx.Legs[0].App, 0
	for _, leg := range tx.Legs {
		callBytes += len(leg.Call)
	}
	return callBytes <= format.MaxBundleCallBytes && !slices.ContainsFunc(tx.Legs, func(leg format.Leg) bool { return leg.App != app }) && c.JoinsLegs(c.Part(app))
}
