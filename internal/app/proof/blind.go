package proof

import (
	"crypto/sha256"
	"errors"
	"fmt"

	ics23 "github.com/cosmos/ics23/go"
)

// BlindSpec describes the same trie as [Spec], as a map from the hashes of its keys to the hashes of its values.
// A verifier must also check that each key and value has 32 bytes, since a leaf does not say where its key ends.
func BlindSpec() *ics23.ProofSpec {
	spec := Spec()
	spec.LeafSpec.PrehashKey, spec.LeafSpec.PrehashValue, spec.PrehashKeyBeforeComparison = ics23.HashOp_NO_HASH, ics23.HashOp_NO_HASH, false
	return spec
}

// Blind returns a proof of absence with only the hashes of its neighbours' keys and values, which are others' records.
func Blind(proof []byte) ([]byte, error) {
	var decoded ics23.CommitmentProof
	if err := decoded.Unmarshal(proof); err != nil || decoded.GetNonexist() == nil {
		return nil, fmt.Errorf("%w: it is no proof of absence", ErrInvalid)
	}
	absent := decoded.GetNonexist()
	absent.Key = sum(absent.Key)
	for _, neighbour := range neighbours(absent) {
		neighbour.Key, neighbour.Value, neighbour.Leaf = sum(neighbour.Key), sum(neighbour.Value), BlindSpec().LeafSpec
	}
	return decoded.Marshal()
}

func sum(b []byte) []byte {
	hash := sha256.Sum256(b)
	return hash[:]
}

func neighbours(absent *ics23.NonExistenceProof) (found []*ics23.ExistenceProof) {
	for _, neighbour := range []*ics23.ExistenceProof{absent.Left, absent.Right} {
		if neighbour != nil {
			found = append(found, neighbour)
		}
	}
	return found
}

// verifyAbsence takes a proof in either form.
func verifyAbsence(root, key []byte, absent *ics23.NonExistenceProof) error {
	sides := neighbours(absent)
	if len(sides) == 0 || sides[0].Leaf == nil || sides[0].Leaf.PrehashKey != ics23.HashOp_NO_HASH {
		return absent.Verify(Spec(), root, key)
	}
	for _, neighbour := range sides {
		if len(neighbour.Key) != sha256.Size || len(neighbour.Value) != sha256.Size {
			return errors.New("a blinded neighbour is not two hashes")
		}
	}
	return absent.Verify(BlindSpec(), root, sum(key))
}
