package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/printable"
	"tidewater.example/megablock/internal/base/usertext"
	"tidewater.example/megablock/internal/base/wholefile"
)

// prepare writes a proposal, with no seal yet.
func (s *session) prepare(ctx context.Context, f signingFlags, t client.Transaction) (view, error) {
	start := time.Now()
	if f.notBefore != "" {
		var err error
		if start, err = readMoment("not-before", f.notBefore); err != nil {
			return nil, err
		}
		t.NotBefore = start.UnixMilli()
	}
	flag := "--deadline"
	if !t.IsKeyed() {
		flag, t.NotAfter = "--valid-for", start.Add(f.validFor).UnixMilli()
	}
	if f.validFor <= 0 || t.NotAfter <= time.Now().UnixMilli() {
		return nil, errors.New(flag + ": it would have lapsed already")
	}
	if t.NotAfter > format.LastTime {
		return nil, errors.New(flag + ": it would lapse after the year 9999")
	}
	if err := s.CheckTimes(ctx, t); err != nil {
		return nil, fmt.Errorf("--prepare: %w", err)
	}
	if t.IsKeyed() { // The key could be forgotten while the file is still good.
		switch fate, err := s.Payment(ctx, t.Parties[0].Account, t.Once.Key, time.Time{}, client.ReadOptions{}); {
		case err != nil:
			return nil, fmt.Errorf("find out whether the key has been used: %w", err)
		case fate.Used || fate.Entry != nil:
			return nil, fmt.Errorf("the idempotency key has been used: see 'megablock payment @%s %q'", t.Parties[0].Account.Checksummed(), t.Once.Key)
		}
	}
	return s.writeProposal(ctx, f.prepare, t)
}

func (s *session) writeProposal(ctx context.Context, path string, t client.Transaction) (view, error) {
	p, err := client.Propose(s.genesis.Hash(), t)
	if err != nil {
		return nil, err
	}
	if err := wholefile.Create(path, p.Encode(), 0o644); errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s exists, and may hold seals: choose another name", path)
	} else if err != nil {
		return nil, err
	}
	var applications []string
	for _, leg := range t.Legs {
		applications = append(applications, leg.App)
	}
	s.catalog(ctx, applications...) // The home keeps their schemas, for the view and for 'megablock sign'.
	return s.viewProposal(p), nil
}

func (c *cli) signCommand() *cobra.Command {
	var names []string
	cmd := &cobra.Command{
		Use:   "sign FILE [--key NAME]",
		Short: "Show a prepared transaction, or add a key's seal to it, without a network",
		Long: `FILE comes from --prepare. Read it first, without --key. With --key the seal is written into the file.
Signers can pass one file around, or each sign a copy. Once it has all its seals, whoever holds it can send it,
unless its first party takes it back with 'megablock revoke'.`,
		Example: "  megablock sign deal.json\n  megablock sign deal.json --key alice",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, files []string) (err error) {
			s := &session{home: c.home}
			if s.accounts, err = loadAccounts(c.home); err != nil {
				return err
			}
			if s.genesis, err = loadGenesis(c.home); err != nil {
				return err
			}
			if names != nil {
				if info, err := os.Stat(files[0]); err == nil && !info.Mode().IsRegular() {
					return fmt.Errorf("%s is no regular file, and cannot keep a seal: save the transaction, and sign that file", files[0])
				}
				defer takeTurn(files[0])()
			}
			p, err := readProposals(s.genesis, files)
			if err != nil {
				return err
			}
			for _, name := range names {
				key, err := loadSigner(c.home, name)
				if err != nil {
					return err
				}
				if err := p.Sign(key); err != nil {
					return fmt.Errorf("--key %s: %w. Whoever prepares it must know each party's keys: see 'megablock keys join'", name, err)
				}
			}
			if names != nil {
				if err := wholefile.Write(files[0], p.Encode(), 0o644); err != nil {
					return err
				}
			}
			return c.show(s.viewProposal(p))
		},
	}
	cmd.Flags().StringArrayVar(&names, "key", nil, "the `name` of a key that signs")
	_ = cmd.RegisterFlagCompletionFunc("key", c.completeKeys)
	return cmd
}

// takeTurn waits until no other command is sealing a file. It does without where there are no locks, or no such file.
func takeTurn(path string) (done func()) {
	for {
		file, err := os.Open(path)
		if err != nil {
			return func() {}
		}
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
		locked, _ := file.Stat()
		// Whoever had the turn before has put a new file in its place.
		if now, gone := os.Stat(path); err != nil || gone != nil || locked == nil || os.SameFile(locked, now) {
			return func() { file.Close() }
		}
		file.Close()
	}
}

func (c *cli) sendCommand() *cobra.Command {
	var f signingFlags
	cmd := c.asks(&cobra.Command{
		Use:   "send FILE...",
		Short: "Send a prepared transaction that has its seals, and print its verified receipt",
		Long:  "The files are copies of one transaction, whose seals are put together. It runs once, however often it is sent. The exit status is that of tx with --reference.",
		Args:  cobra.MinimumNArgs(1),
	}, func(ctx context.Context, s *session, files []string) (view, error) {
		p, err := readProposals(s.genesis, files)
		if err != nil {
			return nil, err
		}
		t := p.Transaction()
		if format.IsRevocation(t.Legs) {
			return nil, fmt.Errorf("%s is a revocation: give it to 'megablock revoke', after the file that it revokes", files[0])
		}
		s.deadlineIsStored = true
		if t.Signer, err = s.sponsorKey(f.sponsor); err != nil {
			return nil, err
		}
		result, err := c.dispatch(ctx, s, f, t)
		if own := s.accounts.holder(t.Parties[0].Account); f.dryRun && f.sponsor == "" && own != "" && client.IsOutOfScope(err) {
			if t.Signer, err = s.signer(own); err == nil { // A member's dry run needs a sender in its scope. Nothing is signed.
				return c.dispatch(ctx, s, f, t)
			}
		}
		return result, err
	})
	cmd.Flags().StringVar(&f.sponsor, "sponsor", "", "the `name` of the key that pays the network (default a new one, without credit)")
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "show what each leg would do, and send nothing")
	_ = cmd.RegisterFlagCompletionFunc("sponsor", c.completeKeys)
	return cmd
}

// readProposals reads copies of one proposal, and puts their seals together.
func readProposals(g *genesis.Genesis, files []string) (all *client.Proposal, _ error) {
	for _, file := range files {
		if info, err := os.Stat(file); err == nil && info.Size() > client.MaxProposalBytes {
			return nil, fmt.Errorf("%s: a prepared transaction has at most %d bytes", file, client.MaxProposalBytes)
		}
		text, err := usertext.ReadFile(file)
		if err != nil {
			return nil, err
		}
		p, err := client.ParseProposal(text)
		if err == nil {
			err = checkFeeds(p.Transaction())
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("%s: %w", file, err)
		case p.Genesis() != g.Hash():
			return nil, fmt.Errorf("%s is for the network with the genesis %.12s, and this home's is %.12s", file, p.Genesis(), g.Hash())
		case all == nil:
			all = p
		}
		if err := all.Merge(p); err != nil {
			return nil, fmt.Errorf("%s and %s: %w", files[0], file, err)
		}
	}
	return all, nil
}

type proposalView struct {
	Digest         format.Hash `json:"digest"`
	Network        string      `json:"network"`
	Legs           []string    `json:"legs"`
	Meanings       []string    `json:"meanings"` // by leg
	Memo           string      `json:"memo,omitempty"`
	Reference      uint64      `json:"reference,string"`
	IdempotencyKey string      `json:"idempotency_key,omitempty"`
	NotBefore      time.Time   `json:"not_before,omitzero"`
	NotAfter       time.Time   `json:"not_after"`
	Growth         uint64      `json:"growth,omitempty"`
	Feeds          []string    `json:"feeds,omitempty"`
	Parties        []partyView `json:"parties"`
}

type partyView struct {
	Account string   `json:"account"`
	Policy  string   `json:"policy"`
	Sealed  []string `json:"sealed_by"`
	Lacking int      `json:"lacking"`
}

func (s *session) viewProposal(p *client.Proposal) proposalView {
	t := p.Transaction()
	v := proposalView{
		Digest: p.Digest(), Network: s.genesis.Network, Legs: s.actingTexts(t.Legs, t.Sections, nil), Meanings: s.meanings(t), Memo: string(t.Memo),
		Reference: t.Reference, IdempotencyKey: t.Once.Key, NotAfter: format.TimeOf(t.NotAfter), Growth: t.Growth,
	}
	if t.NotBefore != 0 {
		v.NotBefore = format.TimeOf(t.NotBefore)
	}
	for _, f := range t.Feeds {
		v.Feeds = append(v.Feeds, fmt.Sprintf("value %d of leg %d goes into leg %d at byte %d", f.Value, f.From, f.Leg, f.Offset))
	}
	for i, party := range t.Parties {
		view := partyView{s.accounts.name(party.Account), s.accounts.policyText(party.Policy), []string{}, p.Lacking(i)}
		for _, seal := range t.Seals {
			if seal.Party == i {
				view.Sealed = append(view.Sealed, s.accounts.name(seal.Key))
			}
		}
		v.Parties = append(v.Parties, view)
	}
	return v
}

// actingTexts is [session.legTexts], with the party that each leg acts for, if there are any, and what it was fed.
func (s *session) actingTexts(legs []format.Leg, sections format.Sections, outputs format.Outputs) []string {
	texts := s.legTexts(fedLegs(legs, sections, outputs))
	for i, actor := range sections.Actors {
		texts[i] = "as " + s.accounts.name(sections.Parties[actor].Account) + " " + texts[i]
	}
	return texts
}

func (as accounts) policyText(p format.Policy) string {
	keys := make([]string, len(p.Keys))
	for i, key := range p.Keys {
		keys[i] = as.name(key)
	}
	return fmt.Sprintf("%d of %s", p.Threshold, strings.Join(keys, " "))
}

func (v proposalView) writeText(w io.Writer) {
	fmt.Fprintf(w, "digest\t%s\nnetwork\t%s\n", v.Digest, v.Network)
	for i, leg := range v.Legs {
		if fmt.Fprintf(w, "leg %d\t%s\n", i, leg); v.Meanings[i] != "" {
			fmt.Fprintf(w, "  means\t%s\n", printable.Line(v.Meanings[i]))
		}
	}
	for _, feed := range v.Feeds {
		fmt.Fprintf(w, "feed\t%s\n", feed)
	}
	if v.Growth != 0 {
		fmt.Fprintf(w, "growth\t%d bytes for each leg\n", v.Growth)
	}
	if v.Memo != "" {
		fmt.Fprintf(w, "memo\t%s\n", strconv.Quote(v.Memo))
	}
	if v.IdempotencyKey != "" {
		fmt.Fprintf(w, "key\t%q of %s\n", v.IdempotencyKey, v.Parties[0].Account)
	} else {
		fmt.Fprintf(w, "reference\t%d of %s\n", v.Reference, v.Parties[0].Account)
	}
	if !v.NotBefore.IsZero() {
		fmt.Fprintf(w, "not before\t%s\n", v.NotBefore.Format(time.RFC3339))
	}
	fmt.Fprintf(w, "not after\t%s\n", v.NotAfter.Format(time.RFC3339))
	for i, party := range v.Parties {
		fmt.Fprintf(w, "party %d\t%s, by %s\n", i, party.Account, party.Policy)
		if len(party.Sealed) > 0 {
			fmt.Fprintf(w, "  sealed by\t%s\n", strings.Join(party.Sealed, " "))
		}
		if party.Lacking > 0 {
			fmt.Fprintf(w, "  lacks\t%d more\n", party.Lacking)
		}
	}
}
