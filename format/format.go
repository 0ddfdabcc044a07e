// Package format defines everything that is signed or hashed: transactions,
// batches, transcripts, manifests and receipts. Each has one canonical encoding,
// which docs/reference/encoding.md writes out and testdata/ freezes.
//
// Every Parse function is safe on hostile input and accepts only the canonical
// encoding. Its result may share memory with its input, which must not change
// afterwards.
package format

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"tidewater.example/megablock/internal/base/codec"
)

// ErrMalformed is wrapped by every error of a Parse function.
var ErrMalformed = codec.ErrMalformed

// The first byte of each encoding that is hashed, so that none can pass for
// another.
const (
	tagLeaf        = 0x00
	tagInner       = 0x01
	tagTx          = 'T'
	tagBatch       = 'B'
	tagTranscript  = 'S'
	tagManifest    = 'M'
	tagLapse       = 'L'
	tagPolicy      = 'K'
	tagKey         = 'I'
	tagSealed      = 'P'
	tagRoot        = 'R'
	tagOutputs     = 'O'
	tagAttestation = 'W'
	// 'G' is the genesis, which package genesis encodes.
)

// Limits that are part of the formats.
const (
	MaxNameBytes  = 32   // a network, application, asset or method name; a rejection code
	MaxApps       = 64   // applications in a network
	MaxValidators = 4096 // validators in a network
)

// A Height numbers a megablock. The genesis is height 0.
type Height uint64

// A Hash is a SHA-256 digest. As text it is hexadecimal.
type Hash [sha256.Size]byte

// Sum returns the hash of b.
func Sum(b []byte) Hash { return sha256.Sum256(b) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *Hash) UnmarshalText(text []byte) error { return unhex(h[:], text) }

// An Address is an ed25519 public key. As text it is hexadecimal.
type Address [32]byte

// AddressOf returns the public half of a key.
func AddressOf(key ed25519.PrivateKey) Address { return Address(key.Public().(ed25519.PublicKey)) }

func (a Address) String() string { return hex.EncodeToString(a[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (a Address) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, a[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
// It takes hexadecimal, or the form of [Address.Checksummed].
func (a *Address) UnmarshalText(text []byte) error { return a.read(string(text)) }

// An ID names a transaction: its expiry height in 8 big-endian bytes, then the
// first 24 bytes of the hash of its signed bytes. As text it is hexadecimal.
type ID [32]byte

// Expiry returns the last height that may order the transaction.
func (id ID) Expiry() Height { return Height(binary.BigEndian.Uint64(id[:])) }

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ID) UnmarshalText(text []byte) error { return unhex(id[:], text) }

func unhex(into, text []byte) error {
	if len(text) != 2*len(into) {
		return fmt.Errorf("%w: want %d hexadecimal digits, got %d", ErrMalformed, 2*len(into), len(text))
	}
	if _, err := hex.Decode(into, text); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

// ValidName reports whether s can name a network, application, asset, method
// or rejection code: 1 to [MaxNameBytes] ASCII letters, digits, '_' or '-'.
func ValidName(s string) bool {
	for i := range len(s) {
		c := s[i]
		if (c < 'a' || c > 'z') && (c < 'A' || c > 'Z') && (c < '0' || c > '9') && c != '_' && c != '-' {
			return false
		}
	}
	return len(s) > 0 && len(s) <= MaxNameBytes
}

func readName(r *codec.Reader, what string) string {
	name := r.View(MaxNameBytes, what)
	if !ValidName(name) {
		r.Fail("bad %s", what)
	}
	return name
}

func readHash(r *codec.Reader) (h Hash) {
	r.Fill(h[:])
	return h
}
