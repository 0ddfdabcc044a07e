package main

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/node/testnet"
)

// signingFlags say who signs some legs, and what is done with them.
type signingFlags struct {
	from, sponsor, memo string
	reference, growth   uint64
	dryRun, signOnly    bool

	idempotencyKey, deadline string

	prepare   string
	notBefore string
	validFor  time.Duration

	feeds   []format.Feed // of the legs, which have no flag
	flags   *pflag.FlagSet
	changed func(flag string) bool
}

func (f *signingFlags) register(c *cli, cmd *cobra.Command) {
	flags := pflag.NewFlagSet("signing", pflag.ContinueOnError)
	f.flags, f.changed = flags, flags.Changed
	flags.StringVar(&f.from, "from", "", "the `name` or address of the account that acts")
	flags.StringVar(&f.sponsor, "sponsor", "", "the `name` of a key that sends it and pays the network, and does nothing else")
	flags.StringVar(&f.memo, "memo", "", "public text to sign and store with it, which 'megablock block' and the web page show")
	flags.StringVar(&f.idempotencyKey, "idempotency-key", "", "any `text` of up to 64 bytes that names the payment, so that repeating the command cannot pay twice")
	flags.StringVar(&f.deadline, "deadline", "", "with --idempotency-key, the `time` by which it takes effect or never will; give every repeat the same (default in 10 minutes, if a node has all the history)")
	flags.Uint64Var(&f.reference, "reference", 0, "a `number` that --from can use once, so that repeating the command cannot pay twice; count up from 1")
	flags.Uint64Var(&f.growth, "growth", 0, "the `bytes` of new state to buy for each leg, on a network that sells them; a new record takes a few hundred")
	flags.StringVar(&f.prepare, "prepare", "", "write a `file` for 'megablock sign' and 'megablock send', and send nothing; it needs --idempotency-key and --deadline, or --reference")
	flags.StringVar(&f.notBefore, "not-before", "", "with --prepare, the `time` from which it can be sent, such as 2027-01-08T17:00:00Z")
	flags.DurationVar(&f.validFor, "valid-for", 72*time.Hour, "with --prepare, how long it can be sent")
	// These two are off by default, since each sends nothing. Turn the first on to try a transaction, on one
	// node's word (journal/decisions/client-trust.md), and the second to send it by other means, which no journal entry
	// discusses.
	flags.BoolVar(&f.dryRun, "dry-run", false, "show what each leg would do and what it would cost, and send nothing")
	flags.BoolVar(&f.signOnly, "sign-only", false, "print the signed transaction as a Submit request for curl, and send nothing")
	cmd.Flags().AddFlagSet(flags)
	_ = cmd.RegisterFlagCompletionFunc("from", c.completeKeys)
	_ = cmd.RegisterFlagCompletionFunc("sponsor", c.completeKeys)
	cmd.MarkFlagsMutuallyExclusive("dry-run", "sign-only", "prepare")
	cmd.MarkFlagsMutuallyExclusive("sponsor", "prepare")
}

// needsFrom returns a flag that was given, and would have no effect since --from was not. It returns "" if there is none.
func (f *signingFlags) needsFrom() (name string) {
	f.flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && f.from == "" && !slices.Contains([]string{"from", "memo", "dry-run"}, flag.Name) {
			name = flag.Name
		}
	})
	return name
}

func (f *signingFlags) check() error {
	switch {
	case f.from == "":
		return errors.New("name the sender with --from: 'megablock keys' lists the names")
	case f.reference == 0 && f.changed("reference"):
		return errors.New("--reference: the numbers begin at 1")
	case f.prepare == "" && (f.changed("not-before") || f.changed("valid-for") || f.changed("prepare")):
		return errors.New("--not-before and --valid-for go with --prepare, which takes a file's name")
	case f.idempotencyKey == "" && f.deadline != "":
		return errors.New("--deadline goes with --idempotency-key")
	case f.idempotencyKey != "" && (f.reference != 0 || f.changed("valid-for")):
		return errors.New("--idempotency-key takes the place of --reference, and --deadline that of --valid-for")
	case f.idempotencyKey != "" && f.deadline == "" && (f.prepare != "" || f.signOnly):
		return errors.New("give --deadline too, and the same one whenever you sign this payment: nothing checks the key's history when it is sent by other means")
	case f.idempotencyKey != "":
		return checkKey(f.idempotencyKey)
	case f.prepare != "" && f.reference == 0:
		return errors.New("--prepare needs an --idempotency-key and a --deadline, or a --reference, which let the file be sent only once")
	}
	return nil
}

// deliver signs legs, and sends or else prepares them. Each acts for --from, unless actors has another account for it.
func (c *cli) deliver(ctx context.Context, s *session, f signingFlags, legs []format.Leg, actors ...string) (view, error) {
	if err := f.check(); err != nil {
		return nil, err
	}
	from, err := s.accounts.readAccount(f.from)
	if err != nil {
		return nil, fmt.Errorf("--from: %w", err)
	}
	t := client.Transaction{Memo: []byte(f.memo), Sections: format.Sections{Growth: f.growth, Reference: f.reference, Feeds: f.feeds}}
	if err := s.addKey(ctx, f, &t); err != nil {
		return nil, err
	}
	alone := f.sponsor == "" && f.prepare == "" && cmp.Or(actors...) == ""
	if alone && f.signOnly { // No rejection will tell that the key has been replaced.
		party, err := s.party(ctx, from)
		if err != nil {
			return nil, err
		}
		alone = party.Policy.Lock() == from
	}
	if name := s.accounts.holder(from); name != "" && alone {
		// Few accounts have replaced their keys, so the others are spared the question.
		plain := t
		plain.Legs = legs
		if plain.Signer, err = s.signer(name); err != nil {
			return nil, err
		}
		result, err := c.dispatch(ctx, s, f, plain)
		if err == nil || !isUnauthorized(result) {
			return result, err
		}
		if party, _ := s.party(ctx, from); party.Policy.Threshold == 0 || party.Policy.Lock() == from {
			return result, err
		}
	}
	if err := s.addParties(ctx, &t, from, legs, actors); err != nil {
		return nil, err
	}
	if f.prepare != "" {
		if t, err = s.pad(ctx, t); err != nil {
			return nil, err
		}
		return s.prepare(ctx, f, t)
	}
	if err := s.addSigners(ctx, &t, f); err != nil {
		return nil, err
	}
	return c.dispatch(ctx, s, f, t)
}

func (c *cli) dispatch(ctx context.Context, s *session, f signingFlags, t client.Transaction) (view, error) {
	switch t, err := s.pad(ctx, t); {
	case err != nil:
		return nil, err
	case f.dryRun:
		return s.dryRun(ctx, t)
	case f.signOnly:
		return s.signOnly(ctx, t)
	default:
		return c.send(ctx, s, t)
	}
}

// isUnauthorized reports whether a transaction was rejected for its keys, and so used no reference.
func isUnauthorized(v view) bool {
	judged, ok := v.(interface{ code() string })
	return ok && judged.code() == format.CodeUnauthorized
}

func (v outcomeView) code() string { return v.Code }

// party returns an account with the keys that it has now. A member that may not read those takes the ones that the account is named after.
func (s *session) party(ctx context.Context, account format.Address) (format.Party, error) {
	lock, _, err := s.Lock(ctx, account, client.ReadOptions{})
	if client.IsOutOfScope(err) {
		lock = account
	} else if err != nil {
		return format.Party{}, fmt.Errorf("look up the keys of %s: %w", s.accounts.name(account), err)
	}
	return format.Party{Account: account, Policy: s.accounts.policy(lock)}, nil
}

// addParties adds the legs, with from as the first party.
func (s *session) addParties(ctx context.Context, t *client.Transaction, from format.Address, legs []format.Leg, actors []string) error {
	act := func(account format.Address, legs ...format.Leg) (err error) {
		party := format.Party{Account: account}
		if !slices.ContainsFunc(t.Parties, func(p format.Party) bool { return p.Account == account }) {
			party, err = s.party(ctx, account)
		}
		t.Act(party, legs...)
		return err
	}
	err := act(from)
	for i, leg := range legs {
		account := from
		if err == nil && i < len(actors) && actors[i] != "" {
			account, err = s.accounts.readAccount(actors[i])
		}
		if err == nil {
			err = act(account, leg)
		}
	}
	if err == nil && !slices.Contains(t.Actors, 0) {
		err = errors.New("no leg acts for --from: name a key that only pays with --sponsor")
	}
	return err
}

// addSigners has the home's keys seal for every party, and the sponsor or else one of them send.
func (s *session) addSigners(ctx context.Context, t *client.Transaction, f signingFlags) (err error) {
	for _, party := range t.Parties {
		held := 0
		for _, key := range party.Policy.Keys {
			if name := s.accounts.holder(key); name != "" {
				private, err := s.signer(name)
				if err != nil {
					return err
				}
				t.Cosigners, held = append(t.Cosigners, private), held+1
				// Seals with times do not cover the sender, so then one key of several may not spend its account's credit.
				pays := key == party.Account && (!t.HasTimes() || len(party.Policy.Keys) == 1)
				if pays && key == t.Parties[0].Account || t.Signer == nil && (pays || s.actsAlone(ctx, key)) {
					t.Signer = private
				}
			}
		}
		if held < party.Policy.Threshold && !f.dryRun {
			return fmt.Errorf("%s needs %s, and this home has %d of them: gather seals with --prepare, or name a policy with 'megablock keys join'",
				s.accounts.name(party.Account), s.accounts.policyText(party.Policy), held)
		}
	}
	if f.sponsor != "" || t.Signer == nil {
		t.Signer, err = s.sponsorKey(f.sponsor)
	}
	return err
}

// actsAlone reports whether a key is known to be its own account's lock still, and so may send for others.
func (s *session) actsAlone(ctx context.Context, key format.Address) bool {
	party, err := s.party(ctx, key)
	return err == nil && party.Policy.Lock() == key
}

// sponsorKey returns the named key, or without a name one that is used only this once.
func (s *session) sponsorKey(name string) (crypto.Signer, error) {
	if name == "" {
		return testnet.Key("", ""), nil
	}
	return s.signer(name)
}

// signer returns a named key. The time that it takes to sign, or that a person takes for its passphrase, does not count against --timeout.
func (s *session) signer(name string) (crypto.Signer, error) {
	key, err := loadSigner(s.home, name)
	if _, isPlain := key.(ed25519.PrivateKey); err != nil || isPlain || s.countdown == nil {
		return key, err
	}
	return unhurriedSigner{key, s.countdown}, nil
}

type unhurriedSigner struct {
	crypto.Signer
	countdown *wait.Countdown
}

func (u unhurriedSigner) Sign(random io.Reader, message []byte, o crypto.SignerOpts) ([]byte, error) {
	u.countdown.Pause()
	defer u.countdown.Resume()
	return u.Signer.Sign(random, message, o)
}
