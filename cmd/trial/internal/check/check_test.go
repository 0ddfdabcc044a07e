package check

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/model"
	"tidewater.example/megablock/cmd/trial/internal/model/modeltest"
	"tidewater.example/megablock/cmd/trial/internal/record"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// These tests forge what no real node can be made to commit. The bugs that can
// be planted in a running network are in cmd/trial.

var dollar = format.Text("USD")

// A story is a chain of the test's own making, and the checker that is told it.
type story struct {
	*Checker
	t          testing.TB
	genesis    *genesis.Genesis
	alice, bob format.Address
	salt       uint64
	height     format.Height
}

func newStory(t testing.TB, adjust func(*Config)) *story {
	g, accounts := modeltest.Genesis(2)
	g.Validators = certificatetest.Validators(1, 1, 1, 1)
	config := Config{Genesis: g, Accounts: accounts, Shares: 1, Now: func() time.Duration { return 0 }, Log: slog.New(slog.DiscardHandler)}
	if adjust != nil {
		adjust(&config)
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return &story{Checker: c, t: t, genesis: g, alice: accounts[0], bob: accounts[1]}
}

func (s *story) sign(legs ...format.Leg) *format.Tx {
	s.salt++
	return s.tx(s.salt, s.height+10, legs...)
}

func (s *story) tx(salt uint64, expiry format.Height, legs ...format.Leg) *format.Tx {
	return modeltest.Unsigned(s.alice, format.Draft{Genesis: s.genesis.Hash(), Salt: salt, Expiry: expiry, Legs: legs})
}

func (s *story) send(tx *format.Tx, sent record.Sent) *format.Tx {
	sent.ID, sent.Bytes, sent.Legs, sent.FailLeg = tx.ID, tx.Bytes, tx.Legs, -1
	s.Sent(sent)
	return tx
}

func (s *story) transfer() *format.Tx {
	return s.sign(modeltest.Leg("ledger", "transfer", s.bob.Value(), dollar, format.Uint(5)))
}

// A draft is a megablock with one ledger segment and at most one bundle.
type draft struct {
	manifest   format.Manifest
	ordered    format.Height
	singles    []settled
	unrun      []format.Result
	bundles    []settled
	transcript format.Transcript
}

func (s *story) time(height format.Height) int64 {
	return s.genesis.Time.UnixMilli() + 1000*int64(height-1)
}

// empty returns the next height with nothing in it.
func (s *story) empty() *draft {
	s.height++
	return &draft{ordered: s.height, manifest: format.Manifest{Height: s.height, Time: s.time(s.height), Apps: make([]format.SubBlock, 12)}}
}

// next returns a sound megablock of a single and a bundle, both sent.
func (s *story) next() *draft {
	d := s.empty()
	bundle := s.sign(modeltest.Leg("ledger", "withdraw", dollar, format.Uint(7)), modeltest.Leg("exchange", "deposit", s.bob.Value(), dollar, format.Uint(7)))
	d.singles, d.bundles = []settled{{tx: s.send(s.transfer(), record.Sent{})}}, []settled{{tx: s.send(bundle, record.Sent{})}}
	d.transcript = format.Transcript{{Bundle: format.Position{Ordered: s.height}, Purses: []format.Purse{format.Purse{}.WithAmount("USD", 7), {}}}}
	d.manifest.Apps[0].Legs, d.manifest.Apps[1].Legs = 1, 1
	return d
}

// certify returns a draft as the API serves it.
func (s *story) certify(d *draft, signers ...int) *apiv1.Megablock {
	part := func(sub *format.SubBlock, ordered format.Height, unrun []format.Result, ran []settled) *apiv1.SubBlock {
		segment, encoded := &format.SegmentResults{Ordered: ordered, List: slices.Clone(unrun)}, make([][]byte, len(unrun))
		for _, r := range ran {
			segment.List, encoded = append(segment.List, format.Result{ID: r.tx.ID, Outcome: r.outcome}), append(encoded, r.tx.Bytes)
		}
		if len(encoded) == 0 {
			return &apiv1.SubBlock{Results: format.Results{}.Append(nil)}
		}
		sub.Results = format.Results{segment}.Root()
		return &apiv1.SubBlock{Results: format.Results{segment}.Append(nil), Segments: []*apiv1.Segment{{Transactions: encoded}}}
	}
	m := &d.manifest
	block := &apiv1.Megablock{Parts: []*apiv1.SubBlock{part(&m.Apps[0], d.ordered, nil, d.singles)}}
	if len(d.transcript) > 0 {
		block.Transcript = d.transcript.Encode()
	}
	for range m.Apps[1:] {
		block.Parts = append(block.Parts, part(nil, 0, nil, nil))
	}
	block.Parts = append(block.Parts, part(&m.Node, m.Height, d.unrun, d.bundles))
	m.Transcript, m.Root = d.transcript.Digest(), m.CombinedRoot()
	block.Certificate = certificatetest.Sign(s.genesis, m, s.time(m.Height+1), signers...)
	return block
}

func (s *story) commit(d *draft) *apiv1.Megablock {
	reply := s.certify(d)
	block, err := s.open(reply, d.manifest.Height)
	if err != nil {
		s.t.Fatal(err)
	}
	block.trusted = true
	s.inspect(func(r *replay) { r.apply(block) })
	return reply
}

// want insists on a violation of rule that says text, and on none of other rules.
func (s *story) want(rule record.Rule, text string) {
	s.t.Helper()
	s.receipts.check(&s.received)
	s.inspect(func(*replay) {})
	all := s.findings.all()
	found := slices.ContainsFunc(all.Violations, func(v record.Violation) bool { return strings.Contains(v.Detail, text) })
	if found != (rule != 0) || len(all.NotRun) > 0 || slices.ContainsFunc(all.Violations, func(v record.Violation) bool { return v.Rule != rule }) {
		s.t.Errorf("want rule %d and %q, got %+v", rule, text, all)
	}
}

func (d *draft) receipt() format.Receipt {
	segment := &format.SegmentResults{Ordered: d.ordered, List: []format.Result{{ID: d.singles[0].tx.ID}}}
	return format.Results{segment}.Receipt(d.manifest.Height, 0, 0, 0)
}

func (d *draft) add(tx *format.Tx) { d.singles = append(d.singles, settled{tx: tx}) }

var (
	refused = format.Outcome{Status: format.Refused, Code: format.CodeBacklog}
	expired = format.Outcome{Status: format.Expired, Code: format.CodeExpired}
	falsely = format.Reject(1, "limit", "")
)

// Each forgery changes the second of two sound megablocks.
var forgeries = []struct {
	rule  record.Rule
	text  string
	forge func(s *story, first, d *draft)
}{
	{0, "", func(*story, *draft, *draft) {}},
	{record.RuleModel, "and in the model applied", func(_ *story, _, d *draft) { d.singles[0].outcome = format.Reject(0, "funds", "") }},
	{record.RuleModel, "was rejected at leg 1: limit", func(_ *story, _, d *draft) { d.bundles[0].outcome, d.transcript[0].Outcome = falsely, falsely }},
	{record.RuleModel, "carried the purses", func(_ *story, _, d *draft) { d.transcript[0].Purses[0] = format.Purse{}.WithAmount("USD", 8) }},
	{record.RuleModel, "ran at time", func(_ *story, _, d *draft) { d.manifest.Time++ }},
	{record.RuleModel, "did not run it", func(s *story, _, d *draft) { d.unrun = []format.Result{{ID: s.transfer().ID, Outcome: falsely}} }},
	{record.RuleModel, "before its expiry", func(s *story, _, d *draft) { d.unrun = []format.Result{{ID: s.transfer().ID, Outcome: expired}} }},
	{record.RuleModel, "a rival", func(s *story, _, d *draft) {
		d.add(s.send(s.transfer(), record.Sent{Race: 1}))
		d.add(s.send(s.transfer(), record.Sent{Race: 1}))
	}},
	{record.RuleAtomicity, "exchange ran 0 legs", func(_ *story, _, d *draft) { d.manifest.Apps[1].Legs = 0 }},
	{record.RuleAtomicity, "with 1 of its 2 legs", func(_ *story, _, d *draft) { d.transcript[0].Purses = d.transcript[0].Purses[:1] }},
	{record.RuleAtomicity, "the applications were told", func(_ *story, _, d *draft) { d.transcript[0].Outcome = falsely }},
	{record.RuleAtomicity, "has results for 0", func(_ *story, _, d *draft) { d.bundles = nil }},
	{record.RuleAtomicity, "in ledger alone", func(s *story, _, d *draft) { d.add(s.send(s.sign(d.bundles[0].tx.Legs...), record.Sent{})) }},
	{record.RuleOnce, "settled twice", func(_ *story, first, d *draft) { d.add(first.singles[0].tx) }},
	{record.RuleOnce, "settled twice", func(_ *story, first, d *draft) { d.bundles = first.bundles }},
	{record.RuleOnce, "settled twice", func(_ *story, _, d *draft) { d.unrun = []format.Result{{ID: d.singles[0].tx.ID, Outcome: refused}} }},
	{record.RuleOnce, "which nobody sent", func(s *story, _, d *draft) { d.add(s.transfer()) }},
	{record.RuleOnce, "only with a bad signature", func(s *story, _, d *draft) { d.add(s.send(s.transfer(), record.Sent{Invalid: true})) }},
	{record.RuleOnce, "a signature that nobody sent", func(s *story, _, d *draft) {
		forged, _ := format.ParseTx(slices.Clone(s.send(s.transfer(), record.Sent{}).Bytes))
		forged.Signature()[0]++
		d.add(forged)
	}},
	{record.RuleOnce, "sign it anew", func(s *story, first, _ *draft) { s.send(s.transfer(), record.Sent{Replaces: first.singles[0].tx.ID}) }},
	{record.RuleOnce, "sign it anew", func(s *story, _, d *draft) { s.send(s.transfer(), record.Sent{Replaces: d.singles[0].tx.ID}) }},
	{record.RuleOnce, "outside the window", func(s *story, _, d *draft) {
		d.add(s.send(s.tx(0, 1, s.transfer().Legs...), record.Sent{}))
	}},
	{record.RuleOnce, "another genesis", func(s *story, _, d *draft) {
		d.add(s.send(modeltest.Unsigned(s.alice, format.Draft{Expiry: 5, Legs: s.transfer().Legs}), record.Sent{}))
	}},
	{record.RuleOnce, "after its expiry", func(s *story, _, d *draft) {
		d.bundles[0].tx, d.transcript[0].Bundle.Ordered = s.send(s.tx(0, 1, d.bundles[0].tx.Legs...), record.Sent{}), 1
	}},
	{record.RuleOnce, "after one of 1", func(_ *story, _, d *draft) { d.ordered = 1 }},
}

func TestForgedMegablocks(t *testing.T) {
	for _, f := range forgeries {
		t.Run(f.text, func(t *testing.T) {
			s := newStory(t, nil)
			first := s.next()
			s.commit(first)
			second := s.next()
			f.forge(s, first, second)
			s.commit(second)
			s.want(f.rule, f.text)
		})
	}
}

func TestReceipts(t *testing.T) {
	for _, c := range []struct {
		rule   record.Rule
		text   string
		change func(*story, *draft, *record.Received)
	}{
		{0, "", func(s *story, d *draft, r *record.Received) { r.Certificate = s.certify(d, 0, 2, 3).Certificate }},
		{record.RuleFinality, "insufficient", func(s *story, d *draft, r *record.Received) { r.Certificate = s.certify(d, 0, 2).Certificate }},
		{record.RuleFinality, "does not lead", func(_ *story, _ *draft, r *record.Received) { r.Receipt.Outcome = falsely }},
		{record.RuleFinality, "committed twice", func(s *story, d *draft, r *record.Received) {
			d.manifest.Apps[5].Root[0]++
			r.Certificate = s.certify(d).Certificate
		}},
		{record.RuleFinality, "another chain", func(s *story, d *draft, r *record.Received) {
			s.genesis.Window++
			r.Certificate = s.certify(d).Certificate
		}},
	} {
		t.Run(c.text, func(t *testing.T) {
			s := newStory(t, nil)
			d := s.next()
			received := record.Received{Receipt: d.receipt(), Certificate: s.commit(d).Certificate}
			c.change(s, d, &received)
			s.Received(received)
			s.want(c.rule, c.text)
		})
	}
}

// Each read is heard once before its height is replayed, and once after.
func TestReads(t *testing.T) {
	bobAfter := func(s *story, transfers uint64, read record.Read) record.Read {
		read.App, read.Key = "ledger", format.EncodeCall("account", s.bob.Value())
		read.Value = format.Values{format.Uint(1e11 + 5*transfers), format.Uint(1e11), format.Uint(1e11), format.Uint(1e11)}.Append(nil)
		return read
	}
	for _, c := range []struct {
		rule record.Rule
		text string
		read func(*story, *draft) record.Read
	}{
		{0, "", func(s *story, _ *draft) record.Read { return bobAfter(s, 1, record.Read{AtHeight: 1, Height: 1}) }},
		{0, "", func(_ *story, d *draft) record.Read {
			return record.Read{Height: 1, ID: d.singles[0].tx.ID, Unsettled: true}
		}},
		{record.RuleModel, "in the model", func(s *story, _ *draft) record.Read { return bobAfter(s, 1, record.Read{Height: 2}) }},
		{record.RuleModel, "answered at 2", func(s *story, _ *draft) record.Read { return bobAfter(s, 2, record.Read{AtHeight: 1, Height: 2}) }},
		{record.RuleAgreement, "stale", func(s *story, _ *draft) record.Read { return bobAfter(s, 1, record.Read{MinHeight: 2, Height: 1}) }},
		{record.RuleAgreement, "roots", func(*story, *draft) record.Read { return record.Read{Height: 2, Manifest: &format.Manifest{Height: 2}} }},
		{record.RuleFinality, "no receipt", func(_ *story, d *draft) record.Read {
			return record.Read{Height: 2, ID: d.singles[0].tx.ID, Unsettled: true}
		}},
	} {
		for _, early := range []bool{true, false} {
			t.Run(c.text, func(t *testing.T) {
				s := newStory(t, nil)
				s.commit(s.next())
				d := s.next()
				if early {
					s.Read(c.read(s, d))
				}
				if s.commit(d); !early {
					s.Read(c.read(s, d))
				}
				s.want(c.rule, c.text)
			})
		}
	}
}

func TestARepeatedReadMustEqualTheFirstOnceTheModelHasForgotten(t *testing.T) {
	for _, c := range []struct {
		rule        record.Rule
		value, text string
	}{{0, "first", ""}, {record.RuleModel, "other", "in the model"}} {
		s := newStory(t, nil)
		first := record.Read{AtHeight: 1, Height: 1, App: "ledger", Key: format.EncodeCall("account", s.bob.Value()), Value: []byte("first")}
		for err := error(nil); !errors.Is(err, model.ErrForgotten); _, err = s.replay.model.Read(model.Key{}, 1) {
			must.Do(s.replay.model.Commit())
		}
		again := first
		again.Value, again.Repeats = []byte(c.value), &first
		s.Read(again)
		s.want(c.rule, c.text)
	}
}

func TestExactlyOneShareAnswersForATransaction(t *testing.T) {
	const shares, salt = 3, 7
	for share := range shares {
		s := newStory(t, func(c *Config) { c.Share, c.Shares = share, shares })
		d := s.empty()
		d.add(s.tx(salt, 5, s.transfer().Legs...))
		if s.commit(d); share == salt%shares {
			s.want(record.RuleOnce, "which nobody sent")
		} else {
			s.want(0, "")
		}
	}
}

func TestMemoryIsBoundedAndNothingIsForgottenEarly(t *testing.T) {
	s := newStory(t, nil)
	stalled := s.next()
	s.height--
	for range 5 * s.genesis.Window {
		s.commit(s.empty())
	}
	late := s.empty()
	late.ordered, late.singles = stalled.ordered, stalled.singles
	s.commit(late)
	for range 5 * s.genesis.Window {
		s.commit(s.next())
	}
	s.want(0, "")
	if shelves := len(s.replay.outbox.shelves); shelves > 2*int(s.genesis.Window) {
		t.Errorf("%d shelves are kept", shelves)
	}
	again := s.empty()
	again.singles = stalled.singles
	s.commit(again)
	s.want(record.RuleOnce, "outside the window")
}
