package format_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"math/big"
	"slices"
	"testing"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	k1 "github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

// An otherKey signs as a module or an authenticator would.
type otherKey struct {
	format.PublicKey
	signDigest func(format.Hash) []byte
	flags      byte
	ceremony   string
	site, page string // which is what follows the challenge
}

func newOtherKey(kind format.KeyKind) *otherKey {
	if kind == format.Secp256k1 {
		key := must.Get(secp256k1.GeneratePrivateKey())
		return &otherKey{PublicKey: must.Get(format.NewPublicKey(kind, key.PubKey().SerializeUncompressed())), signDigest: func(h format.Hash) []byte { return k1.Sign(key, h[:]).Serialize() }}
	}
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	sign := func(h format.Hash) []byte { return must.Get(ecdsa.SignASN1(rand.Reader, key, h[:])) }
	public, err := format.NewPublicKey(kind, must.Get(key.PublicKey.Bytes()))
	if kind == format.BoundPasskey {
		public, err = format.NewPasskey(must.Get(key.PublicKey.Bytes()), "bank.example", "https://bank.example")
	}
	return &otherKey{must.Get(public, err), sign, 0b101, "webauthn.get", "bank.example", `,"origin":"https://bank.example"}`}
}

func (k *otherKey) claim(message []byte) format.Claim {
	digest, assertion := format.Sum(message), []byte(nil)
	if k.Kind.Asserts() {
		site := format.Sum([]byte(k.site))
		authenticator := append(site[:], k.flags, 0, 0, 0, 1)
		client := []byte(`{"type":"` + k.ceremony + `","challenge":"` + base64.RawURLEncoding.EncodeToString(digest[:]) + `"` + k.page)
		clientSum := format.Sum(client)
		digest, assertion = format.Sum(slices.Concat(authenticator, clientSum[:])), slices.Concat([]byte{byte(len(authenticator))}, authenticator, client)
	}
	return format.Claim{Key: k.Address(), Public: &k.PublicKey, Message: message, Signature: append(must.Get(k.Kind.Signature(k.signDigest(digest))), assertion...)}
}

var otherKinds = []format.KeyKind{format.P256, format.Passkey, format.Secp256k1, format.BoundPasskey}

// sentBy returns a transaction that a key sends, and that one of each kind seals before it is known who will.
func sentBy(sender *otherKey) *format.Tx {
	d := format.Draft{Expiry: 1, Legs: []format.Leg{{App: "a"}}, Sections: format.Sections{Reference: 1, NotAfter: 1, Actors: []uint8{0}}}
	members := []*otherKey{newOtherKey(format.P256), newOtherKey(format.Passkey), newOtherKey(format.Secp256k1)}
	d.Parties = []format.Party{must.Get(format.NewPolicy(3, members[0].Address(), members[1].Address(), members[2].Address())).Party()}
	for _, member := range members {
		d.Seals = append(d.Seals, format.SealOf(0, member.claim(d.Unsealed(0, format.Address{}))))
	}
	for _, key := range append(members, sender) {
		d.Sections = d.WithKey(&key.PublicKey)
	}
	return must.Get(d.Assemble(sender.Address(), nil, sender.claim(d.Unsigned(sender.Address())).Signature))
}

func TestKeysOfEveryKindSendAndSealAndNoByteCanChange(t *testing.T) {
	for i, kind := range otherKinds {
		tx := sentBy(newOtherKey(kind))
		if want := 2900 + []int{600, 1100, 1200, 1100}[i]; !tx.Verify() || tx.SigningBytes() != want {
			t.Fatalf("%s verifies: %t, and is priced as %d bytes", kind, tx.Verify(), tx.SigningBytes())
		}
		for at := range tx.Bytes {
			changed := bytes.Clone(tx.Bytes)
			changed[at] ^= 1
			if other, err := format.ParseTx(changed); err == nil && other.Verify() {
				t.Errorf("%s: byte %d of %d can change", kind, at, len(changed))
			}
		}
	}
}

// Only its ID keeps a transaction without a reference or an idempotency key from running twice.
func TestASealWithoutTimesServesOneIDWhateverKeysTheSenderLists(t *testing.T) {
	payer, sponsor := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, 32))
	d := format.Draft{Expiry: 1, Legs: []format.Leg{{App: "a"}}, Sections: format.Sections{Actors: []uint8{0}}}
	d.Parties = []format.Party{format.OneKey(format.AddressOf(payer)).Party()}
	for listed := range 3 {
		d.Seals = []format.Seal{d.Seal(0, format.AddressOf(sponsor), payer)}
		if !must.Get(d.Sign(sponsor)).Verify() {
			t.Errorf("a seal over %d keys is wrong", listed)
		}
		if d.Sections = d.WithKey(&newOtherKey(format.P256).PublicKey); must.Get(d.Sign(sponsor)).Verify() {
			t.Errorf("a seal over %d keys serves another ID", listed)
		}
	}
}

func TestOnlyOneFormOfAnECDSASignatureIsRight(t *testing.T) {
	for _, kind := range otherKinds {
		right, n := newOtherKey(kind).claim([]byte("message")), elliptic.P256().Params().N
		if kind == format.Secp256k1 {
			n = secp256k1.Params().N
		}
		high, unlisted, longer, shorter, another := right, right, right, right, right
		high.Signature = bytes.Clone(right.Signature)
		new(big.Int).Sub(n, new(big.Int).SetBytes(right.Signature[32:64])).FillBytes(high.Signature[32:64])
		unlisted.Public, longer.Signature, shorter.Signature = nil, append(slices.Clip(right.Signature), 0), right.Signature[:63]
		another.Key[0]++
		for i, wrong := range []format.Claim{high, unlisted, longer, shorter, another} {
			if !right.Verify() || wrong.Verify() || wrong.Fingerprint() == right.Fingerprint() {
				t.Errorf("%s: variant %d passes for the right one", kind, i)
			}
		}
		if !bytes.Equal(must.Get(kind.Signature(high.Signature[:64])), right.Signature[:64]) {
			t.Errorf("%s: the higher s is not put right", kind)
		}
	}
}

func TestAPasskeySignsOnlyForAVerifiedUser(t *testing.T) {
	for name, change := range map[string]func(*otherKey){
		"unverified":     func(k *otherKey) { k.flags = 0b001 },
		"absent":         func(k *otherKey) { k.flags = 0b100 },
		"a registration": func(k *otherKey) { k.ceremony = "webauthn.create" },
	} {
		for _, key := range []*otherKey{newOtherKey(format.Passkey), newOtherKey(format.BoundPasskey)} {
			if change(key); key.claim([]byte("message")).Verify() {
				t.Errorf("%s passes for a %s", name, key.Kind)
			}
		}
	}
}

func TestABoundPasskeySignsOnlyAtItsOrigin(t *testing.T) {
	key := newOtherKey(format.BoundPasskey)
	for page, want := range map[string]bool{
		`,"origin":"https://bank.example","crossOrigin":false}`:                                   true,
		`,"origin":"https:\/\/bank.example","androidPackageName":"a"}`:                            true,
		`,"origin":"https://forum.bank.example","crossOrigin":false}`:                             false,
		`,"origin":"https://bank.example:8443","crossOrigin":false}`:                              false,
		`,"origin":"https://bank.example","crossOrigin":true,"topOrigin":"https://shop.example"}`: false,
		`,"origin":"https://forum.bank.example","origin":"https://bank.example"}`:                 false,
		`}`: false,
	} {
		if key.page = page; key.claim([]byte("message")).Verify() != want {
			t.Errorf("%s passes: %t", page, !want)
		}
	}
	if key.site, key.page = "example", `,"origin":"https://bank.example"}`; key.claim([]byte("message")).Verify() {
		t.Error("an assertion for another site passes")
	}
	var read format.PublicKey
	if err := read.UnmarshalText(must.Get(key.MarshalText())); err != nil || read != key.PublicKey {
		t.Errorf("its text reads as %v: %v", read, err)
	}
	for _, origin := range []string{"bank.example", "https://bank.example/", "https://Bank.example", "https://otherbank.example"} {
		if _, err := format.NewPasskey(key.Point[:], "bank.example", origin); err == nil {
			t.Errorf("a passkey is bound to %s, where it could never sign", origin)
		}
	}
}

func TestAPasskeyOfTheFirstFormSignsOnlyAtItsOrigin(t *testing.T) {
	bug := knownbug.Expect(t, "any subdomain can sign with a passkey of the first form, until its owner binds it")
	key := newOtherKey(format.Passkey)
	if key.page = `,"origin":"https://forum.bank.example","crossOrigin":false}`; key.claim([]byte("message")).Verify() {
		bug.Errorf("an assertion from a subdomain passes")
	}
}

func BenchmarkOtherKeys(b *testing.B) {
	for _, kind := range otherKinds {
		claim := newOtherKey(kind).claim([]byte("message"))
		b.Run(kind.String(), func(b *testing.B) {
			for b.Loop() {
				claim.Verify()
			}
		})
	}
}
