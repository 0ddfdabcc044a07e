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

// errUndecided marks a transaction whose fate the nodes that were asked cannot tell.
var errUndecided = errors.New("its fate is not known, so do not sign it anew")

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
	decided := false
	cmd := c.asks(&cobra.Command{
		Use:   "receipt ID",
		Short: "Find out what has become of a transaction",
		Long:  "Like tx, it exits with status 0 if the transaction applied, 1 if it never will, and 3 if that is not known.",
		Args:  cobra.ExactArgs(1),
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
		decided = fate.State == client.Final || fate.Lapsed(id)
		if fate.State == client.Final {
			receipt := s.explain(ctx, fate.Receipt, nil, format.Sections{})
			return receipt, receipt.failure()
		}
		v := fateView{ID: id, Status: fate.State.String(), Height: fate.Height, Certain: fate.Certain, Proven: proven}
		switch {
		case fate.State == client.Pruned:
			v.Advice = "ask a node that keeps an archive, with --node"
		case fate.Lapsed(id):
			v.Status, v.Advice = "lapsed", "it was never ordered and never can be, so it is safe to sign anew"
			return v, client.ErrLapsed
		default:
			v.Advice = "it may yet settle: ask again, and do not sign it anew"
		}
		return v, nil
	})
	return orUndecided(&decided, errUndecided, cmd)
}

// orUndecided has a command fail with doubt unless it sets decided. A script must not take a failure to ask for leave to pay again.
func orUndecided(decided *bool, doubt error, cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := run(cmd, args)
		if !*decided {
			return errors.Join(err, doubt)
		}
		return err
	}
	return cmd
}
