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

func (c *cli) revokeCommand() *cobra.Command {
	var f signingFlags
	cmd := c.asks(&cobra.Command{
		Use:   "revoke FILE [REVOCATION...]",
		Short: "Take back a prepared transaction, so that nobody can send it",
		Long: `It needs the keys of the file's first party. If this home lacks them, write the revocation with --prepare, have it
sealed with 'megablock sign', and name it after FILE. It is safe to repeat.
It exits with status 0 if the file has not paid and never will, 1 if it has paid already, 64 for a mistake in the command, and 3 otherwise.`,
		Example: "  megablock revoke deal.json\n  megablock revoke deal.json --prepare undo.json\n  megablock revoke deal.json undo.json",
		Args:    cobra.MinimumNArgs(1),
	}, func(ctx context.Context, s *session, files []string) (view, error) {
		p, err := readProposals(s.genesis, files[:1])
		if err != nil {
			return nil, err
		}
		t, err := s.revocation(ctx, p, files[1:], f)
		if err != nil {
			return nil, err
		}
		if f.prepare != "" {
			return s.writeProposal(ctx, f.prepare, t)
		}
		t.Sending = func(id format.ID) { c.tell("sending", "sending ", id.String()) }
		s.sending.Store(true)
		fate, err := s.Revoke(ctx, p, t)
		if err != nil {
			return nil, withStatus(exitUnknown, fmt.Errorf("%w\nThe file may still pay: repeat this command", err))
		}
		return judgeRevocation(fate, s.hasOwnBytes(p.Transaction().Legs))
	})
	cmd.Flags().StringVar(&f.sponsor, "sponsor", "", "the `name` of the key that sends the revocation and pays the network")
	cmd.Flags().StringVar(&f.prepare, "prepare", "", "write the revocation to a `file` for 'megablock sign', and send nothing")
	cmd.MarkFlagsMutuallyExclusive("sponsor", "prepare")
	_ = cmd.RegisterFlagCompletionFunc("sponsor", c.completeKeys)
	return cmd
}

// revocation returns that of a proposal, with the seals of some files or else with the home's keys.
func (s *session) revocation(ctx context.Context, p *client.Proposal, sealed []string, f signingFlags) (t client.Transaction, err error) {
	if len(sealed) > 0 {
		r, err := readProposals(s.genesis, sealed)
		switch {
		case err != nil:
			return t, err
		case f.prepare != "" || !p.IsRevokedBy(r.Transaction()):
			return t, fmt.Errorf("%s: name one file to revoke, and after it only what 'revoke --prepare' has written for that", sealed[0])
		case r.Lacking(0) > 0:
			return t, fmt.Errorf("%s lacks %d of its seals: see 'megablock sign'", sealed[0], r.Lacking(0))
		}
		t = r.Transaction()
		t.Signer, err = s.sponsorKey(f.sponsor)
		return t, err
	}
	t = p.Revocation()
	now, err := s.party(ctx, t.Parties[0].Account)
	if err != nil {
		return t, err
	}
	if now.Policy.Lock() != t.Parties[0].Policy.Lock() { // The old keys could be put back while the file is still good.
		t.Parties[0] = now
	}
	if f.prepare == "" {
		err = s.addSigners(ctx, &t, f)
	}
	return t, err
}

func judgeRevocation(fate *client.PaymentFate, ownBytes bool) (view, error) {
	v := revocationView{Status: fate.State.String(), Height: fate.Height}
	if fate.Entry != nil {
		v.DecidedBy, v.Height = &fate.Entry.ID, fate.Entry.Height
	}
	switch fate.State {
	case client.NotPaid:
		if ownBytes {
			return v, withStatus(exitUnknown, errOwnBytes)
		}
		return v, nil
	case client.Paid:
		return v, withStatus(exitFailure, fmt.Errorf("it is too late, since the file has paid: see 'megablock receipt %s'", fate.Entry.ID))
	default:
		return v, withStatus(exitUnknown, errors.New("the file can no longer be sent, but too few of the nodes keep the heights that would tell whether it has paid: ask an archive with --node"))
	}
}

type revocationView struct {
	Status    string        `json:"status"`
	DecidedBy *format.ID    `json:"decided_by,omitempty"` // the transaction that has used the file's key or reference
	Height    format.Height `json:"height"`
}

func (v revocationView) writeText(w io.Writer) {
	fmt.Fprintf(w, "payment\t%s, and the file can no longer be sent\n", v.Status)
	if v.DecidedBy != nil {
		fmt.Fprintf(w, "decided by\t%s\n", v.DecidedBy)
	}
	fmt.Fprintf(w, "height\t%d\n", v.Height)
}
