package engine

import (
	"slices"
	"sync"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/types"
)

// remembered is how many good signatures a key keeps: those of the last few rounds and heights.
const remembered = 16

// A key is a validator's public key, which checks a recent signature only once.
//
// A vote comes again in a polka, and a precommit in the next block, which is checked while consensus
// stands still. With these keys the inbox has done that work beforehand, on all cores.
// They give the answers of the plain keys, whatever has been remembered.
type key struct {
	crypto.PubKey

	mu   sync.Mutex
	good []Signed // the newest last
}

// Type hides the algorithm, or CometBFT would go around VerifySignature for a commit.
func (*key) Type() string { return "remembering" }

func (k *key) VerifySignature(message, signature []byte) bool {
	if k.remembers(message, signature) {
		return true
	}
	if !k.PubKey.VerifySignature(message, signature) {
		return false
	}
	k.remember(message, signature)
	return true
}

// remember takes a signature that is known to be good.
func (k *key) remember(message, signature []byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.good = appendBounded(k.good, Signed{slices.Clone(message), slices.Clone(signature)}, remembered)
}

func (k *key) remembers(message, signature []byte) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.ContainsFunc(k.good, func(s Signed) bool {
		return slices.Equal(s.Signature, signature) && slices.Equal(s.Message, message)
	})
}

// remembering returns a copy of a set in which every public key is a [key]. It can
// check votes and commits, and cannot be hashed or encoded.
func remembering(plain *types.ValidatorSet) *types.ValidatorSet {
	set := plain.Copy()
	for _, validator := range set.Validators {
		validator.PubKey = &key{PubKey: validator.PubKey}
	}
	set.Proposer = set.Validators[0] // whose key's type stands for all
	return set
}
