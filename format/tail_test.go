package format_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func keyOf(n byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, ed25519.SeedSize))
}

func policyOf(threshold int, seeds ...byte) format.Policy {
	var keys []format.Address
	for _, seed := range seeds {
		keys = append(keys, format.AddressOf(keyOf(seed)))
	}
	return must.Get(format.NewPolicy(threshold, keys...))
}

// deal returns a sealed draft with every section, between a party of 2 of 3 keys and one of a single key.
func deal() format.Draft {
	bank, buyer := policyOf(2, 2, 3, 4), policyOf(1, 5)
	d := format.Draft{
		Genesis: format.Hash{0: 6}, Salt: 9, Expiry: 300,
		Legs: []format.Leg{{App: "bonds", Call: []byte{1}}, {App: "ledger", Call: []byte{2, 3}}},
		Sections: format.Sections{
			Parties: []format.Party{{Account: bank.Lock(), Policy: bank}, {Account: buyer.Lock(), Policy: buyer}}, Actors: []uint8{0, 1},
			Reference: 77, NotBefore: 1_800_000_000_000, NotAfter: 1_800_086_400_000, Growth: 200,
			Feeds: []format.Feed{{Leg: 1, Offset: 1, From: 0, Value: 2}},
		},
	}
	return withSeals(d)
}

func withSeals(d format.Draft) format.Draft {
	sender := format.AddressOf(key)
	d.Seals = []format.Seal{d.Seal(1, sender, keyOf(5)), d.Seal(0, sender, keyOf(4)), d.Seal(0, sender, keyOf(2))}
	return d
}

func salted(count int) []format.Draft {
	drafts := make([]format.Draft, count)
	for i := range drafts {
		drafts[i] = format.Draft{Genesis: format.Hash{0: 6}, Salt: uint64(i), Expiry: 60, Legs: single.Legs}
	}
	return drafts
}

func keyedDraft() format.Draft {
	d := salted(1)[0]
	d.Once, d.NotBefore, d.NotAfter = format.Once{Key: "invoice 7", Keep: 5}, 1_800_000_000_000, 1_800_000_090_000
	return d
}

func TestAnIdempotencyKeyHasItsLimits(t *testing.T) {
	if s := keyed.Sections(); s.Once != keyedDraft().Once || s.KeyEnd() != 30_000_017 || s.KeyLife() != 17 {
		t.Errorf("got %+v, which ends in minute %d", s, s.KeyEnd())
	}
	for want, spoil := range map[string]func(*format.Draft){
		"is not empty":        func(d *format.Draft) { d.Once.Key = "" },
		"idempotency key":     func(d *format.Draft) { d.Once.Key = strings.Repeat("k", format.MaxKeyBytes+1) },
		"without a reference": func(d *format.Draft) { d.Reference = 1 },
		"goes with times":     func(d *format.Draft) { d.NotBefore, d.NotAfter = 0, 0 },
		"a week at most":      func(d *format.Draft) { d.Once.Keep = format.MaxKeyLife - 11 },
		"keep":                func(d *format.Draft) { d.Once.Keep = -1 },
	} {
		d := keyedDraft()
		spoil(&d)
		if _, err := d.Sign(key); !errors.Is(err, format.ErrMalformed) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

var (
	dealt    = must.Get(deal().Sign(key))
	keyed    = must.Get(keyedDraft().Sign(key))
	gathered = must.Get(format.SignAll(key, salted(3)))[1]
	nodeTx   = must.Get(format.Draft{Genesis: format.Hash{0: 6}, Expiry: 60, Legs: []format.Leg{{App: format.NodeApp, Call: format.EncodeCall("open", format.Address{2}.Value())}}}.Sign(key))
)

func TestSectionsSurviveEncoding(t *testing.T) {
	want := deal()
	if diff := cmp.Diff(want.Sections, dealt.Sections()); diff != "" {
		t.Error(diff)
	}
	if dealt.Actor(0) != want.Parties[0].Account || dealt.Actor(1) != format.AddressOf(keyOf(5)) || bundle.Actor(1) != bundle.Sender() {
		t.Error("a leg acts for the wrong account")
	}
	if !single.IsPlain() || dealt.IsPlain() || gathered.IsPlain() || nodeTx.IsPlain() || !nodeTx.IsNode() || dealt.IsNode() {
		t.Error("a form is mistaken for another")
	}
}

func fingerprints(tx *format.Tx) (marks []format.Hash) {
	for claim := range tx.Claims() {
		marks = append(marks, claim.Fingerprint())
	}
	return marks
}

func TestClaimsCoverEveryByte(t *testing.T) {
	for _, right := range []*format.Tx{dealt, keyed, gathered, nodeTx} {
		if !right.Verify() {
			t.Fatalf("%x is refused", right.Bytes)
		}
		for i := range right.Bytes {
			changed := slices.Clone(right.Bytes)
			changed[i] ^= 1
			tx, err := format.ParseTx(changed)
			if err != nil {
				continue
			}
			if tx.Verify() || slices.Equal(fingerprints(tx), fingerprints(right)) {
				t.Errorf("the claims hold, or look the same, with byte %d changed", i)
			}
			if signed := i < len(right.Signed()); signed == (tx.ID == right.ID) {
				t.Errorf("byte %d: signed is %t, and the ID unchanged is too", i, signed)
			}
		}
	}
}

func TestOnlyTimesLeaveTheEnvelopeOpen(t *testing.T) {
	untimed := deal()
	untimed.NotBefore, untimed.NotAfter = 0, 0
	for _, d := range []format.Draft{deal(), withSeals(untimed)} {
		salt, expiry, reference := d, d, d
		salt.Salt++
		expiry.Expiry++
		reference.Reference++
		for name, tx := range map[string]*format.Tx{"salt": must.Get(salt.Sign(key)), "expiry": must.Get(expiry.Sign(key)), "sender": must.Get(d.Sign(keyOf(9)))} {
			if tx.Verify() != d.HasTimes() {
				t.Errorf("with another %s the seals hold: %t, with times: %t", name, tx.Verify(), d.HasTimes())
			}
		}
		if !must.Get(d.Sign(key)).Verify() || must.Get(reference.Sign(key)).Verify() {
			t.Error("the seals do not cover exactly their reference")
		}
	}
}

func TestASealIsForOneAccount(t *testing.T) {
	d := deal()
	d.Parties[0].Policy = d.Parties[1].Policy
	seal := d.Seal(1, format.AddressOf(key), keyOf(5))
	d.Seals = []format.Seal{seal, {Party: 0, Key: seal.Key, Signature: seal.Signature}}
	if must.Get(d.Sign(key)).Verify() {
		t.Error("a seal counts for another account with the same key")
	}
}

func TestOneSignatureForMany(t *testing.T) {
	for _, count := range []int{1, 2, 5, format.MaxGathered} {
		drafts := salted(count)
		txs := must.Get(format.SignAll(key, drafts))
		for i, tx := range txs {
			alone := must.Get(drafts[i].Sign(key))
			if tx.ID != alone.ID || tx.Weight() != len(alone.Bytes) || !slices.Equal(fingerprints(tx), fingerprints(txs[0])) {
				t.Fatalf("transaction %d of %d has another ID or weight than alone, or another claim than the first", i, count)
			}
		}
		if !txs[count-1].Verify() {
			t.Errorf("the signature for %d is refused", count)
		}
	}
	if _, err := format.SignAll(key, salted(format.MaxGathered+1)); err == nil {
		t.Error("signed too many")
	}

	d := deal()
	message, paths, err := format.Gather([][]byte{single.Signed(), d.Unsealed(1, format.Address{})})
	if err != nil {
		t.Fatal(err)
	}
	d.Seals[0].Path, d.Seals[0].Signature = paths[1], [64]byte(ed25519.Sign(keyOf(5), message))
	if tx := must.Get(d.Sign(key)); !tx.Verify() || tx.Weight() != len(dealt.Bytes) {
		t.Error("a seal with a path is refused, or changes the weight")
	}
}

func TestMalformedSectionsNameTheirPlace(t *testing.T) {
	for want, spoil := range map[string]func(*format.Draft){
		"party 0 has 1 seals, and needs exactly 2": func(d *format.Draft) { d.Seals = d.Seals[:2] },
		"party 0 has 3 seals":                      func(d *format.Draft) { d.Seals = append(d.Seals, d.Seal(0, format.Address{}, keyOf(3))) },
		"party 1 has no key":                       func(d *format.Draft) { d.Seals[0].Key[0]++ },
		"a seal is for party 2":                    func(d *format.Draft) { d.Seals[0].Party = 2 },
		"seal 1 of party 0":                        func(d *format.Draft) { d.Seals[1] = d.Seals[2] },
		"need 2 actors, not 1":                     func(d *format.Draft) { d.Actors = d.Actors[:1] },
		"leg 1 acts for party 2":                   func(d *format.Draft) { d.Actors[1] = 2 },
		"party 1 acts in no leg":                   func(d *format.Draft) { d.Actors[1] = 0 },
		"party 1 has the account of an earlier":    func(d *format.Draft) { d.Parties[1].Account = d.Parties[0].Account },
		"not 0 of 1":                               func(d *format.Draft) { d.Parties[1].Policy.Threshold, d.Seals = 0, d.Seals[1:] },
		"twice, or out of order":                   func(d *format.Draft) { slices.Reverse(d.Parties[0].Policy.Keys) },
		"times need parties and a reference":       func(d *format.Draft) { d.Reference = 0 },
		"less than not_before":                     func(d *format.Draft) { d.NotAfter = 1 },
		"feed 0 does not go from one leg":          func(d *format.Draft) { d.Feeds[0].From = 1 },
		"feed 0 lies beyond":                       func(d *format.Draft) { d.Feeds[0].Offset = 3 },
		"feed 0 takes value 16":                    func(d *format.Draft) { d.Feeds[0].Value = format.MaxValues },
		"not sorted by leg and offset":             func(d *format.Draft) { d.Feeds = append(d.Feeds, format.Feed{Leg: 1}) },
		"node legs mix with no others":             func(d *format.Draft) { d.Legs[1].App = format.NodeApp },
		"neither growth nor feeds":                 func(d *format.Draft) { d.Legs[0].App, d.Legs[1].App = format.NodeApp, format.NodeApp },
		"over 32 seals": func(d *format.Draft) {
			d.Parties[0].Policy, d.Seals = format.Policy{Threshold: format.MaxSeals}, d.Seals[:1]
			for i := range byte(format.MaxSeals) {
				d.Parties[0].Policy.Keys = append(d.Parties[0].Policy.Keys, format.Address{i})
				d.Seals = append(d.Seals, format.Seal{Key: format.Address{i}})
			}
		},
	} {
		d := deal()
		spoil(&d)
		if _, err := d.Sign(key); !errors.Is(err, format.ErrMalformed) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}

	const sealBytes = 66
	front := dealt.Bytes[:len(dealt.Bytes)-ed25519.SignatureSize]
	for want, b := range map[string][]byte{
		"after 0 of the 1 that party 1 needs": front[:len(front)-sealBytes],
		"more seals than the 3":               slices.Concat(front, make([]byte, sealBytes)),
		"parties without seals":               dealt.Signed(),
		"seals without parties":               slices.Concat(single.Signed(), []byte{0x80}),
		"an empty path":                       slices.Concat(single.Signed(), []byte{0x81, 0}),
		"a reference of zero":                 slices.Concat(single.Signed(), []byte{2, 0}),
		"left over":                           slices.Concat(single.Signed(), []byte{4, 1, 2, 1}),
	} {
		if _, err := format.ParseTx(slices.Concat(b, single.Signature())); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func FuzzPolicy(f *testing.F) {
	fuzzCanonical(f, format.ParsePolicy, func(p format.Policy) []byte {
		return must.Get(format.NewPolicy(p.Threshold, p.Keys...)).Append(nil)
	}, policyOf(2, 2, 3, 4).Append(nil))
}

func BenchmarkParseBatch(b *testing.B) {
	encoded := format.NewBatch(0, 1, format.Hash{}, slices.Repeat([]*format.Tx{single}, 1000)).Bytes
	for b.Loop() {
		must.Get(format.ParseBatch(encoded))
	}
}
