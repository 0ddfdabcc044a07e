package appkit

import (
	"errors"
	"fmt"
	"strings"

	"tidewater.example/megablock/format"
)

// The codes that the kit itself gives. An application adds its own.
const (
	CodeMalformed     = "malformed"      // the call does not decode, or has the wrong arguments
	CodeUnknownMethod = "unknown_method" // there is no such method or query
	CodeOverflow      = "overflow"       // checked arithmetic left the range of a uint64
	CodePurse         = "purse"          // the purse lacks what a leg takes, or cannot hold what it gives
	CodeMeter         = "meter"          // the leg spent more than [MeterLimit]
	CodeFull          = "full"           // the leg would take the state beyond its limit
	CodeOutput        = "output"         // the leg returned and emitted over [format.OutputSlack] bytes more than its call has
	CodeBarred        = "barred"         // the issuer of an asset that the leg moves has paused it, frozen an owner, or not allowed one
	CodeNoWarrant     = "no_warrant"     // the leg needs the authority of an asset's issuer, and lacks it
	CodePanic         = "panic"          // the application panicked
	CodeRejected      = "rejected"       // it returned an error without a usable code
)

// A Rejection says why a leg broke a rule. It goes into the receipt and is
// hashed, so every validator must arrive at the same one.
type Rejection struct {
	Code   string // stable, for programs; a [format.ValidName]
	Reason string // for people; cut to [format.MaxReasonBytes]
}

func (r *Rejection) Error() string { return r.Code + ": " + r.Reason }

// Reject returns a [*Rejection] whose reason is formatted as by [fmt.Sprintf].
func Reject(code, reason string, args ...any) error {
	return &Rejection{Code: code, Reason: fmt.Sprintf(reason, args...)}
}

var (
	errUndecodable = &Rejection{CodeMalformed, "the call does not decode"}
	errOverflow    = &Rejection{CodeOverflow, "a result is out of range"}
	errMeter       = &Rejection{CodeMeter, "the work exceeds the meter"}
	errTooLarge    = &Rejection{CodeMeter, "a key or a record is too large"}
	errBadPurse    = &Rejection{CodePurse, "the purse is over its limits, or has a bad asset name"}

	errNoNewRecords    = &Rejection{CodeFull, "the application's state is at its limit, and takes no new records"}
	errNoLongerRecords = &Rejection{CodeFull, "the application's state is at twice its limit, and no record may grow"}
	errReserved        = &Rejection{CodeFull, "the application's free room is used up: have a sender with credit buy growth"}
	errNoGrowth        = &Rejection{CodeFull, "the leg adds more bytes to the state than its transaction has bought"}

	// What was panicked with stays out of the reason: it may hold an address in
	// memory, or a message that differs between releases of Go.
	errPanic = &Rejection{CodePanic, "the application panicked"}
)

// rejectionOf turns any error into a rejection that makes a valid outcome.
func rejectionOf(err error) *Rejection {
	r, ok := errors.AsType[*Rejection](err)
	if !ok || !format.ValidName(r.Code) {
		r = &Rejection{CodeRejected, err.Error()}
	}
	reason := r.Reason[:min(len(r.Reason), format.MaxReasonBytes)]
	return &Rejection{r.Code, strings.ToValidUTF8(reason, "")}
}
