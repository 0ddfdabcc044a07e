package format

import (
	"crypto/ed25519"

	"tidewater.example/megablock/internal/base/codec"
)

// An Attestation says what some keys hold under a root. It stands in for their proofs where the reader must not
// have those, since a proof's hashes let it test guesses at other records. A validator signs one with its node
// key once it has checked the proofs itself. It stays true for ever, and so is harmless to replay.
type Attestation struct {
	Genesis Hash
	// OfRow says that Root is the node's, and that the one fact is of an account and its row.
	OfRow bool
	Root  Hash
	Facts []Fact
}

// A Fact is the hashes of a key and of its value. The latter is zero if the key is absent.
type Fact struct{ Key, Value Hash }

// FactOf returns the fact that a key has a value, or none if that is empty.
func FactOf(key, value []byte) Fact {
	if len(value) == 0 {
		return Fact{Key: Sum(key)}
	}
	return Fact{Sum(key), Sum(value)}
}

// Append appends the fact's encoding.
func (f Fact) Append(b []byte) []byte { return append(append(b, f.Key[:]...), f.Value[:]...) }

// Signed returns the bytes that a signature covers.
func (a Attestation) Signed() []byte {
	b := codec.AppendBool(append([]byte{tagAttestation}, a.Genesis[:]...), a.OfRow)
	return codec.AppendList(append(b, a.Root[:]...), a.Facts, Fact.Append)
}

// AttestorBytes is the size of one signature of an [Attestation], which follows its node key.
const AttestorBytes = len(Address{}) + ed25519.SignatureSize

// Sign returns a node key with its signature.
func (a Attestation) Sign(key ed25519.PrivateKey) []byte {
	signer := AddressOf(key)
	return append(signer[:], ed25519.Sign(key, a.Signed())...)
}
