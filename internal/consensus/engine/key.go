package engine

import (
	"slices"
	"sync"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/format"
)

// remembered is how many good signatures a key keeps: those of the last few rounds and heights, and their grants.
const remembered = 32

// A key is a validator's public key, which checks a recent signature only once. It does so for the keys that it has granted too.
//
// A vote comes again in a polka, and a precommit in the next block, which is checked while consensus
// stands still. With these keys the inbox has done that work beforehand, on all cores.
// They give the answers of the plain keys, whatever has been remembered.
type key struct {
	crypto.PubKey

	mu   sync.Mutex
	good []format.Claim // the newest last
}

// Type hides the algorithm, or CometBFT would go around VerifySignature for a commit.
func (*key) Type() string { return "remembering" }

func (k *key) VerifySignature(message, signature []byte) bool {
	return k.verifies(format.Claim{Key: format.Address(k.Bytes()), Message: message, Signature: signature})
}

func (k *key) verifies(c format.Claim) bool {
	if k.remembers(c) {
		return true
	}
	public := k.PubKey
	if c.Key != format.Address(k.Bytes()) {
		public = ed25519.PubKey(c.Key[:])
	}
	if !public.VerifySignature(c.Message, c.Signature) {
		return false
	}
	k.remember(c)
	return true
}

// remember takes a signature that is known to be good.
func (k *key) remember(c format.Claim) {
	k.mu.Lock()
	defer k.mu.Unlock()
	c.Message, c.Signature = slices.Clone(c.Message), slices.Clone(c.Signature)
	k.good = appendBounded(k.good, c, remembered)
}

func (k *key) remembers(c format.Claim) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.ContainsFunc(k.good, func(good format.Claim) bool {
		return slices.Equal(good.Signature, c.Signature) && good.Key == c.Key && slices.Equal(good.Message, c.Message)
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
