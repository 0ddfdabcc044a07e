package format

import (
	"fmt"
	"unicode/utf8"

	"tidewater.example/megablock/internal/base/codec"
)

// MaxReasonBytes bounds the reason in a rejection.
const MaxReasonBytes = 160

// A Status says how a transaction ended.
type Status uint8

// After Applied or Rejected a transaction has had its turn. After Refused or
// Expired it never ran and never will, so it is safe to sign anew.
const (
	Applied  Status = iota // it took effect in every application that it names
	Rejected               // it broke a rule, and left no trace
	Refused                // it was ordered, and the backlog had no room for it
	Expired                // it is a bundle that waited past its expiry, or its not_after
)

func (s Status) String() string {
	if s > Expired {
		return fmt.Sprintf("status(%d)", uint8(s))
	}
	return [...]string{"applied", "rejected", "refused", "expired"}[s]
}

// The codes that the node itself gives. Applications have their own.
const (
	CodeUnknownApplication = "unknown_application" // the leg names no application of this network
	CodeSinglesOnly        = "singles_only"        // the leg's application takes no part in bundles
	CodeTooLarge           = "too_large"           // with this leg, the calls of a bundle pass [MaxBundleCallBytes]
	CodePurseNotEmpty      = "purse_not_empty"     // coins were left after the last leg
	CodeUnpaidObligation   = "unpaid_obligation"   // an obligation was left after the last leg
	CodeForeignObligation  = "foreign_obligation"  // the leg added or removed another application's obligation
	CodeOverdrawn          = "overdrawn"           // the leg paid out more than its application holds
	CodeHoldingsOverflow   = "holdings_overflow"   // the leg took in more than holdings can count
	CodeNotAdopted         = "not_adopted"         // the transaction has a form that the network does not take yet
	CodeUnauthorized       = "unauthorized"        // the sender's key or a party's policy is not its account's lock
	CodeDuplicate          = "duplicate"           // the reference or the idempotency key has been used
	CodeStaleReference     = "stale_reference"     // the reference is below those that its account remembers
	CodeRevoked            = "revoked"             // it has used its reference or idempotency key, so that no other transaction can
	CodeUntimely           = "untimely"            // it was ordered outside its times
	CodeNoValue            = "no_value"            // the leg did not return a value that a feed takes
	CodeSuspended          = "suspended"           // the council has suspended the leg's application
	CodeUnfunded           = "unfunded"            // goes with Refused: the sender cannot pay
	CodeBacklog            = "backlog"             // goes with Refused
	CodeExpired            = "expired"             // goes with Expired
)

// An Outcome is how a transaction ended, and unless it applied, where and why.
// The zero value is Applied.
type Outcome struct {
	Status Status
	Leg    uint8  // counted from 0
	Code   string // stable, for programs; see [ValidName]
	Reason string // for people; it is hashed, so it must be deterministic
}

// Reject returns the outcome of a transaction that broke a rule at leg.
func Reject(leg int, code, reason string) Outcome {
	return Outcome{Status: Rejected, Leg: uint8(leg), Code: code, Reason: reason}
}

// Valid reports whether the outcome can be encoded.
func (o Outcome) Valid() bool {
	if o.Status == Applied {
		return o == Outcome{}
	}
	return o.Status <= Expired && o.Leg < MaxLegs && ValidName(o.Code) &&
		len(o.Reason) <= MaxReasonBytes && utf8.ValidString(o.Reason)
}

func (o Outcome) String() string {
	if o.Status == Applied {
		return o.Status.String()
	}
	return fmt.Sprintf("%s at leg %d: %s: %s", o.Status, o.Leg, o.Code, o.Reason)
}

// Append appends the outcome's encoding to b.
func (o Outcome) Append(b []byte) []byte {
	if b = append(b, byte(o.Status)); o.Status == Applied {
		return b
	}
	return codec.AppendBytes(codec.AppendBytes(append(b, o.Leg), o.Code), o.Reason)
}

func readOutcome(r *codec.Reader) Outcome {
	o := Outcome{Status: Status(r.Byte())}
	if o.Status == Applied {
		return o
	}
	o.Leg, o.Code, o.Reason = r.Byte(), r.Text(MaxNameBytes, "code"), r.Text(MaxReasonBytes, "reason")
	if !o.Valid() {
		r.Fail("bad outcome")
	}
	return o
}
