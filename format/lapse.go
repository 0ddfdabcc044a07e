package format

import (
	"crypto/ed25519"

	"tidewater.example/megablock/internal/base/codec"
)

// A Lapse is a node's word that some transactions expired before any height
// ordered them. Nothing proves that, and a client signs anew on the strength of
// it, so the node signs it: whoever is on the path cannot speak for validators.
// It stays true for ever, and so is harmless to replay.
type Lapse struct {
	Genesis Hash
	IDs     [][]byte
}

// Signed returns the bytes that the signature covers.
func (l Lapse) Signed() []byte {
	b := codec.AppendUint(append([]byte{tagLapse}, l.Genesis[:]...), len(l.IDs))
	for _, id := range l.IDs {
		b = codec.AppendBytes(b, id)
	}
	return b
}

// Sign returns a node key's signature, or nil if there are no IDs.
func (l Lapse) Sign(key ed25519.PrivateKey) []byte {
	if len(l.IDs) == 0 {
		return nil
	}
	return ed25519.Sign(key, l.Signed())
}

// Verify reports whether the node with that key has signed the lapse.
func (l Lapse) Verify(key Address, signature []byte) bool {
	return Claim{Key: key, Message: l.Signed(), Signature: signature}.Verify()
}
