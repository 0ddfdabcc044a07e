package engine

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/consensus/rejoin"
)

// ownKeys are the two keys that some era gives this validator.
type ownKeys struct {
	address   format.Address // of the consensus key
	consensus crypto.Signer
	node      ed25519.PrivateKey
}

// checkKeys fails unless the book gives both keys to this node's slot.
func (e *Engine) checkKeys(consensus crypto.Signer, node ed25519.PrivateKey) (ownKeys, error) {
	slot, entry := -1, genesis.Validator{}
	if len(node) == ed25519.PrivateKeySize {
		slot, entry = e.book.Holder(format.AddressOf(node))
	}
	if slot != int(e.network.Self()) {
		return ownKeys{}, errors.New("the node key is not the one that the genesis gives this node")
	}
	if !ed25519.PublicKey(entry.ConsensusKey[:]).Equal(consensus.Public()) {
		return ownKeys{}, errors.New("the consensus key is not the one that the genesis gives this node")
	}
	return ownKeys{entry.ConsensusKey, consensus, node}, nil
}

// Succeed gives a validator the keys that the book has announced for it, with which it goes on when their era begins.
//
// It must be called before then, and after [Engine.Current] is known. Otherwise the engine may have
// ignored a witness of what those keys signed before a rollback, and must be opened with them instead.
func (e *Engine) Succeed(consensus crypto.Signer, node ed25519.PrivateKey) error {
	next, err := e.checkKeys(consensus, node)
	if err == nil {
		e.voter.keys.Store(&[2]ownKeys{e.voter.keys.Load()[1], next})
	}
	return err
}

// keysAt returns the keys for a height. They are another era's if this node lacks those.
func (v *voter) keysAt(height format.Height) ownKeys {
	keys := v.keys.Load()
	if v.engine.at(height).members[v.self].ConsensusKey == keys[1].address {
		return keys[1]
	}
	return keys[0]
}

// nodeKeys returns those whose consensus keys share this record, or will.
func (v *voter) nodeKeys() (held []format.Address) {
	for _, keys := range v.keys.Load() {
		held = append(held, format.AddressOf(keys.node))
	}
	if v.waitingKey != nil {
		if key, ok := v.waitingKey(); ok {
			held = append(held, key)
		}
	}
	return slices.Compact(held)
}

// hasKeysAbove reports whether this node has its slot's keys for a height that a tip leaves out of sight. Peers admit
// the next keys from their announcement, but a machine that has only those cannot vouch for the one that still signs.
func (v *voter) hasKeysAbove(tip format.Height) bool {
	has := func(height format.Height) bool {
		return v.keysAt(height).address == v.engine.at(height).members[v.self].ConsensusKey
	}
	return has(tip+1) || has(tip+rejoin.BlindHeights)
}

// LacksKeys reports whether this node has a slot for which another machine may be signing. It does not block.
func (e *Engine) LacksKeys() bool { return e.voter != nil && !e.voter.hasKeysAbove(e.Newest()) }
