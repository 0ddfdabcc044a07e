package client

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/megablock/format"
)

// An Outlook is what can still come of a submission that has ended without a receipt. It speaks
// only of that submission. Another with its reference, its idempotency key or its seals may yet run.
type Outlook int

// The outlooks. Only proof changes the first.
const (
	// MaySettle may yet run, or may have. [Client.Lookup] tells.
	MaySettle Outlook = iota
	// NotSent was signed by this call, if at all, and no signing has left the client.
	NotSent
	// NeverSettles has lapsed, or is invalid by the client's own check.
	NeverSettles
)

func (o Outlook) String() string { return [...]string{"may settle", "not sent", "never settles"}[o] }

// OutlookOf returns the outlook that a submission has stored in its error. For any other error, and for several that are joined, it is [MaySettle].
func OutlookOf(err error) Outlook {
	for ; err != nil; err = errors.Unwrap(err) {
		if stored, ok := err.(interface{ outlook() Outlook }); ok {
			return stored.outlook()
		}
	}
	return MaySettle
}

// A SubmitError is a submission that was sent, or may have been, and has ended without a receipt.
type SubmitError struct {
	ID      format.ID // the last signing
	Outlook Outlook
	Err     error
}

func (e *SubmitError) Error() string { return fmt.Sprintf("transaction %s: %v", e.ID, e.Err) }

// MaySettle reports whether the signing may yet run, or may have. If not, another with its reference, its key or its seals still can.
func (e *SubmitError) MaySettle() bool { return e.Outlook == MaySettle }

func (e *SubmitError) Unwrap() error { return e.Err }

func (e *SubmitError) outlook() Outlook { return e.Outlook }

// An outlookError stores an outlook in an error, and leaves its text alone.
type outlookError struct {
	error
	stored Outlook
}

func (e outlookError) Unwrap() error { return e.error }

func (e outlookError) outlook() Outlook { return e.stored }

// withOutlook stores an outlook in an error, unless that is nil.
func withOutlook(o Outlook, err error) error {
	if err == nil {
		return nil
	}
	return outlookError{err, o}
}

// ended returns why a context has ended. Its cause is only text, since it may be another request's verdict, as under an errgroup.
func ended(ctx context.Context) error {
	err, cause := ctx.Err(), context.Cause(ctx)
	if err == nil || cause.Error() == err.Error() {
		return err
	}
	return fmt.Errorf("%w (%s)", err, cause.Error())
}
