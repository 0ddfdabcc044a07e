package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/printable"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/rules/order"
)

const amendHelp = `Without --motion or a key it says in words what the calls would change, checks that they are safe, and sends nothing.
With --motion it is an operator's vote, by default with the home's keys/operator.key. The calls run together once over two thirds of the power have voted for exactly those.
A vote replaces the operator's last, so one without calls withdraws it. It lapses after a week, or when any motion passes.
Without --motion the signer acts by itself: as a council that is an account, or as an operator that rotates or moves its own validator.

  add NAME @CONSENSUS @NODE @OPERATOR MESH API PROOF   a validator, without power: 'megablock init --join' prints this call
  validator NAME power NUMBER | operator @ACCOUNT
  remove NAME
  rotate NAME @CONSENSUS @NODE PROOF             'megablock amend keys' prints this call
  move NAME MESH API
  install NAME RULES bundles | singles_only CONFIG   an application: RULES is 1 for a new one on the kit, and CONFIG is JSON in quotes, or ""
                                                 pass it together with its schema, whose HASH 'megablock conform' prints
  application NAME rules NUMBER | schema 0xHASH | state suspended | state running
  application NAME program 0xHASH                once format 4 is in force: the SHA-256 of its file, or up to 8 one after another
  application NAME joins on | joins off          once format 4 is in force: run a payment whose legs all call it as a single
  application NAME config CONFIG                 from charter format 3 on, for a suspended one that has never started
  application NAME max_growth | free_growth | leg_price | public_rate | byte_share NUMBER
  set byte_price | growth_price | node_price | row_price | max_rows NUMBER
  set council @ACCOUNT | quarantine on | quarantine off
  set format NUMBER                              the version of the network's rules, which cannot be lowered: 'megablock status' prints this call
  set block_interval MILLISECONDS                once format 4 is in force: 50 or more, and quotas allow as much a second as before
  set earlier_heights 0xROOT                     after 'set format 4': 'megablock amend earlier-heights' prints this call
  accept                                         from charter format 3 on, the account that 'set council' has named sends this to take over
  grant @ACCOUNT RATE CREDIT MAX_RANGES          opens a row if need be, sets its rate and ranges (16 or more), and adds credit`

type amendFlags struct {
	signing     signingFlags
	keys        []string
	motion      uint64
	wait, force bool
}

func (c *cli) amendCommand() *cobra.Command {
	var f amendFlags
	cmd := c.asks(&cobra.Command{
		Use:     "amend [CALL [, CALL ...]]",
		Short:   "Change the network's validators, keys, applications, prices or council",
		Long:    amendHelp,
		Example: "  megablock amend validator validator3 power 2\n  megablock amend --key operator.key --motion 1 validator validator3 power 2",
		Args:    cobra.ArbitraryArgs,
	}, func(ctx context.Context, s *session, args []string) (view, error) { return c.amend(ctx, s, f, args) })
	f.signing.register(c, cmd)
	cmd.Flags().StringArrayVar(&f.keys, "key", nil, "the `file` of an operator's key; repeat it to vote with several")
	// Were the number looked up, a vote that came too late would count towards doing the same again.
	cmd.Flags().Uint64Var(&f.motion, "motion", 0, "the `number` of the motion to vote for, which 'megablock charter' shows")
	// Both are off by default. The first takes 64 heights, and the second can halt the network: see journal/decisions/rosters.md.
	cmd.Flags().BoolVar(&f.wait, "wait", false, "if the change is announced, wait until it is in force")
	cmd.Flags().BoolVar(&f.force, "force", false, "send it although too few validators are known to be ready for it, as when their APIs are out of reach")
	cmd.MarkFlagsMutuallyExclusive("key", "from")
	cmd.AddCommand(c.nextKeysCommand(), c.earlierHeightsCommand())
	return cmd
}

type amendView struct {
	Calls   []string    `json:"calls"`
	Changes []string    `json:"changes"`
	Notes   []string    `json:"notes,omitempty"`
	Motion  format.Hash `json:"motion"`
	Number  uint64      `json:"number"` // of the motion
	Sent    []view      `json:"sent,omitempty"`
	// Start is the height from which the change holds, once it has been announced.
	Start   format.Height `json:"start,omitempty"`
	InForce bool          `json:"in_force"`

	advice string
	old    *genesis.Charter // that was in force at the review
	isVote bool
}

func (v amendView) writeText(w io.Writer) {
	for _, line := range v.Changes {
		fmt.Fprintf(w, "change\t%s\n", line)
	}
	for _, line := range v.Notes {
		fmt.Fprintf(w, "note\t%s\n", line)
	}
	for _, sent := range v.Sent {
		sent.writeText(w)
	}
	switch {
	case v.InForce:
		fmt.Fprintf(w, "in force\tsince height %d\n", v.Start)
	case v.Start > 0:
		fmt.Fprintf(w, "announced\tit holds from height %d\n", v.Start)
	case v.advice != "":
		fmt.Fprintf(w, "next\t%s\n", v.advice)
	}
}

func (c *cli) amend(ctx context.Context, s *session, f amendFlags, args []string) (view, error) {
	if flag := f.signing.needsFrom(); flag != "" {
		return nil, fmt.Errorf("--%s needs --from: a vote by an operator's key file is sent at once, and as it is", flag)
	}
	motion, err := s.readMotion(motionWords(args))
	if err == nil {
		err = s.checkBeneficiaries(ctx, motionWords(args), motion)
	}
	if err != nil {
		return nil, err
	}
	if len(motion) == 0 && f.motion == 0 {
		return nil, errors.New("name some calls: 'megablock amend --help' lists them")
	}
	terms, err := s.Terms(ctx, client.ReadOptions{})
	if err != nil {
		return nil, err
	}
	motion = fitProofs(motion, terms.InForce, s.genesis.Hash(), s.home, f.force)
	v, next, err := s.review(ctx, terms, motion, f.force)
	if err != nil {
		return s.reviewRepeat(ctx, f, motion, err)
	}
	legs := motion
	if f.motion != 0 {
		legs, v.isVote = client.Vote(f.motion, motion...), true
		if len(f.keys) == 0 && f.signing.from == "" {
			f.keys = []string{s.home.OperatorKeyFile()}
		}
	}
	if f.signing.from == "" && (len(f.keys) == 0 || f.signing.dryRun) {
		return v, nil
	}
	s.expectReopening(v.old, next)
	if v.Sent, err = c.sendAmendment(ctx, s, f, legs); err != nil || !s.sending.Load() {
		v.advice = ""
		return v, err
	}
	if err = s.watch(ctx, v, next, f.wait); s.sending.Load() && (mayPass(err) || ctx.Err() != nil) { // What was sent has applied.
		err = withStatus(exitUnknown, err)
	}
	return v, err
}

// reviewRepeat answers for a motion that has failed its review, which an earlier run of the same command may have brought about.
func (s *session) reviewRepeat(ctx context.Context, f amendFlags, legs []format.Leg, failure error) (view, error) {
	if f.signing.dryRun || f.signing.signOnly || f.signing.prepare != "" || mayPass(failure) {
		return nil, failure
	}
	if f.motion != 0 {
		legs = client.Vote(f.motion, legs...)
	}
	if from, err := s.accounts.readAccount(f.signing.from); err == nil && f.signing.reference != 0 {
		fate, err := s.Reference(ctx, from, f.signing.reference, client.ReadOptions{})
		if err != nil {
			return nil, errors.Join(failure, err)
		}
		if e := fate.Entry; e != nil && format.Motion(e.Tx.Legs) == format.Motion(legs) {
			receipt := s.explain(ctx, e.Receipt, e.Tx)
			if err := receipt.verdict(); err != nil || !f.wait {
				return receipt, err
			}
			return receipt, s.awaitHeight(ctx, e.Height+genesis.Notice)
		}
	}
	if votes, err := s.Votes(ctx, client.ReadOptions{}); err == nil && f.motion != 0 && votes.Number > f.motion {
		return nil, withStatus(exitUsage, fmt.Errorf("%w\nMotion %d has passed already, and may have been this one: see 'megablock charter'", failure, f.motion))
	}
	return nil, failure
}

func (s *session) awaitHeight(ctx context.Context, height format.Height) (err error) {
	for err == nil && s.Height() < height {
		wait.Sleep(ctx, s.genesis.BlockInterval.Duration)
		_, err = s.Roots(ctx, client.ReadOptions{})
	}
	return err
}

// motionWords is [words] for a motion. An argument that is empty or a JSON object is an
// application's config, from which the shell has taken the quotes.
func motionWords(args []string) []string {
	args = slices.Clone(args)
	for i, arg := range args {
		if arg == "" || arg[0] == '{' && json.Valid([]byte(arg)) {
			args[i] = strconv.Quote(arg)
		}
	}
	return words(args)
}

// review describes a motion, and fails if it would be rejected, or unless forced, if the validators are not ready for it.
func (s *session) review(ctx context.Context, terms *client.Terms, motion []format.Leg, force bool) (*amendView, *genesis.Charter, error) {
	votes, err := s.Votes(ctx, client.ReadOptions{})
	if err != nil {
		return nil, nil, err
	}
	old := terms.InForce
	next, outcome := order.Preview(s.genesis, old, motion)
	switch {
	case !old.Adopted():
		return nil, nil, errors.New("the network has no charter yet: its validators adopt one in their first few heights")
	case next == nil:
		return nil, nil, fmt.Errorf("call %d would be rejected as %s: %s", outcome.Leg+1, outcome.Code, outcome.Reason)
	case next != old && terms.Pending != nil:
		return nil, nil, fmt.Errorf("another change is pending until height %d, and the network is at %d: try again then", terms.Pending.Start, terms.Certificate.Manifest.Height)
	}
	v := &amendView{Calls: calls(motion), Changes: genesis.Changes(old, next), Motion: format.Motion(motion), Number: votes.Number}
	v.old, v.Notes = old, motionNotes(old, next, motion)
	v.advice = fmt.Sprintf("operators with %d of %d voting power each run: megablock amend --key FILE --motion %d %s",
		old.Roster.Quorum(), old.Roster.Total(), v.Number, printable.ShellWord(strings.Join(v.Calls, ", ")))
	if old.Council != (format.Address{}) {
		v.advice = "repeat this with --from " + s.accounts.name(old.Council) + ", and to gather its seals, with --prepare FILE --reference NUMBER"
	}
	if next == old || force {
		return v, next, nil
	}
	roster, asking := s.Roster(terms.Certificate.Manifest.Height+1), s.prober
	asking.urls = new(dialFlags).urls(roster)
	if err := asking.connect(nil); err != nil {
		return nil, nil, err
	}
	if found := lastingRisks(ctx, old, next, roster, asking); len(found) > 0 {
		return nil, nil, fmt.Errorf("nothing was sent: %s", strings.Join(found, "; "))
	}
	return v, next, nil
}

// calls writes node legs as the command reads them on any machine.
func calls(motion []format.Leg) (texts []string) {
	for _, leg := range motion {
		text, rest, _ := format.CutMethod(leg.Call)
		values, _ := format.ParseValues(rest)
		for _, value := range values {
			word := value.String()
			if value.Kind == format.KindAddress {
				word = "@" + value.Address().Checksummed()
			}
			text += " " + word
		}
		texts = append(texts, text)
	}
	return texts
}

// sendAmendment stops at the vote that passes the motion.
func (c *cli) sendAmendment(ctx context.Context, s *session, f amendFlags, legs []format.Leg) (sent []view, _ error) {
	if f.signing.from != "" {
		result, err := c.deliver(ctx, s, f.signing, legs)
		if result != nil {
			sent = append(sent, result)
		}
		return sent, err
	}
	for i, file := range f.keys {
		key, err := keyfile.Load(file)
		if err != nil {
			return sent, fmt.Errorf("%w: name an operator's key with --key", err)
		}
		if i > 0 {
			if votes, err := s.Votes(ctx, client.ReadOptions{}); err != nil || votes.Number > f.motion {
				return sent, err
			}
		}
		result, err := c.send(ctx, s, client.Transaction{Key: key, Legs: legs, Memo: []byte(f.signing.memo)})
		if result != nil {
			sent = append(sent, result)
		}
		if err != nil {
			return sent, err
		}
	}
	return sent, nil
}

// watch finds out what has come of the votes.
func (s *session) watch(ctx context.Context, v *amendView, next *genesis.Charter, untilInForce bool) error {
	votes, err := s.Votes(ctx, client.ReadOptions{})
	if err != nil {
		return err
	}
	if slots := votes.For[v.Motion]; len(slots) > 0 {
		v.advice = fmt.Sprintf("it has the votes of %d so far, and %s", len(slots), v.advice)
		return nil
	}
	v.advice = ""
	for len(v.Changes) > 0 {
		terms, err := s.Terms(ctx, client.ReadOptions{MinHeight: votes.Height})
		if err == nil && v.isVote && s.sending.Load() && v.Start == 0 {
			err = checkPassed(v.Changes, v.old, cmp.Or(terms.Pending, terms.InForce))
		}
		if err != nil {
			return err
		}
		if terms.Pending != nil {
			v.Start = terms.Pending.Start
		} else if len(genesis.Changes(terms.InForce, next)) == 0 {
			v.Start, v.InForce = terms.InForce.Start, true
		}
		if terms.Pending == nil || !untilInForce {
			break
		}
		if !wait.Sleep(ctx, s.genesis.BlockInterval.Duration) {
			return fmt.Errorf("it holds from height %d, which --timeout gave too little time to see", v.Start)
		}
	}
	return nil
}

// A callView is a call for 'megablock amend'.
type callView struct {
	Call string `json:"call"`
	// Replace has the calls by which a new home takes the place of a validator of the same name.
	Replace string `json:"replace,omitempty"`

	before string
}

func (v callView) writeText(w io.Writer) {
	fmt.Fprintf(w, "%s\n  megablock amend %s\n", v.before, printable.ShellWord(v.Call))
	if v.Replace != "" {
		fmt.Fprintf(w, "Or to replace a validator of that name, send this with --key and its operator's existing key:\n  megablock amend %s\n", printable.ShellWord(v.Replace))
	}
}
