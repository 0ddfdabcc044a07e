package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
)

type answerView struct {
	Height   format.Height `json:"height"`
	Found    bool          `json:"found"`
	Value    string        `json:"value"`
	Verified *proofView    `json:"verified"`
	Agreed   bool          `json:"agreed,omitempty"` // by over a third of the power, in place of a proof
	Fields   schema.Record `json:"fields,omitempty"`
	labelsView
}

func (v answerView) writeText(w io.Writer) {
	value := v.Value
	if !v.Found {
		value = "none: there is no such key (for a named query, add --call)"
	}
	fmt.Fprintf(w, "value\t%s\n", value)
	for _, f := range v.Fields {
		fmt.Fprintf(w, "\t%s\t%s\n", f.Name, f.Text)
	}
	fmt.Fprintf(w, "height\t%d\nverified\t%s\n", v.Height, backing(v.Verified, v.Agreed))
	v.labelsView.writeText(w)
}

func (c *cli) queryCommand() *cobra.Command {
	var (
		options        client.ReadOptions
		call, unproven bool
		at             moment
	)
	cmd := c.asks(&cobra.Command{
		Use:   "query APPLICATION KEY [ARGUMENT...]",
		Short: "Read an application's state, and verify a key's proof",
		Long:  "A key is written like a leg of 'megablock tx'. 'megablock schema APPLICATION' lists the tables and queries.",
		Example: `  megablock query ledger account @alice
  megablock query --height 12 exchange pool 0
  megablock query --at '5m ago' ledger account @alice
  megablock query --call exchange quote 0 USD 5000`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: c.completeLegs,
	}, func(ctx context.Context, s *session, args []string) (view, error) {
		words, err := s.readWords(ctx, args, options.Height != 0)
		if err != nil {
			return nil, err
		}
		question, err := s.accounts.readLeg(words)
		if err != nil {
			return nil, err
		}
		if err := s.checkApplication(ctx, question.App); err != nil {
			return nil, err
		}
		q := client.Query{Application: question.App, Key: question.Call, Unproven: unproven}
		if call {
			q.Key, q.Call = nil, question.Call
		}
		fetched := make(chan catalog, 1)
		go func() { fetched <- s.catalog(ctx, question.App) }()
		if err := at.pin(ctx, s, &options); err != nil {
			return nil, err
		}
		answer, err := s.Query(ctx, q, s.reading(options))
		if err != nil {
			return nil, err
		}
		value := rawText(answer.Value)
		if len(answer.Value) == 0 || isCall(s.spelling(ctx, args), question) {
			value = s.accounts.valueText(answer.Value)
		}
		v := answerView{Height: answer.Height, Found: call || answer.Value != nil, Value: value, Verified: s.proof(answer.Certificate)}
		v.Agreed = answer.Agreement == client.OfAThird
		schemas := <-fetched
		if !v.Found {
			return v, schemas.checkKey(question)
		}
		v.Fields, v.labelsView = schemas.Of(question.App).Answer(question.Call, call, answer.Value), schemas.labelsView
		for i, f := range v.Fields {
			v.Fields[i].Text = s.accounts.withNames(f.Text)
		}
		return v, nil
	})
	registerHeights(cmd, &options)
	at.register(cmd)
	// Off by default, so a read has a proof. Turn it on for an answer that the application computes, if the
	// word of over a third of the power will do. See journal/decisions/client-trust.md.
	cmd.Flags().BoolVar(&call, "call", false, "run one of the application's named queries, in place of reading a key; its answer has no proof")
	// Off by default: [client.Query.Unproven] says why, and when to turn it on.
	cmd.Flags().BoolVar(&unproven, "unproven", false, "take the word of over a third of the voting power, for an application that gives no proofs")
	return cmd
}

type headerView struct {
	Height   format.Height `json:"height"`
	Time     time.Time     `json:"time"`
	Verified *proofView    `json:"verified"`
}

func (s *session) header(certificate *client.Certificate) headerView {
	m := certificate.Manifest
	return headerView{m.Height, time.UnixMilli(m.Time).UTC(), s.proof(certificate)}
}

func (v headerView) writeText(w io.Writer) {
	fmt.Fprintf(w, "height\t%d\ntime\t%s\nverified\t%s\n\n", v.Height, v.Time.Format(time.RFC3339Nano), v.Verified)
}

type rootsView struct {
	headerView
	Parts []partView `json:"parts"`
}

type partView struct {
	Name    string      `json:"name"`
	Root    format.Hash `json:"state_root"`
	Results format.Hash `json:"results_root"`
}

func (v rootsView) writeText(w io.Writer) {
	v.headerView.writeText(w)
	for _, part := range v.Parts {
		fmt.Fprintf(w, "%s\t%s\n", part.Name, part.Root)
	}
	fmt.Fprintf(w, "(combined)\t%s\n", v.Verified.Root)
}

// atHeight reads the optional HEIGHT argument.
func atHeight(args []string) (client.ReadOptions, error) {
	if len(args) == 0 {
		return client.ReadOptions{}, nil
	}
	height, err := strconv.ParseUint(args[0], 10, 64)
	if err != nil || height == 0 {
		return client.ReadOptions{}, fmt.Errorf("%q is not a height: they count from 1", args[0])
	}
	return client.ReadOptions{Height: format.Height(height)}, nil
}

func (c *cli) rootsCommand() *cobra.Command {
	return c.asks(&cobra.Command{
		Use:   "roots [HEIGHT]",
		Short: "Print the combined root of a height, and each application's",
		Args:  cobra.MaximumNArgs(1),
	}, func(ctx context.Context, s *session, args []string) (view, error) {
		options, err := atHeight(args)
		if err != nil {
			return nil, err
		}
		certificate, err := s.Roots(ctx, s.reading(options))
		if err != nil {
			return nil, err
		}
		v, m := rootsView{headerView: s.header(certificate)}, certificate.Manifest
		for i, sub := range m.Apps {
			v.Parts = append(v.Parts, partView{s.partName(format.Part(i)), sub.Root, sub.Results})
		}
		v.Parts = append(v.Parts, partView{s.partName(format.NodePart), m.Node.Root, m.Node.Results})
		return v, nil
	})
}

type blockView struct {
	headerView
	Transactions []settledView `json:"transactions"` // in the order of a serial run
}

type settledView struct {
	ID format.ID `json:"id"`
	outcomeView
	Sender string   `json:"sender,omitempty"` // empty if it never ran
	Legs   []string `json:"legs,omitempty"`
	Memo   string   `json:"memo,omitempty"`
}

func (v blockView) writeText(w io.Writer) {
	v.headerView.writeText(w)
	for _, tx := range v.Transactions {
		fmt.Fprintf(w, "%s\t%s\t%.13s\t%s", tx.ID, tx.Status, tx.Sender, strings.Join(tx.Legs, ", "))
		if tx.Memo != "" {
			fmt.Fprintf(w, "  (memo %q)", tx.Memo)
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "transactions: %d\n", len(v.Transactions))
}

func (c *cli) blockCommand() *cobra.Command {
	return c.asks(&cobra.Command{
		Use:     "block [HEIGHT]",
		Aliases: []string{"megablock"},
		Short:   "List what a megablock settled",
		Args:    cobra.MaximumNArgs(1),
	}, func(ctx context.Context, s *session, args []string) (view, error) {
		options, err := atHeight(args)
		if err != nil {
			return nil, err
		}
		block, err := s.Megablock(ctx, true, s.reading(options))
		if err != nil {
			return nil, err
		}
		v := blockView{s.header(block.Certificate), []settledView{}}
		for _, list := range append(block.Singles, block.Bundles, block.Unrun) {
			for _, settled := range list {
				tx := settledView{ID: settled.ID, outcomeView: viewOutcome(settled.Outcome)}
				if settled.Tx != nil {
					tx.Sender, tx.Legs = s.accounts.withNames(settled.Tx.Sender().Value().String()), s.actingTexts(settled.Tx.Legs, settled.Tx.Sections(), settled.Outputs)
					tx.Memo = string(settled.Tx.Memo())
				}
				v.Transactions = append(v.Transactions, tx)
			}
		}
		return v, nil
	})
}
