package genesis

import (
	"crypto/ed25519"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// possessionPrefix begins nothing else that a node key or a consensus key signs.
const possessionPrefix = "megablock keys"

// A Seat is what a validator's new keys agree to under [Format3]. Their proof holds for no other network, validator or key.
type Seat struct {
	Genesis               format.Hash
	Name                  string
	ConsensusKey, NodeKey format.Address
	Operator              format.Address // zero in a rotation
}

func (s Seat) message() []byte {
	return codec.AppendBytes(slices.Concat([]byte(possessionPrefix), s.Genesis[:], s.ConsensusKey[:], s.NodeKey[:], s.Operator[:]), s.Name)
}

// ProveKeys returns the last argument of add, or with a zero operator that of rotate.
func ProveKeys(genesis format.Hash, name string, consensus, node ed25519.PrivateKey, operator format.Address) format.Value {
	message := Seat{genesis, name, format.AddressOf(consensus), format.AddressOf(node), operator}.message()
	return format.Bytes(slices.Concat(ed25519.Sign(consensus, message), ed25519.Sign(node, message)))
}

// IsProven reports whether both keys have signed the proof.
func (s Seat) IsProven(proof []byte) bool {
	const size = ed25519.SignatureSize
	return len(proof) == 2*size &&
		format.Claim{Key: s.ConsensusKey, Message: s.message(), Signature: proof[:size]}.Verify() &&
		format.Claim{Key: s.NodeKey, Message: s.message(), Signature: proof[size:]}.Verify()
}
