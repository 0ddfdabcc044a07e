package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/signal"
	"syscall"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// sightFor is how long a payment waits for the sight of the rows that it may open.
const sightFor = time.Second

// send submits a transaction, and fails unless it applies or an earlier one with its reference has.
func (c *cli) send(ctx context.Context, s *session, t client.Transaction) (view, error) {
	// A pipe that has lost its reader would otherwise end the process, with a status that says failure.
	signal.Ignore(syscall.SIGPIPE)
	t.Sending = func(id format.ID) { c.tell("sending", "sending ", id.String()) }
	return s.submit(ctx, t)
}

func (s *session) submit(ctx context.Context, t client.Transaction) (view, error) {
	tx, err := s.Unsigned(t)
	if err != nil {
		return nil, err
	}
	if tx.IsKeyed() {
		t.NotBefore = tx.Sections().NotBefore // Every signing then has the price of this one.
		if err := s.CheckTimes(ctx, t); err != nil {
			return nil, err
		}
		if v, found, err := s.earlierRun(ctx, tx); found {
			return v, err
		}
	}
	s.sending.Store(true)
	// The charters are proven meanwhile, so that the charge adds one round trip at most.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { _, _ = s.Terms(ctx, client.ReadOptions{}) }()
	rows := make(chan map[format.Address]sighting, 1)
	sighting, sighted := context.WithTimeout(ctx, sightFor)
	go func() {
		defer sighted()
		rows <- s.sightRows(ctx, tx)
	}()
	if s.genesis.Format < genesis.Format3 { // From then on the receipt shows them.
		<-sighting.Done()
	}
	receipt, err := s.Submit(ctx, t)
	if err != nil {
		return nil, s.unsettled(tx, err)
	}
	charge := make(chan chargeView, 1)
	go func() { charge <- s.viewCharge(ctx, receipt, tx, <-rows) }()
	v := s.explain(ctx, receipt, tx)
	v.chargeView = <-charge
	return s.conclude(ctx, receipt, v)
}

// unsettled returns the error of a submission that has ended without a receipt.
func (s *session) unsettled(tx *format.Tx, err error) error {
	sent, ok := errors.AsType[*client.SubmitError](err)
	if !ok {
		return err
	}
	payment, _ := tx.Payment()
	switch holder, reference := tx.Reference(); {
	case tx.IsKeyed() && (sent.MaySettle() || errors.Is(err, client.ErrLapsed)):
		deadline := format.TimeOf(tx.Sections().NotAfter).Format(time.RFC3339Nano)
		return withStatus(exitUnknown, fmt.Errorf("%w\nThe payment may yet settle, with the deadline %s: %s", err, deadline, keyAdvice(payment)))
	case tx.IsKeyed():
	case reference == 0 && sent.MaySettle():
		return withStatus(exitUnknown, fmt.Errorf("%w\nIt may yet settle: before sending it anew, check 'megablock receipt %s'", err, sent.ID))
	case errors.Is(err, client.ErrLapsed) && s.hasOwnBytes(tx.Legs):
		return withStatus(exitUnknown, fmt.Errorf("%w\nThe nodes that have seen its bytes can send them again: sign a replacement with the same sequence", err))
	case reference == 0:
		return withStatus(exitFailure, err)
	case sent.MaySettle() || errors.Is(err, client.ErrLapsed):
		return withStatus(exitUnknown, fmt.Errorf("%w\nThe payment may yet settle: %s", err, referenceAdvice(holder, reference)))
	}
	return withStatus(exitUsage, errors.Join(err, errUndecided))
}

func referenceAdvice(holder format.Address, reference uint64) string {
	return fmt.Sprintf("send it only with the same reference, or check 'megablock reference @%s %d'", holder.Checksummed(), reference)
}

// conclude judges a payment by the receipt of one signing. If that has a reference and did not use it, the
// payment's fate is that of the transaction which did, and is not known until there is one.
func (s *session) conclude(ctx context.Context, r *client.Receipt, v receiptView) (view, error) {
	// What an application has judged alone, and what has applied, has used its reference.
	if r.Outcome.Status == format.Applied || r.Outcome.Status == format.Rejected && r.Part != format.NodePart {
		return v, v.verdict()
	}
	if err := s.complete(ctx, r, &v); err != nil {
		return v, withStatus(exitUnknown, errors.Join(fmt.Errorf("find out whether it had a reference, and used it: %w", err), errUndecided))
	}
	holder, reference := v.tx.Reference()
	if v.ranAsBundle || r.Decides(v.tx) {
		return v, s.lastWord(v)
	}
	if v.tx.IsKeyed() {
		return s.concludeKeyed(ctx, v)
	}
	fate, err := s.Reference(ctx, holder, reference, client.ReadOptions{})
	if err == nil && fate.NeverPaid() && s.hasOwnBytes(v.tx.Legs) {
		return v, v.published()
	}
	if err == nil && fate.NeverPaid() {
		return v, withStatus(exitFailure, fmt.Errorf("%s\n%w\nPay with a new reference: %s", v.outcomeText(), errNeverPaid, countUpAdvice))
	}
	if err == nil && fate.UnpaidSince > 0 {
		return v, withStatus(exitUnknown, fmt.Errorf("this copy changed nothing: %s\nAs for its reference, %s", v.outcomeText(), s.unpaidSinceAdvice(ctx, fate.UnpaidSince)))
	}
	if err != nil || fate.Entry == nil {
		advice := "Another copy may apply, or may have: " + referenceAdvice(holder, reference)
		if until := v.tx.Sections().NotAfter; until > r.Certificate.Manifest.Time {
			advice += fmt.Sprintf("\nIts seals are public now. Until %s anyone can send it, unless its reference is used first", time.UnixMilli(until).UTC().Format(time.RFC3339))
		}
		return v, withStatus(exitUnknown, errors.Join(fmt.Errorf("this copy changed nothing: %s", v.outcomeText()), err, errors.New(advice)))
	}
	if !v.tx.DoesTheSameAs(fate.Entry.Tx) && fate.Entry.Outcome.Status == format.Applied {
		return v, otherPayment("this copy changed nothing: "+v.outcomeText(), fate.Entry)
	}
	v.DecidedBy = new(s.explain(ctx, fate.Entry.Receipt, fate.Entry.Tx))
	return v, s.lastWordOnCopy(v.tx, *v.DecidedBy)
}

// complete fetches what [session.explain] did without, if the verdict depends on it.
func (s *session) complete(ctx context.Context, r *client.Receipt, v *receiptView) (err error) {
	if v.Lacking != "" && (v.tx == nil || !r.Decides(v.tx)) {
		switch details, err := s.Inspect(ctx, r, true, client.ReadOptions{}); {
		case err == nil:
			v.tx, v.ranAsBundle = cmp.Or(v.tx, details.Tx), details.Ordered > 0
		case !client.IsOutOfScope(err): // A member that may not read megablocks goes by the history of the reference.
			return err
		}
	}
	if v.tx == nil {
		v.tx, err = s.TransactionOf(ctx, r, client.Route{})
	}
	return err
}
