package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
)

type historyFlags struct {
	after, before string
	limit         int
	follow        bool
}

func (c *cli) historyCommand() *cobra.Command {
	var f historyFlags
	cmd := c.asks(&cobra.Command{
		Use:   "history @ACCOUNT...|APPLICATION",
		Short: "List or follow the transactions that touched an account or an application",
		Long: `It lists the newest first, or with --after the oldest first, and ends with the cursor to go on from. A height is a cursor too.
An account's history has what it sent or was a party to, and what applied with its address in a call, a value or an event.
Each entry is verified. That none is left out is the word of over a third of the power, if the nodes that keep those heights have that.`,
		Example: "  megablock history @alice\n  megablock history @alice --after 1 --follow\n  megablock history @alice @bob @carol --follow",
		Args:    cobra.RangeArgs(1, format.MaxWatchedAccounts),
	}, func(ctx context.Context, s *session, args []string) (view, error) {
		var (
			q        client.HistoryQuery
			accounts []format.Address
			err      error
		)
		for _, word := range args {
			if q, err = s.historyQuery(ctx, word, f); err != nil {
				return nil, err
			} else if q.Application == "" {
				accounts = append(accounts, q.Account)
			}
		}
		if len(args) > 1 && (!f.follow || len(accounts) < len(args)) {
			return nil, errors.New("name one account or application, or several accounts with --follow")
		}
		if _, err := s.Sync(ctx); err != nil {
			return nil, err
		}
		if f.follow {
			return nil, c.followHistory(s, q, accounts)
		}
		return s.listHistory(ctx, q, f.limit)
	})
	cmd.Flags().StringVar(&f.after, "after", "", "list from this `cursor` on, oldest first; 0 is the oldest that the node keeps")
	cmd.Flags().StringVar(&f.before, "before", "", "list what lies before this `cursor`")
	cmd.Flags().IntVar(&f.limit, "limit", 20, "list at most this `number`")
	cmd.Flags().BoolVar(&f.follow, "follow", false, "print each as it is settled, until interrupted")
	cmd.MarkFlagsMutuallyExclusive("before", "after")
	cmd.MarkFlagsMutuallyExclusive("before", "follow")
	cmd.MarkFlagsMutuallyExclusive("limit", "follow")
	return cmd
}

func (s *session) historyQuery(ctx context.Context, word string, f historyFlags) (q client.HistoryQuery, err error) {
	if strings.HasPrefix(word, "@") {
		q.Account, err = s.accounts.readAccount(word)
	} else if q.Application, err = word, s.checkApplication(ctx, word); err != nil {
		err = fmt.Errorf("%w, or write @ before an account", err)
	}
	if f.limit < 1 {
		return q, errors.New("--limit is at least 1")
	}
	q.NewestFirst = f.after == ""
	return q, errors.Join(err, q.Cursor.UnmarshalText([]byte(strings.TrimSpace(f.after+f.before))))
}

func (s *session) listHistory(ctx context.Context, q client.HistoryQuery, limit int) (view, error) {
	v := historyView{Entries: []entryView{}, newestFirst: q.NewestFirst, agreement: client.OfAThird}
	for !v.Done && len(v.Entries) < limit {
		q.Limit = min(limit-len(v.Entries), client.MaxHistoryEntries)
		page, err := s.History(ctx, q, client.ReadOptions{})
		if err != nil {
			return nil, err
		}
		for _, e := range page.Entries {
			v.Entries = append(v.Entries, s.viewEntry(ctx, e))
		}
		v.agreement = min(v.agreement, page.Agreement)
		q.Cursor, v.Next, v.Done, v.Oldest, v.Height = page.Next, page.Next, page.Done, page.Oldest, page.Height
	}
	return v, nil
}

type entryView struct {
	receiptView
	Time      time.Time     `json:"time"`
	Reference uint64        `json:"reference,omitempty,string"`
	Memo      string        `json:"memo,omitempty"`
	After     format.Cursor `json:"after"`
}

func (s *session) viewEntry(ctx context.Context, e client.Entry) entryView {
	v := entryView{receiptView: s.receipt(e.Receipt, nil), Time: time.UnixMilli(e.Certificate.Manifest.Time).UTC(), Memo: string(e.Tx.Memo()), After: e.After()}
	v.Legs, v.Reference = s.actingTexts(e.Tx.Legs, e.Tx.Sections(), e.Outputs), e.Tx.Sections().Reference
	v.keyView = s.viewKey(ctx, e.Receipt, e.Tx)
	if e.Tx.Sections().Parties == nil {
		for i, leg := range v.Legs {
			v.Legs[i] = "as " + s.accounts.name(e.Tx.Sender()) + " " + leg
		}
	}
	v.Effects, v.labelsView = s.effects(ctx, fedLegs(e.Tx.Legs, e.Tx.Sections(), e.Outputs), e.Outputs, nil)
	return v
}

func (v entryView) writeText(w io.Writer) {
	fmt.Fprintf(w, "%s\t%s, %s\n  id\t%s\n", v.After, v.Time.Format(time.RFC3339), v.outcomeText(), v.ID)
	for i, leg := range v.Legs {
		if fmt.Fprintf(w, "  leg %d\t%s\n", i, leg); i < len(v.Effects) {
			v.Effects[i].writeText(w)
		}
	}
	if v.writeKey(w, "  "); v.Reference != 0 {
		fmt.Fprintf(w, "  reference\t%d\n", v.Reference)
	}
	if v.Memo != "" {
		fmt.Fprintf(w, "  memo\t%s\n", strconv.Quote(v.Memo))
	}
}

type historyView struct {
	Entries []entryView   `json:"entries"`
	Next    format.Cursor `json:"next"`
	Done    bool          `json:"done"`
	Oldest  format.Height `json:"oldest_height"`
	Height  format.Height `json:"height"`

	newestFirst bool
	agreement   client.Agreement // the weakest of its pages
}

func (v historyView) writeText(w io.Writer) {
	for _, e := range v.Entries {
		e.writeText(w)
	}
	switch {
	case !v.newestFirst:
		fmt.Fprintf(w, "go on with\t--after %s\n", v.Next)
	case !v.Done:
		fmt.Fprintf(w, "go on with\t--before %s\n", v.Next)
	}
	word := "the word of too few nodes to be sure"
	if v.agreement == client.OfAThird {
		word = "the word of over a third of the power, for the heights that they keep"
	}
	fmt.Fprintf(w, "the node has\theights %d to %d\nverified\teach entry; that none is left out is %s\n", v.Oldest, v.Height, word)
}

func (c *cli) referenceCommand() *cobra.Command {
	return c.asks(&cobra.Command{
		Use:   "reference @ACCOUNT NUMBER",
		Short: "Find out what has become of a reference",
		Long: `It exits with status 0 if a transaction with that reference applied, 1 if one was rejected or the account has forgotten the number unpaid, 64 for a mistake in the command, and 3 otherwise.
To send the same reference again is always safe. Only after status 1 does a payment need a new number.`,
		Args: cobra.ExactArgs(2),
	}, func(ctx context.Context, s *session, args []string) (view, error) {
		account, err := s.accounts.readAccount(args[0])
		if err != nil {
			return nil, err
		}
		number, err := strconv.ParseUint(strings.TrimSpace(args[1]), 10, 64)
		if err != nil || number == 0 {
			return nil, fmt.Errorf("a reference is a whole number from 1 to below 2^64, not %q", args[1])
		}
		fate, err := s.Reference(ctx, account, number, client.ReadOptions{})
		if err != nil {
			return nil, err
		}
		if e := fate.Entry; e != nil {
			receipt := s.explain(ctx, e.Receipt, e.Tx)
			return receipt, s.lastWord(receipt)
		}
		v := referenceView{Status: fate.Use.String(), Height: fate.Height, Agreed: fate.Agreement == client.OfAThird, Advice: "send it with this same reference, which cannot pay twice"}
		switch v.UnpaidSince = fate.UnpaidSince; {
		case fate.NeverPaid():
			v.Advice = "pay with a new reference: " + countUpAdvice
			return v, withStatus(exitFailure, errNeverPaid)
		case fate.UnpaidSince > 0:
			v.Advice = s.unpaidSinceAdvice(ctx, fate.UnpaidSince)
			return v, withStatus(exitUnknown, errors.New("the validators no longer keep the heights that would show an earlier payment"))
		case fate.Use != format.Unused:
			v.Advice = fmt.Sprintf("no application has run it since height %d. Ask again, or ask an archive with --node", fate.Oldest)
		}
		return v, withStatus(exitUnknown, errNoNewReference)
	})
}

var (
	errNoNewReference = errors.New("there is no receipt, so do not send it with another reference")
	errNeverPaid      = errors.New("nothing has been paid with that reference, and the account can no longer use it")
)

const countUpAdvice = "take the next above the highest that 'megablock account' shows, and count up without gaps"

// heightText names a height, with its time if a node still has that.
func (s *session) heightText(ctx context.Context, height format.Height) string {
	c, err := s.Roots(ctx, client.ReadOptions{Height: height})
	if err != nil {
		return fmt.Sprintf("height %d", height)
	}
	return fmt.Sprintf("%s (height %d)", time.UnixMilli(c.Manifest.Time).UTC().Format(time.RFC3339), height)
}

// unpaidSinceAdvice tells the payer of a forgotten reference how to decide by the time of its first sending.
func (s *session) unpaidSinceAdvice(ctx context.Context, since format.Height) string {
	when := s.heightText(ctx, since)
	return fmt.Sprintf("it has paid nothing since %s, and never will. If you first sent it after that, pay with a new reference: %s. Otherwise ask an archive with --node", when, countUpAdvice)
}

type referenceView struct {
	Status      string        `json:"status"`
	Height      format.Height `json:"height"`
	UnpaidSince format.Height `json:"unpaid_since,omitempty"`
	Agreed      bool          `json:"agreed"` // by over a third of the power
	Advice      string        `json:"advice"`
	Verified    *proofView    `json:"verified"` // always nil
}

func (v referenceView) writeText(w io.Writer) {
	witnesses := "the nodes that could be reached"
	if v.Agreed {
		witnesses = "more than a third of the voting power"
	}
	fmt.Fprintf(w, "status\t%s as of height %d\nverified\tno: this is the word of %s\nadvice\t%s\n", v.Status, v.Height, witnesses, v.Advice)
}
