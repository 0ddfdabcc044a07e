package format

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"encoding/asn1"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"slices"
	"strings"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	k1 "github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"

	"tidewater.example/megablock/internal/base/codec"
)

// An address has no room for a key of ECDSA. So such a key goes by a hash, its name, wherever an Ed25519 key would stand:
// as a sender, in a policy and as a lock. A transaction that it signs lists the key itself, in [Sections.Keys].

// A KeyKind says how a [PublicKey] signs.
type KeyKind uint8

// The kinds of keys beside Ed25519. They take charter format 4.
const (
	// P256 is ECDSA on NIST's curve, which every hardware module and cloud service offers.
	P256 KeyKind = 1 + iota
	// Passkey is the first form of [BoundPasskey], for which any page of its site's domain or of a subdomain can sign. Make no new one.
	Passkey
	// Secp256k1 is ECDSA on the curve of Bitcoin and Ethereum.
	Secp256k1
	// BoundPasskey is a key of P-256 which signs through WebAuthn, only at one origin, and only once it has verified its user. It takes charter format 5.
	BoundPasskey
)

// keyKinds has each kind's name, and as how many bytes a signature of it is priced. That follows the time to check one, and a passkey's size.
var keyKinds = map[KeyKind]struct {
	name  string
	bytes int
}{P256: {"p256", 600}, Passkey: {"passkey", 1100}, Secp256k1: {"secp256k1", 1200}, BoundPasskey: {"bound-passkey", 1100}}

func (k KeyKind) String() string { return keyKinds[k].name }

// Asserts reports whether a signature of the kind ends in WebAuthn's assertion.
func (k KeyKind) Asserts() bool { return k == Passkey || k == BoundPasskey }

const (
	// MaxAssertionBytes bounds what follows the 64 bytes of a passkey's signature: the length of its authenticator's data, that data, and its client's.
	MaxAssertionBytes = 512

	pointBytes     = 33
	publicKeyBytes = 1 + pointBytes + 1 // without a binding
	tagKeyName     = 'E'
)

// A PublicKey is one that is not of Ed25519.
type PublicKey struct {
	Kind  KeyKind
	Point [pointBytes]byte // compressed, as in SEC 1
	// Nonce makes its name pass [Address.IsKey], so that a mistyped member of a policy is noticed as for any other key.
	Nonce byte
	// Binding is that of a [BoundPasskey] to its site and origin, and otherwise zero.
	Binding Hash
}

// NewPublicKey returns the key at a point, which may be compressed. It takes about a millisecond.
func NewPublicKey(kind KeyKind, point []byte) (PublicKey, error) {
	if kind == BoundPasskey {
		return PublicKey{}, fmt.Errorf("%w: a passkey needs its site and origin", ErrMalformed)
	}
	return PublicKey{Kind: kind}.at(point)
}

// NewPasskey is [NewPublicKey] for a [BoundPasskey]. Its site is WebAuthn's RP ID, such as "bank.example",
// and its origin is that of the pages that may sign, as a browser writes it, such as "https://wallet.bank.example".
func NewPasskey(point []byte, site, origin string) (PublicKey, error) {
	if u, err := url.Parse(origin); err != nil || origin != strings.ToLower(u.Scheme+"://"+u.Host) || !strings.HasSuffix("."+u.Hostname(), "."+site) {
		return PublicKey{}, fmt.Errorf("%w: %q is no origin of the site %q, so the passkey could never sign", ErrMalformed, origin, site)
	}
	siteSum := Sum([]byte(site))
	return PublicKey{Kind: BoundPasskey, Binding: bindingOf(siteSum[:], []byte(origin))}.at(point)
}

func bindingOf(siteSum, origin []byte) Hash { return Sum(slices.Concat(siteSum, origin)) }

func (k PublicKey) at(point []byte) (PublicKey, error) {
	if copy(k.Point[:], point); len(point) == 2*pointBytes-1 && point[0] == 4 {
		k.Point[0], point = 2|point[len(point)-1]&1, k.Point[:]
	}
	if k.Kind.String() == "" || len(point) != pointBytes || k.decode() == nil {
		return k, fmt.Errorf("%w: that is no public key of the kind %q", ErrMalformed, k.Kind)
	}
	for !k.Address().IsKey() && k.Nonce < 255 {
		k.Nonce++
	}
	return k, nil
}

func (k PublicKey) append(b []byte) []byte {
	if b = append(append(append(b, byte(k.Kind)), k.Point[:]...), k.Nonce); k.Kind == BoundPasskey {
		b = append(b, k.Binding[:]...)
	}
	return b
}

// Address returns the key's name.
func (k PublicKey) Address() Address {
	return Address(Sum(k.append(append(make([]byte, 0, 1+publicKeyBytes), tagKeyName))))
}

// MarshalText returns the key's encoding in hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k.append(nil)), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (k *PublicKey) UnmarshalText(text []byte) (err error) {
	b := make([]byte, max(publicKeyBytes, len(text)/2))
	if err = unhex(b, text); err == nil {
		*k, err = codec.Parse(b, readPublicKey)
	}
	return err
}

func readPublicKey(r *codec.Reader) (k PublicKey) {
	if k.Kind = KeyKind(r.Byte()); k.Kind.String() == "" {
		r.Fail("a key of an unknown kind")
	}
	r.Fill(k.Point[:])
	if k.Nonce = r.Byte(); k.Kind == BoundPasskey {
		r.Fill(k.Binding[:])
	}
	return k
}

func comparePublicKeys(a, b PublicKey) int {
	return bytes.Compare(a.append(make([]byte, 0, publicKeyBytes)), b.append(make([]byte, 0, publicKeyBytes)))
}

// WithKey returns the sections with a key among their [Sections.Keys]. It takes nil for a key of Ed25519.
func (s Sections) WithKey(key *PublicKey) Sections {
	if key != nil {
		if i, found := slices.BinarySearchFunc(s.Keys, *key, comparePublicKeys); !found {
			s.Keys = slices.Insert(slices.Clone(s.Keys), i, *key)
		}
	}
	return s
}

func readPublicKeys(r *codec.Reader) []PublicKey {
	keys := codec.List(r, 1+MaxSeals, publicKeyBytes, "keys", readPublicKey)
	for i := 1; i < len(keys); i++ {
		if comparePublicKeys(keys[i-1], keys[i]) >= 0 {
			r.Fail("the keys are out of order")
		}
	}
	if len(keys) == 0 {
		r.Fail("an empty list of keys")
	}
	return keys
}

// keyNamed returns the listed key with some name, or nil if that is to be taken for a key of Ed25519.
func (s Sections) keyNamed(name Address) *PublicKey {
	if i := slices.IndexFunc(s.Keys, func(k PublicKey) bool { return k.Address() == name }); i >= 0 {
		return &s.Keys[i]
	}
	return nil
}

// signingBytes counts each listed key for every signature that it could give: as the sender, and for each party that has it.
func (s Sections) signingBytes(sender Address) (bytes int) {
	for _, key := range s.Keys {
		name, each := key.Address(), keyKinds[key.Kind].bytes
		if name == sender {
			bytes += each
		}
		for _, party := range s.Parties {
			if party.Policy.Has(name) {
				bytes += each
			}
		}
	}
	return bytes
}

// SigningBytes returns as how many bytes the transaction's signatures are priced and weighed. Those of Ed25519 are not, since they are checked in batches.
func (tx *Tx) SigningBytes() int {
	if tx.tail == nil {
		return 0
	}
	return tx.tail.signingBytes
}

func (k KeyKind) order() *big.Int {
	if k == Secp256k1 {
		return secp256k1.Params().N
	}
	return elliptic.P256().Params().N
}

// Signature returns the one form of an ECDSA signature that is valid: r and then the lower s, in 32 bytes each. It takes that with either s, or ASN.1.
func (k KeyKind) Signature(signature []byte) ([]byte, error) {
	var parts struct{ R, S *big.Int }
	if rest, err := asn1.Unmarshal(signature, &parts); err != nil || len(rest) > 0 {
		if len(signature) != ed25519.SignatureSize {
			return nil, errors.New("a signature of ECDSA has 64 bytes, or is in ASN.1")
		}
		parts.R, parts.S = new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])
	}
	n := k.order()
	if parts.R.Sign() <= 0 || parts.S.Sign() <= 0 || parts.R.Cmp(n) >= 0 || parts.S.Cmp(n) >= 0 {
		return nil, errors.New("a signature of ECDSA is out of range")
	}
	if other := new(big.Int).Sub(n, parts.S); other.Cmp(parts.S) < 0 {
		parts.S = other
	}
	return append(parts.R.FillBytes(make([]byte, 32, 64)), parts.S.FillBytes(make([]byte, 32))...), nil
}

// decode returns the function that checks the key's signatures of a digest, or nil if its point is not on its curve.
func (k *PublicKey) decode() func(digest Hash, r, s *big.Int) bool {
	if k.Kind == Secp256k1 {
		key, err := secp256k1.ParsePubKey(k.Point[:])
		if err != nil {
			return nil
		}
		return func(digest Hash, r, s *big.Int) bool {
			var rn, sn secp256k1.ModNScalar
			return !rn.SetByteSlice(r.Bytes()) && !sn.SetByteSlice(s.Bytes()) && k1.NewSignature(&rn, &sn).Verify(digest[:], key)
		}
	}
	x, y := elliptic.UnmarshalCompressed(elliptic.P256(), k.Point[:])
	if x == nil {
		return nil
	}
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), slices.Concat([]byte{4}, x.FillBytes(make([]byte, 32)), y.FillBytes(make([]byte, 32))))
	return func(digest Hash, r, s *big.Int) bool { return err == nil && ecdsa.Verify(key, digest[:], r, s) }
}

// verify takes a signature of 64 bytes, and after a passkey's its assertion.
func (k *PublicKey) verify(message, signature []byte) bool {
	digest, ok := Sum(message), len(signature) == ed25519.SignatureSize
	if k.Kind.Asserts() && len(signature) > ed25519.SignatureSize {
		digest, ok = k.assertedDigest(digest, signature[ed25519.SignatureSize:])
	} else if k.Kind.Asserts() {
		return false
	}
	check := k.decode()
	if !ok || check == nil {
		return false
	}
	r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:64])
	return new(big.Int).Lsh(s, 1).Cmp(k.Kind.order()) < 0 && check(digest, r, s)
}

// assertedDigest returns what an authenticator has signed, if its user was present and verified, and its client was given the challenge.
// The client's data is JSON, but WebAuthn fixes its beginning, so that it can be compared as bytes.
func (k *PublicKey) assertedDigest(challenge Hash, assertion []byte) (Hash, bool) {
	const flagsAt, leastBytes, presentAndVerified = 32, 37, 0b101
	r := codec.NewReader(assertion)
	authenticator, client := r.Bytes(MaxAssertionBytes, "authenticator data"), r.Take(r.Len())
	start := `{"type":"webauthn.get","challenge":"` + base64.RawURLEncoding.EncodeToString(challenge[:]) + `"`
	if len(assertion) > MaxAssertionBytes || len(authenticator) < leastBytes || authenticator[flagsAt]&presentAndVerified != presentAndVerified || !bytes.HasPrefix(client, []byte(start)) {
		return Hash{}, false
	}
	clientSum := Sum(client)
	return Sum(slices.Concat(authenticator, clientSum[:])), k.Kind == Passkey || k.isBoundTo(authenticator[:flagsAt], client[len(start):])
}

// isBoundTo reports whether an assertion is for the key's site, and was asked for by a page of its origin that no other origin has framed.
// It takes what follows the challenge in the client's data. Some browsers leave out crossOrigin, and some escape slashes.
func (k *PublicKey) isBoundTo(siteSum, client []byte) bool {
	client, named := bytes.CutPrefix(client, []byte(`,"origin":"`))
	origin, rest, closed := bytes.Cut(client, []byte(`"`))
	return named && closed && bindingOf(siteSum, bytes.ReplaceAll(origin, []byte(`\/`), []byte(`/`))) == k.Binding && !bytes.Contains(rest, []byte(`"crossOrigin":true`))
}
