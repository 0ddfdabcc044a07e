package format

import (
	"crypto/ed25519"
	"slices"

	"tidewater.example/megablock/internal/base/codec"
)

// A passkey's signature has an assertion after its 64 bytes. A transaction keeps those apart, in the order of its claims, so that all else stays where it is.

func (s Sections) isPasskey(name Address) bool {
	key := s.keyNamed(name)
	return key != nil && key.Kind.Asserts()
}

// appendAssertions takes what follows the first 64 bytes of the sender's signature.
func (d Draft) appendAssertions(b []byte, sender Address, own []byte) []byte {
	if d.Keys == nil {
		return b
	}
	var all []byte
	if d.isPasskey(sender) {
		all = codec.AppendBytes(all, own)
	}
	for _, seal := range slices.SortedFunc(slices.Values(d.Seals), Seal.compare) {
		if d.isPasskey(seal.Key) {
			all = codec.AppendBytes(all, seal.Assertion)
		}
	}
	if all == nil {
		return b
	}
	return append(append(b, sectionAssertions), all...)
}

// readSigners gives the sender and each seal the key that is listed for it, and a passkey's its assertion.
func (t *tail) readSigners(r *codec.Reader, sender Address) {
	opened := false
	read := func(name Address) (key *PublicKey, assertion []byte) {
		if key = t.keyNamed(name); key == nil || !key.Kind.Asserts() {
			return key, nil
		}
		if opened = opened || r.Skip(sectionAssertions); !opened {
			r.Fail("a passkey signs, and has no assertion")
		}
		return key, r.Bytes(MaxAssertionBytes, "assertion")
	}
	t.senderKey, t.assertion = read(sender)
	for i := range t.seals {
		t.seals[i].Public, t.seals[i].Assertion = read(t.seals[i].Key)
	}
	t.signingBytes = t.Sections.signingBytes(sender)
}

// WholeSignature returns the seal's signature as its signer gave it.
func (s *Seal) WholeSignature() []byte { return withAssertion(s.Signature[:], s.Assertion) }

func withAssertion(signature, assertion []byte) []byte {
	return append(signature[:ed25519.SignatureSize:ed25519.SignatureSize], assertion...)
}

// SealOf returns a party's seal from a claim about [Draft.Unsealed], which must have a signature of at least 64 bytes.
func SealOf(party int, c Claim) Seal {
	seal := Seal{Party: party, Key: c.Key, Public: c.Public, Signature: [ed25519.SignatureSize]byte(c.Signature)}
	if len(c.Signature) > ed25519.SignatureSize {
		seal.Assertion = c.Signature[ed25519.SignatureSize:]
	}
	return seal
}
