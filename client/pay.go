package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
)

// PayOnce makes the transaction a keyed payment. The key is any 1 to 64 bytes, such as a UUID or an ISO 20022 end-to-end ID,
// and belongs to the first party, or else the sender. The payment takes effect by its deadline, or never.
//
// Store the deadline with the key before the first sending, and give the same two to every retry, from any program. Then at most
// one of them ever runs. The network forgets a key ten minutes after its deadline, or Once.Keep minutes later still. From then on only
// the key's history stops a retry that takes a new deadline from the clock, and nodes prune that: see [PaidError].
func (t *Transaction) PayOnce(key string, deadline time.Time) {
	t.Once.Key, t.NotAfter = key, deadline.UnixMilli()
}

// withStart gives a keyed payment that has no NotBefore one that has passed. A key is priced for all the time from then on.
func withStart(s format.Sections, passed int64) format.Sections {
	if s.IsKeyed() && s.NotBefore == 0 {
		s.NotBefore = min(passed, s.NotAfter)
	}
	return s
}

// surelyPassed returns a time that the chain has most likely passed, for whoever has not seen the chain.
func surelyPassed() int64 { return time.Now().Add(-time.Hour).UnixMilli() }

// A PaymentState is what is known of a keyed payment.
type PaymentState int

// The states of a keyed payment. Only the last two are final.
const (
	// PaymentOpen has not paid so far, and may yet: it waits for its application, or its deadline has not passed.
	PaymentOpen PaymentState = iota
	// PaymentUnknown may have paid at a height that the endpoints no longer keep, or too few of them answer. An archive can tell.
	PaymentUnknown
	// Paid has a receipt that shows it applied.
	Paid
	// NotPaid has not applied, and no copy with that deadline ever will.
	NotPaid
)

func (s PaymentState) String() string { return [...]string{"open", "unknown", "paid", "not paid"}[s] }

// A PaymentFate is what has become of a keyed payment, whichever program has sent it.
type PaymentFate struct {
	State PaymentState
	// Entry is the transaction that used the key, with its verified receipt. A payment that is [NotPaid] has one if an application
	// rejected it. Otherwise its evidence is the word of over a third of the power or of a named archive, given after the deadline, that it never ran.
	Entry *Entry
	// Used says that the network remembers the key, and Waits that a transaction with it is ordered and has no receipt yet.
	Used, Waits bool
	// Fresh says that nothing has ever used the key, by histories that reach back to the first height: those of over a third of the
	// power, or of an archive among the endpoints. Otherwise it may have paid and been forgotten, so only its stored deadline makes it safe to send.
	Fresh bool
	// UnpaidSince, unless zero, is a height from which on over a third of the power, or a named archive, says that the key has paid nothing.
	// Once the deadline has passed, a payment that is [PaymentUnknown] and was first sent after that height is not paid.
	UnpaidSince format.Height
	// Height is the one as of which the state holds.
	Height format.Height
	// Copy is the receipt of what [Client.Pay] itself has sent, if anything.
	Copy *Receipt
}

// ErrOtherPayment means that a transaction with other legs or another memo has applied with the same idempotency key.
var ErrOtherPayment = errors.New("the idempotency key has paid something else")

// Pay submits a transaction that has been given its key by [Transaction.PayOnce], and returns what has become of the payment.
// That is the same for every copy: if another has used the key, Pay finds that one's receipt, and waits for it if need be.
//
// The state is [PaymentOpen] only if ordering has rejected this copy without using the key, and the deadline has yet to pass.
// [PaymentFate.Copy] then says why. After an error, call it again with the same key and deadline.
func (c *Client) Pay(ctx context.Context, t Transaction) (*PaymentFate, error) {
	if !t.IsKeyed() {
		return nil, errors.New("the transaction has no idempotency key: see PayOnce")
	}
	sent, err := c.submitEntry(ctx, t)
	if earlier, ok := errors.AsType[*PaidError](err); ok {
		return &PaymentFate{State: Paid, Entry: earlier.Entry, Height: earlier.Entry.Height}, nil
	} else if err != nil {
		return nil, err
	}
	receipt, tx := sent.Receipt, sent.Tx
	payment, _ := tx.Payment()
	fate := &PaymentFate{State: Paid, Entry: sent, Used: true, Height: receipt.Height}
	switch {
	case hasApplied(*sent):
	case receipt.Decides(tx): // It may have been rejected only because an earlier copy, whose key is forgotten, has spent the money.
		var found search
		if found, err = c.findUse(ctx, sought{Subject: payment, wanted: hasApplied}, ReadOptions{}); found.entry != nil {
			fate.Entry = found.entry
		} else if fate.State = NotPaid; IsOutOfScope(err) {
			err = nil // A sponsor may not read the payer's history.
		}
	default:
		fate, err = c.AwaitPayment(ctx, payment.Account, payment.Key, time.UnixMilli(t.NotAfter), ReadOptions{})
	}
	if err != nil {
		return nil, fmt.Errorf("this copy was %s; find out what has become of the payment: %w", receipt.Outcome, err)
	}
	if fate.Copy = receipt; fate.State == Paid && !tx.DoesTheSameAs(fate.Entry.Tx) {
		return nil, fmt.Errorf("%w, by transaction %s", ErrOtherPayment, fate.Entry.ID)
	}
	return fate, nil
}

// A PaidError means that a transaction was not sent, because the same payment has been made with its idempotency key, and the network
// has forgotten that or is about to. The client looks for such a payment in the heights that its endpoints keep.
type PaidError struct {
	Entry *Entry // the payment
}

func (e *PaidError) Error() string {
	return fmt.Sprintf("the idempotency key has paid already, by transaction %s with an earlier deadline", e.Entry.ID)
}

// orderingMargin is for how long a paid key must yet be remembered, for a copy to be sent. As a duplicate, that has it remembered for longer.
const orderingMargin = leastKeep / 2

// checkUnpaid fails with a [*PaidError] if the network might run a transaction whose key has paid. A stored
// deadline is safe without it, so a search that fails holds up no payment.
func (c *Client) checkUnpaid(ctx context.Context, tx *format.Tx) error {
	if !tx.IsKeyed() || format.IsRevocation(tx.Legs) {
		return nil
	}
	payment, _ := tx.Payment()
	found, _ := c.findUse(ctx, sought{payment, paymentOf(tx), true}, ReadOptions{})
	if found.entry != nil && !outlasts(found.entry.Tx, min(tx.Sections().NotAfter, c.passedTime()+orderingMargin.Milliseconds())) {
		return &PaidError{found.entry}
	}
	return ended(ctx)
}

// submitEntry is [Client.Submit], and also returns the signing that has the receipt.
func (c *Client) submitEntry(ctx context.Context, t Transaction) (*Entry, error) {
	var last atomic.Pointer[format.Tx]
	t.signed = last.Store
	receipt, err := c.Submit(ctx, t)
	if err != nil {
		return nil, err
	}
	return &Entry{receipt, last.Load()}, nil
}

// AwaitPayment is [Client.Payment], asked again for as long as a transaction with the key waits for its application.
func (c *Client) AwaitPayment(ctx context.Context, account format.Address, key string, deadline time.Time, o ReadOptions) (*PaymentFate, error) {
	for {
		fate, err := c.Payment(ctx, account, key, deadline, o)
		if err != nil || fate.State != PaymentOpen || !fate.Waits {
			return fate, err
		}
		if !wait.Sleep(ctx, watchHeights*c.interval()) {
			return nil, fmt.Errorf("the payment is ordered, and waits for its application: %w", ended(ctx))
		}
	}
}

// A keyStanding is what validators say of an idempotency key, as far as it bears on a deadline.
type keyStanding struct {
	used, settled bool
	// closed says that the chain's time has passed the deadline, and recent that no key with that deadline has been forgotten yet.
	closed, recent bool
}

// Payment finds what has become of the payment that was sent with an idempotency key and a deadline. Give it the deadline that was stored
// with the key. With a zero one, only a rejection is [NotPaid], and that binds no copy whose deadline is beyond the
// rejected one's [format.Sections.KeyEnd]. It ignores [ReadOptions.Height].
//
// For ten minutes after the deadline, the validators can call a payment [NotPaid] by the keys that they remember. Later they need its history.
func (c *Client) Payment(ctx context.Context, account format.Address, key string, deadline time.Time, o ReadOptions) (*PaymentFate, error) {
	if len(key) == 0 || len(key) > format.MaxKeyBytes {
		return nil, fmt.Errorf("an idempotency key has 1 to %d bytes, not %d", format.MaxKeyBytes, len(key))
	}
	return c.payment(ctx, sought{format.Subject{Account: account, Key: key}, hasApplied, true}, deadline, o)
}

func hasApplied(e Entry) bool { return e.Outcome.Status == format.Applied }

// paymentOf returns whether an entry has done what a transaction would.
func paymentOf(tx *format.Tx) func(Entry) bool {
	return func(e Entry) bool { return hasApplied(e) && tx.DoesTheSameAs(e.Tx) }
}

// payment takes a transaction that has used the key for the payment if it is wanted. It hurries only while the key is free.
func (c *Client) payment(ctx context.Context, use sought, deadline time.Time, o ReadOptions) (*PaymentFate, error) {
	o.Height = 0
	if err := c.orient(ctx, o); err != nil {
		return nil, err
	}
	end := deadline.UnixMilli()
	standingOf := func(a rowAnswer) keyStanding {
		closed := !deadline.IsZero() && a.time > end
		return keyStanding{a.keyUsed, a.settled, closed, closed && a.time <= end+leastKeep.Milliseconds()}
	}
	answer, ground, err := agreeOnAccount(ctx, c, use.Subject, o, standingOf)
	if IsOutOfScope(err) {
		return c.othersPayment(ctx, use, deadline, o)
	} else if err != nil {
		return nil, err
	}
	o.MinHeight = max(o.MinHeight, answer.height)
	standing := standingOf(answer)
	// A key that is free before its deadline has not paid with that deadline, so the state is known without any history.
	use.hurried = use.hurried && !deadline.IsZero() && standing == keyStanding{settled: true}
	found, err := c.findUse(ctx, use, o)
	if err != nil && (!use.hurried || ctx.Err() != nil || errors.Is(err, errUnconfirmed)) {
		return nil, err
	}
	fate := &PaymentFate{Entry: found.entry, Used: standing.used, Waits: !standing.settled, Height: answer.height}
	if fate.Entry != nil {
		fate.State = Paid
		return fate, nil
	}
	if fate.Entry = found.other; fate.Entry != nil && !deadline.IsZero() && excludes(fate.Entry.Tx, end) {
		fate.State, fate.Waits = NotPaid, false
		return fate, nil
	}
	least := namedArchive
	if standing.used && fate.Entry == nil { // An archive that had every height would show what has used it.
		least = overAThird
	}
	if ground >= least && standing.settled {
		fate.UnpaidSince = c.confirmedSince(found.depths, least)
	}
	fate.Fresh = !standing.used && standing.settled && fate.Entry == nil && c.confirmedSince(found.depths, allEndpoints) == 1
	switch {
	case !standing.settled:
	case fate.Entry != nil && deadline.IsZero():
		fate.State = NotPaid
	case !standing.closed:
		if standing.used && fate.Entry == nil && fate.UnpaidSince != 1 {
			fate.State = PaymentUnknown
		}
	case ground == overAThird && standing.recent && !standing.used, c.isBeforeAnyCopy(ctx, fate.UnpaidSince, deadline, o):
		fate.State = NotPaid
	default:
		fate.State = PaymentUnknown
	}
	return fate, nil
}

// othersPayment is [Client.payment] for a member that may not read the payer's row. Of the key's history it is shown only its own trades.
func (c *Client) othersPayment(ctx context.Context, use sought, deadline time.Time, o ReadOptions) (*PaymentFate, error) {
	use.hurried = false
	fate := &PaymentFate{Height: c.Height()}
	found, err := c.findUse(ctx, use, o)
	switch {
	case err != nil && !IsOutOfScope(err): // That is how nodes say that it has none of them.
		return nil, err
	case found.entry != nil:
		fate.State, fate.Entry = Paid, found.entry
	case found.other != nil && !deadline.IsZero() && excludes(found.other.Tx, deadline.UnixMilli()):
		fate.State, fate.Entry = NotPaid, found.other
	case !deadline.IsZero() && c.passedTime() > deadline.UnixMilli():
		fate.State = PaymentUnknown
	}
	return fate, nil
}

const leastKeep = format.LeastKeep * time.Minute

// excludes reports whether a transaction's use of its key shows that no other with some deadline has run, or can. The key was
// remembered from that use until after the deadline, and any earlier use with that deadline would have been remembered until this one.
func excludes(user *format.Tx, deadline int64) bool {
	return outlasts(user, deadline) && user.Sections().NotAfter <= deadline+leastKeep.Milliseconds()
}

// outlasts reports whether a transaction has its key remembered until some deadline.
func outlasts(user *format.Tx, deadline int64) bool {
	return user.Sections().KeyEnd()*time.Minute.Milliseconds() >= deadline
}

// isBeforeAnyCopy reports whether no height below the given one can have ordered a payment with some deadline.
func (c *Client) isBeforeAnyCopy(ctx context.Context, height format.Height, deadline time.Time, o ReadOptions) bool {
	if height <= 1 {
		return height == 1
	}
	o.Height = height
	certificate, err := c.Roots(ctx, o)
	return err == nil && certificate.Manifest.Time < deadline.Add(-format.MaxKeyLife*time.Minute).UnixMilli()
}

// TimeOf returns when a transaction took effect, by the chain's time. For a single that is the time of the height which ordered it: its application
// sees that time, and runs nothing that was ordered later before it. So a keyed payment's is never after its deadline, however late its receipt.
func (c *Client) TimeOf(ctx context.Context, r *Receipt, o ReadOptions) (time.Time, error) {
	certificate := r.Certificate
	if r.Ordered != r.Height {
		var err error
		o.Height = r.Ordered
		if certificate, err = c.Roots(ctx, o); err != nil {
			return time.Time{}, err
		}
	}
	return time.UnixMilli(certificate.Manifest.Time), nil
}
