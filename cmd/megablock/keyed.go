package main

// Without --deadline, each run of a command signs a later one, and only the key's history can show that no earlier run has paid.
// Such a run therefore sends nothing unless it has seen all of that history.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

const (
	// commandKeep is for how long after its deadline the key of a command is remembered at least.
	commandKeep = 24 * time.Hour
	// commandDeadline is how long a payment may take to be ordered, unless --deadline says.
	commandDeadline = 10 * time.Minute
)

// readMoment reads the value of a flag that takes a time.
func readMoment(flag, text string) (time.Time, error) {
	moment, err := time.Parse(time.RFC3339, strings.Replace(strings.TrimSpace(text), " ", "T", 1))
	if err != nil || moment.UnixMilli() <= 0 {
		return time.Time{}, fmt.Errorf("--%s: write a time with its zone, such as 2027-01-08T17:00:00Z, not %q", flag, text)
	}
	return moment, nil
}

// readDeadline returns zero if --deadline is not given.
func readDeadline(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	return readMoment("deadline", text)
}

// checkKey refuses what a script or a spreadsheet may have added to a key, since a retry without it would pay again.
func checkKey(key string) error {
	switch {
	case len(key) == 0 || len(key) > format.MaxKeyBytes:
		return fmt.Errorf("an idempotency key has 1 to %d bytes, not %d", format.MaxKeyBytes, len(key))
	case strings.TrimSpace(strings.TrimPrefix(key, "\uFEFF")) != key:
		return fmt.Errorf("the idempotency key %q begins or ends with white space, and would be another key without that", key)
	}
	return nil
}

// addKey gives a transaction the key and the deadline of the flags, if they have one.
func (s *session) addKey(ctx context.Context, f signingFlags, t *client.Transaction) error {
	if f.idempotencyKey == "" {
		return nil
	}
	deadline, err := readDeadline(f.deadline)
	if err != nil {
		return err
	}
	if _, err := s.Sync(ctx); err != nil {
		return err
	}
	if s.deadlineIsStored = !deadline.IsZero(); !s.deadlineIsStored {
		deadline = time.Now().Add(commandDeadline)
	}
	t.PayOnce(f.idempotencyKey, deadline)
	// The key outlasts any file that has it and can be sent now, so that one payment in both forms is not made twice.
	t.Once.Keep = int(max(commandKeep, longestDeadline-max(time.Until(deadline), 0)) / time.Minute)
	if time.Until(deadline) > longestDeadline && f.notBefore == "" {
		return fmt.Errorf("--deadline: it may lie %d days ahead at most, since a key is remembered for a week at most", longestDeadline/(24*time.Hour))
	}
	return nil
}

// longestDeadline leaves room within [format.MaxKeyLife] for commandKeep, and for clocks that differ.
const longestDeadline = 5 * 24 * time.Hour

// storedDeadline returns a payment's deadline if every run has the same, and otherwise zero. That one run's has passed says nothing of another's.
func (s *session) storedDeadline(tx *format.Tx) time.Time {
	if !s.deadlineIsStored {
		return time.Time{}
	}
	return time.UnixMilli(tx.Sections().NotAfter)
}

// earlierRun returns the verdict on a keyed payment that must not be sent, since its key has been used or its deadline has passed.
func (s *session) earlierRun(ctx context.Context, tx *format.Tx) (_ view, found bool, _ error) {
	payment, _ := tx.Payment()
	fate, err := s.AwaitPayment(ctx, payment.Account, payment.Key, s.storedDeadline(tx), client.ReadOptions{})
	switch {
	case err != nil:
		return nil, true, withStatus(exitUnknown, errors.Join(fmt.Errorf("find out whether the key has been used: %w", err), errUndecided))
	case fate.State == client.PaymentOpen && !fate.Used && (s.deadlineIsStored || fate.Fresh):
		return nil, false, nil
	case fate.State == client.PaymentOpen && !fate.Used:
		return nil, true, withStatus(exitUsage, errors.New("nothing was sent: the nodes that answer have pruned early heights, so the key may have paid and been forgotten\n"+
			"For a new payment, give a --deadline, and store it with the key. For one that was sent without it, name an archive with --node"))
	case fate.State == client.Paid && !tx.DoesTheSameAs(fate.Entry.Tx):
		return nil, true, otherPayment("nothing was sent", fate.Entry)
	}
	v, err := s.judgePayment(ctx, fate, tx)
	return v, true, err
}

func otherPayment(own string, other *client.Entry) error {
	return withStatus(exitUsage, fmt.Errorf("%s\nA transaction with other legs or another memo has applied with that %s: see 'megablock receipt %s'", own, paymentNoun(other.Tx), other.ID))
}

func paymentNoun(tx *format.Tx) string {
	if tx.IsKeyed() {
		return "idempotency key"
	}
	return "reference"
}

// concludeKeyed is [session.conclude] for a copy that has not used its key.
func (s *session) concludeKeyed(ctx context.Context, v receiptView) (view, error) {
	payment, _ := v.tx.Payment()
	own := "this copy changed nothing: " + v.outcomeText()
	fate, err := s.AwaitPayment(ctx, payment.Account, payment.Key, s.storedDeadline(v.tx), client.ReadOptions{})
	switch {
	case err != nil:
		return v, withStatus(exitUnknown, errors.Join(errors.New(own), err, errUndecided))
	case fate.State == client.Paid && !v.tx.DoesTheSameAs(fate.Entry.Tx):
		return v, otherPayment(own, fate.Entry)
	case fate.State == client.Paid || fate.State == client.NotPaid && fate.Entry != nil:
		v.DecidedBy = new(s.explain(ctx, fate.Entry.Receipt, fate.Entry.Tx))
		return v, s.lastWordOnCopy(v.tx, *v.DecidedBy)
	}
	_, err = s.judgePayment(ctx, fate, v.tx)
	return v, withStatus(exitStatus(err), fmt.Errorf("%s\n%w", own, err))
}

func keyAdvice(payment format.Subject) string {
	return fmt.Sprintf("send it only with the same idempotency key, or check 'megablock payment @%s %q'", payment.Account.Checksummed(), payment.Key)
}

// judgePayment returns what to show of a fate, and its exit status. It takes the copy that the command has, or nil.
func (s *session) judgePayment(ctx context.Context, fate *client.PaymentFate, own *format.Tx) (view, error) {
	if e := fate.Entry; e != nil && (fate.State == client.Paid || fate.State == client.NotPaid) {
		receipt := s.explain(ctx, e.Receipt, e.Tx)
		return receipt, s.lastWordOnCopy(own, receipt)
	}
	v := paymentView{Status: fate.State.String(), Height: fate.Height, UnpaidSince: fate.UnpaidSince}
	status := exitUnknown
	switch {
	case fate.State == client.NotPaid && own != nil && s.hasOwnBytes(own.Legs):
		v.Advice = errOwnBytes.Error()
	case fate.State == client.NotPaid:
		status, v.Advice = exitFailure, "an archive that you have named, or over a third of the power, says that it never ran, and its deadline has passed: pay anew with another key"
	case fate.Waits:
		v.Advice = "it is ordered, and waits for its application: ask again"
	case fate.State == client.PaymentOpen:
		v.Advice = "it has not paid so far: send it with the same key. For a final answer, ask with its --deadline once that has passed"
	default:
		v.Advice = "too few of the nodes keep the heights that would tell: ask an archive with --node"
		if fate.UnpaidSince > 0 {
			v.Advice += ". It has paid nothing since " + s.heightText(ctx, fate.UnpaidSince)
		}
	}
	return v, withStatus(status, fmt.Errorf("the payment is %s: %s", v.Status, v.Advice))
}

func (c *cli) paymentCommand() *cobra.Command {
	var deadlineText string
	cmd := c.asks(&cobra.Command{
		Use:   "payment @ACCOUNT KEY",
		Short: "Find out what has become of a payment with an idempotency key",
		Long: `It exits with status 0 if a transaction with that key applied, 1 if the payment has not applied and never will, 64 for a mistake in the command, and 3 otherwise.
Status 1 takes the payment's --deadline, and a rejection unless that has passed. If it was signed with several, also in files, give the latest.`,
		Example: "  megablock payment @alice invoice-2027-0042 --deadline 2027-01-08T17:00:00Z",
		Args:    cobra.ExactArgs(2),
	}, func(ctx context.Context, s *session, args []string) (view, error) {
		account, err := s.accounts.readAccount(args[0])
		deadline, deadlineErr := readDeadline(deadlineText)
		if err := errors.Join(err, deadlineErr, checkKey(args[1])); err != nil {
			return nil, err
		}
		fate, err := s.Payment(ctx, account, args[1], deadline, client.ReadOptions{})
		if err != nil {
			return nil, err
		}
		if fate.State == client.NotPaid && deadline.IsZero() { // A file with a later deadline may outlast the rejection's key.
			return s.explain(ctx, fate.Entry.Receipt, fate.Entry.Tx), withStatus(exitUnknown, fmt.Errorf(
				"a copy was rejected, which is final for all with a deadline up to %s: for a final answer, ask with the latest --deadline that was signed",
				time.Unix(fate.Entry.Tx.Sections().KeyEnd()*60, 0).UTC().Format(time.RFC3339)))
		}
		return s.judgePayment(ctx, fate, nil)
	})
	cmd.Flags().StringVar(&deadlineText, "deadline", "", "the `time` that the payment was sent with")
	return cmd
}

type paymentView struct {
	Status      string        `json:"status"`
	Height      format.Height `json:"height"`
	UnpaidSince format.Height `json:"unpaid_since,omitempty"`
	Advice      string        `json:"advice"`
	Verified    *proofView    `json:"verified"` // always nil
}

func (v paymentView) writeText(w io.Writer) {
	fmt.Fprintf(w, "status\t%s as of height %d\n", v.Status, v.Height)
}

// A keyView is what a receipt shows of a keyed payment.
type keyView struct {
	IdempotencyKey string    `json:"idempotency_key,omitempty"`
	Deadline       time.Time `json:"deadline,omitzero"`
	TookEffect     time.Time `json:"took_effect,omitzero"`
}

func (s *session) viewKey(ctx context.Context, r *client.Receipt, tx *format.Tx) (v keyView) {
	if tx == nil || !tx.IsKeyed() {
		return v
	}
	v.IdempotencyKey, v.Deadline = tx.Sections().Once.Key, format.TimeOf(tx.Sections().NotAfter)
	if r.Outcome.Status == format.Applied {
		at, _ := s.TimeOf(ctx, r, client.ReadOptions{}) // The receipt stands without it.
		v.TookEffect = at.UTC()
	}
	return v
}

func (v keyView) writeKey(w io.Writer, indent string) {
	if v.IdempotencyKey != "" {
		fmt.Fprintf(w, "%skey\t%q, with the deadline %s\n", indent, v.IdempotencyKey, v.Deadline.Format(time.RFC3339Nano))
	}
	if !v.TookEffect.IsZero() {
		fmt.Fprintf(w, "%stook effect\t%s\n", indent, v.TookEffect.Format(time.RFC3339Nano))
	}
}
