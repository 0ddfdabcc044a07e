package proof

import (
	"crypto/sha256"
	"fmt"

	ics23 "github.com/cosmos/ics23/go"
)

// blindSpec describes the same trie as [Spec], as a map from the hashes of its keys to the hashes of its values.
func blindSpec() *ics23.ProofSpec {
	spec := Spec()
	spec.LeafSpec.PrehashKey, spec.LeafSpec.PrehashValue, spec.PrehashKeyBeforeComparison = ics23.HashOp_NO_HASH, ics23.HashOp_NO_HASH, false
	return spec
}

// Blind returns a proof with only the hashes of its keys and values. It is then small, whatever the records' sizes.
func Blind(proof []byte) ([]byte, error) {
	var decoded ics23.CommitmentProof
	if err := decoded.Unmarshal(proof); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if absent := decoded.GetNonexist(); absent != nil {
		absent.Key = nil // No verifier reads it.
	}
	for _, leaf := range leaves(&decoded) {
		leaf.Key, leaf.Value, leaf.Leaf = sum(leaf.Key), sum(leaf.Value), blindSpec().LeafSpec
	}
	return decoded.Marshal()
}

func sum(b []byte) []byte {
	hash := sha256.Sum256(b)
	return hash[:]
}

func leaves(p *ics23.CommitmentProof) (found []*ics23.ExistenceProof) {
	for _, leaf := range []*ics23.ExistenceProof{p.GetExist(), p.GetNonexist().GetLeft(), p.GetNonexist().GetRight()} {
		if leaf != nil {
			found = append(found, leaf)
		}
	}
	return found
}

// VerifyBlind is [Verify] for a proof from [Blind], and the hashes of a key and its value. The latter is zero if the key is absent.
func VerifyBlind(root, key, value [32]byte, proof []byte) error {
	present := value[:]
	if value == [32]byte{} {
		present = nil
	}
	return verify(blindSpec(), root, key[:], present, proof, func(leaf *ics23.ExistenceProof) bool {
		return len(leaf.Key) == sha256.Size && len(leaf.Value) == sha256.Size // A leaf does not say where its key ends.
	})
}
