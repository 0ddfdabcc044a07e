// Package proof fixes how an application built on the kit commits to its
// state, and checks ICS-23 proofs against that commitment. It is shared by the
// store that makes proofs and the client that verifies them.
//
// The state is a binary Patricia trie over the SHA-256 hashes of its keys:
//
//	leaf  = SHA-256(0x00 ‖ SHA-256(key) ‖ SHA-256(value))
//	inner = SHA-256(0x01 ‖ bit ‖ chunks ‖ left ‖ right)
//
// where bit is one byte, the first position at which the hashed keys under the
// two children differ. The shape depends on the set of keys alone, so equal
// states have equal roots however they came about.
//
// The root also fixes how the state is cut into the chunks of a snapshot, so
// that no peer can lie about their number or order. A leaf weighs one more than
// a sixteenth, rounded down, of the length of its key and value. A subtree that
// weighs less than 65,536 is small, and the largest small subtrees are the
// chunks. In a small node chunks is eight zero bytes. In any other it is the
// number of chunks under each child, as two big-endian 32-bit integers.
//
// ICS-23 cannot express an empty value, and proves absence by showing a
// neighbour. So no key has an empty value, and every state holds [AnchorKey].
package proof

import (
	"errors"
	"fmt"

	ics23 "github.com/cosmos/ics23/go"
)

// The first byte of what is hashed keeps leaves and inner nodes apart.
const (
	LeafDomain  = 0x00
	InnerDomain = 0x01
)

// InnerPrefixBytes is the length of what an inner node hashes before its children.
const InnerPrefixBytes = 1 + 1 + 8

// AnchorKey holds AnchorValue in every state. Applications cannot write it.
const (
	AnchorKey   = "\x00megablock anchor"
	AnchorValue = "\x00"
)

// MaxBytes bounds a proof: two neighbours, each with a value of up to 256 KiB,
// its key and its path, with room to spare.
const MaxBytes = 1 << 20

// ErrInvalid is wrapped by every error of [Verify].
var ErrInvalid = errors.New("invalid state proof")

// Spec returns the ICS-23 description of the trie, for use with any ICS-23
// verifier.
func Spec() *ics23.ProofSpec {
	return &ics23.ProofSpec{
		LeafSpec: &ics23.LeafOp{
			Hash:         ics23.HashOp_SHA256,
			PrehashKey:   ics23.HashOp_SHA256,
			PrehashValue: ics23.HashOp_SHA256,
			Length:       ics23.LengthOp_NO_PREFIX,
			Prefix:       []byte{LeafDomain},
		},
		InnerSpec: &ics23.InnerSpec{
			ChildOrder:      []int32{0, 1},
			ChildSize:       32,
			MinPrefixLength: InnerPrefixBytes,
			MaxPrefixLength: InnerPrefixBytes,
			Hash:            ics23.HashOp_SHA256,
		},
		MaxDepth:                   256,
		PrehashKeyBeforeComparison: true,
	}
}

// Verify checks that key holds value in the state with the given root, or, if
// value is empty, that key is absent from it. The proof is an encoded
// ics23.CommitmentProof, and may be hostile.
func Verify(root [32]byte, key, value, proof []byte) error {
	return verify(Spec(), root, key, value, proof, func(*ics23.ExistenceProof) bool { return true })
}

func verify(spec *ics23.ProofSpec, root [32]byte, key, value, proof []byte, isSound func(*ics23.ExistenceProof) bool) (err error) {
	if len(proof) > MaxBytes {
		return fmt.Errorf("%w: %d bytes", ErrInvalid, len(proof))
	}
	// The library panics on neighbours that hash up to the root through nodes of
	// the wrong shape, and a faulty application can commit to such a root.
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%w: %v", ErrInvalid, r)
		}
	}()
	var decoded ics23.CommitmentProof
	if err := decoded.Unmarshal(proof); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	for _, leaf := range leaves(&decoded) {
		if !isSound(leaf) {
			return fmt.Errorf("%w: a leaf has another shape", ErrInvalid)
		}
	}
	switch present, absent := decoded.GetExist(), decoded.GetNonexist(); {
	case len(value) > 0 && present != nil:
		err = present.Verify(spec, root[:], key, value)
	case len(value) == 0 && absent != nil:
		err = absent.Verify(spec, root[:], key)
	default:
		err = errors.New("wrong kind of proof")
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}
