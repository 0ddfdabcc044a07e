package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

// A fateView describes a transaction that has no receipt.
type fateView struct {
	ID       format.ID     `json:"id"`
	Status   string        `json:"status"`
	Height   format.Height `json:"height"`
	Certain  bool          `json:"certain"`
	Proven   bool          `json:"proven"` // by all the cuts of its window
	Advice   string        `json:"advice"`
	Verified *proofView    `json:"verified"` // always nil
}

func (v fateView) writeText(w io.Writer) {
	witnesses := "at most a third of the voting power"
	switch {
	case v.Certain:
		witnesses = "more than a third of the voting power"
	case v.Status == client.Pruned.String():
		witnesses = "the nodes that could be reached"
	}
	fmt.Fprintf(w, "id\t%s\nstatus\t%s as of height %d\n", v.ID, v.Status, v.Height)
	if v.Proven {
		fmt.Fprintf(w, "verified\tevery height that could have ordered it, against its certificate\nadvice\t%s\n", v.Advice)
		return
	}
	fmt.Fprintf(w, "verified\tno: this is the word of %s\nadvice\t%s\n", witnesses, v.Advice)
}

func (c *cli) receiptCommand() *cobra.Command {
	return c.asks(&cobra.Command{
		Use:   "receipt ID",
		Short: "Find out what has become of a transaction",
		Long: `Like tx, it exits with status 0 if the transaction applied, 1 if it never will, 3 if that is not known, and 64 for a mistake in the command.
An ID names one signing. For a payment that may have several, ask 'megablock payment' or 'megablock reference'.
A signing that has left its idempotency key or its reference to another never gives 0: it gives 64 if that has applied, 1 if it was rejected, and otherwise 3.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, s *session, args []string) (view, error) {
		var id format.ID
		if err := id.UnmarshalText([]byte(args[0])); err != nil {
			return nil, fmt.Errorf("%q is not a transaction's ID: %w", args[0], err)
		}
		proven := false
		fate, err := s.Lookup(ctx, id, client.ReadOptions{})
		if err != nil {
			return nil, err
		}
		if !fate.Certain && fate.State == client.Unknown && fate.Height >= id.Expiry() {
			c.note("too few validators can vouch for its fate: searching every height that could have ordered it")
			if proven, err = s.ProveLapse(ctx, id, client.Route{}); err != nil {
				return nil, err
			}
			fate.Certain = proven
		}
		if fate.State == client.Final {
			v, err := s.conclude(ctx, fate.Receipt, s.explain(ctx, fate.Receipt, nil))
			if err == nil && fate.Receipt.Outcome.Status != format.Applied {
				err = withStatus(exitUsage, errors.New("this copy changed nothing, and another has made the payment: count that one alone, and do not pay anew"))
			}
			return v, err
		}
		v := fateView{ID: id, Status: fate.State.String(), Height: fate.Height, Certain: fate.Certain, Proven: proven}
		switch {
		case fate.State == client.Pruned:
			v.Advice = "ask a node that keeps an archive, with --node"
		case fate.Lapsed(id):
			v.Status, v.Advice = "lapsed", "it was never ordered and never can be, so it is safe to sign anew, with the same idempotency key, reference or sequence if it had one"
			return v, withStatus(exitFailure, client.ErrLapsed)
		default:
			v.Advice = "it may yet settle: ask again, and do not sign it anew"
		}
		return v, withStatus(exitUnknown, errors.New("its fate is not known, so do not sign it anew"))
	})
}
