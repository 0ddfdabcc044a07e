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
	return Seat{genesis, name, format.AddressOf(consensus), format.AddressOf(node), operator}.Sign(consensus, node)
}

// Sign returns a proof by some keys.
func (s Seat) Sign(keys ...ed25519.PrivateKey) format.Value {
	var proof []byte
	for _, key := range keys {
		proof = append(proof, ed25519.Sign(key, s.message())...)
	}
	return format.Bytes(proof)
}

// IsSignedBy reports whether a proof is that of just those keys.
func (s Seat) IsSignedBy(proof []byte, keys ...format.Address) bool {
	return slices.EqualFunc(keys, slices.Collect(slices.Chunk(proof, ed25519.SignatureSize)), func(key format.Address, signature []byte) bool {
		return format.Claim{Key: key, Message: s.message(), Signature: signature}.Verify()
	})
}
