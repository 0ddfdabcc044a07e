package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
)

// MaxProposalLife is how far ahead the deadline of a [Proposal] with an idempotency key may lie, so that it can always be revoked.
// It leaves room within [format.MaxRevocationLife] for a chain whose time is late. One with a reference has no such limit.
const MaxProposalLife = 90 * 24 * time.Hour

// Revocation returns the transaction by which the first party takes the proposal back. It uses the proposal's reference, or else
// its idempotency key until the proposal's own deadline. Give it a Key and the first party's Cosigners, and pass it to [Client.Revoke].
// If those keys are kept offline, [Propose] it first.
func (p *Proposal) Revocation() Transaction {
	t := Transaction{Sections: format.Sections{Reference: p.draft.Reference, NotAfter: p.draft.NotAfter, Once: format.Once{Key: p.draft.Once.Key}}}
	t.Act(p.draft.Parties[0], NodeLeg(format.MethodRevoke))
	return t
}

// IsRevokedBy reports whether a transaction is the proposal's [Proposal.Revocation], by whichever keys its first party has now.
func (p *Proposal) IsRevokedBy(t Transaction) bool {
	return format.IsRevocation(t.Legs) && len(t.Parties) == 1 && t.Parties[0].Account == p.draft.Parties[0].Account &&
		t.Reference == p.draft.Reference && t.Once.Key == p.draft.Once.Key && t.NotAfter == p.draft.NotAfter
}

// Revoke sends a proposal's [Proposal.Revocation], unless there is no need. Once it has returned without an error, the proposal can
// never run, whoever holds it. The state is then [NotPaid], or [Paid] if it came too late, or [PaymentUnknown] if the endpoints
// have pruned the heights that would tell. After an error, call it again.
//
// If a transaction with its idempotency key is ordered already and waits for its application, Revoke waits for the outcome.
func (c *Client) Revoke(ctx context.Context, p *Proposal, revocation Transaction) (*PaymentFate, error) {
	if !p.IsRevokedBy(revocation) {
		return nil, errors.New("the transaction is not the revocation of that proposal")
	}
	file, err := p.draft.Blank(format.Address{})
	if err != nil {
		return nil, err
	}
	var last *Receipt
	for {
		fate, err := c.fateOfFile(ctx, file)
		switch {
		case err != nil:
			return nil, err
		case fate.Waits: // A bundle that waits may yet give its key back.
			if !wait.Sleep(ctx, watchHeights*c.interval()) {
				return nil, fmt.Errorf("the payment is ordered, and waits for its application: %w", ended(ctx))
			}
			continue
		case fate.endsFile(file, last):
			return fate, nil
		}
		sent, err := c.submitEntry(ctx, revocation)
		if err != nil {
			return nil, err
		}
		last = sent.Receipt
		switch code := last.Outcome.Code; {
		case last.Decides(sent.Tx):
			if fate.Copy = last; fate.State != Paid { // An earlier copy with a deadline of its own may have paid.
				fate.State, fate.Entry, fate.Used, fate.Height = NotPaid, sent, true, last.Height
			}
			return fate, nil
		case code != format.CodeDuplicate && code != format.CodeStaleReference && last.Certificate.Manifest.Time <= p.draft.NotAfter:
			return nil, fmt.Errorf("the proposal is not revoked, since its revocation was %s", last.Outcome)
		}
	}
}

// fateOfFile is [Client.Payment] for a proposal with either a key or a reference, which another payment with that does not make [Paid].
func (c *Client) fateOfFile(ctx context.Context, file *format.Tx) (*PaymentFate, error) {
	paid := paymentOf(file)
	subject, _ := file.Payment()
	if file.IsKeyed() {
		return c.payment(ctx, sought{Subject: subject, wanted: paid}, time.UnixMilli(file.Sections().NotAfter), ReadOptions{})
	}
	use, err := c.Reference(ctx, subject.Account, subject.Reference, ReadOptions{})
	if err != nil {
		return nil, err
	}
	fate := &PaymentFate{Entry: use.Entry, Used: use.Use != format.Unused, UnpaidSince: use.UnpaidSince, Height: use.Height}
	switch {
	case use.Entry != nil && paid(*use.Entry):
		fate.State = Paid
	case use.Entry != nil || use.NeverPaid():
		fate.State = NotPaid
	case use.UnpaidSince != 0:
		fate.State = PaymentUnknown
	case fate.Used: // If it is a bundle that waits, it may yet give the number back.
		return nil, fmt.Errorf("%w: reference %d is used, and no endpoint shows by what: ask again, or ask an archive", ErrGaveUp, subject.Reference)
	}
	return fate, nil
}

// endsFile reports whether a proposal can no longer run, and then makes the state final. Nothing may wait with its key or its
// reference. The receipt, unless nil, is that of a revocation which was sent before and has not used those.
func (f *PaymentFate) endsFile(file *format.Tx, revocation *Receipt) bool {
	f.Copy = revocation
	deadline := file.Sections().NotAfter
	switch {
	case f.State == NotPaid, !file.IsKeyed() && f.Used, f.State == Paid && outlasts(f.Entry.Tx, deadline):
		return true
	case revocation == nil:
		return false
	case revocation.Certificate.Manifest.Time > deadline:
		if !file.IsKeyed() {
			f.State = NotPaid
		}
		return f.State != PaymentOpen
	case !f.Used || f.Entry != nil && f.Entry.Ordered > revocation.Height:
		return false // What had the key has given it back since.
	}
	// What has the key has run, and the duplicate has had the key remembered until the deadline.
	switch {
	case f.State == Paid:
	case f.UnpaidSince == 1 || f.Entry != nil && f.UnpaidSince != 0 && f.UnpaidSince <= f.Entry.Height:
		f.State = NotPaid
	default:
		f.State = PaymentUnknown
	}
	return true
}
