package signer

import (
	"crypto/ed25519"
	"encoding/binary"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// This file lets a signer guard the first statements, which it cannot sign: see [Position.IsFirst].
//
// Each height has one position, some way below it, at which the consensus key may name another key for that height's first statements.
// A signer signs only once there, and so does a remote one. So however many machines ask, a height has at most one such key.

const (
	// GrantHeights is how many heights share a grant. Each costs a signature, and a restart forfeits the rest of its heights.
	GrantHeights = 8
	// GrantLead is how far a grant's position lies below those heights.
	GrantLead = 3
)

// A Grant is a public key, followed by the consensus key's signature of [Granting] it.
type Grant string

// GrantBytes is the length of a grant.
const GrantBytes = ed25519.PublicKeySize + ed25519.SignatureSize

// grantMark stands where a proposal has the hash of its block's parts.
var grantMark = format.Sum([]byte("a key for first statements"))

// GrantAt returns the position of the grant for a height. The first also covers the heights that have no room below.
func GrantAt(height format.Height) Position {
	return Position{Height: 1 + (max(height, 1+GrantLead)-1-GrantLead)/GrantHeights*GrantHeights, Step: Propose}
}

// Granting returns the statement that grants a key. It has the form of a proposal, which a remote signer takes: see [partingAfter] for what must follow.
func Granting(at Position, key format.Address) Statement {
	return Statement{Position: at, Block: Block{Hash: format.Hash(key), Parts: 1, PartsHash: grantMark}, ValidRound: -1, Time: 1}
}

// IsGranting reports whether s has the form of what [Granting] returns. It is then no proposal.
func (s Statement) IsGranting() bool { return s.Step == Propose && s.Block.PartsHash == grantMark }

// TimeOn returns the time of a granted proposal, which names the header of its block's parent. An orphaned block must be
// proposed anew on another parent, and by this the two statements alone show whether that is what has happened.
func TimeOn(parent format.Hash) int64 { return int64(binary.BigEndian.Uint64(parent[:]) >> 1) }

// Competes reports whether a validator may make only one of two statements.
func (s Statement) Competes(other Statement) bool {
	return s.Position == other.Position && (s.Step != Propose || s.Grant == "" || other.Grant == "" || s.Time == other.Time)
}

// GrantOf returns the grant that a signed [Granting] makes.
func GrantOf(said Statement) Grant { return Grant(append(said.Block.Hash[:], said.Signature[:]...)) }

// ReadGrant reads a grant's bytes.
func ReadGrant(r *codec.Reader) Grant {
	var b [GrantBytes]byte
	r.Fill(b[:])
	return Grant(b[:])
}

// Key returns the key that is granted.
func (g Grant) Key() (key format.Address) {
	copy(key[:], g)
	return key
}

// For returns what the consensus key must have signed if the grant holds at a height.
func (g Grant) For(height format.Height) Statement {
	s := Granting(GrantAt(height), g.Key())
	copy(s.Signature[:], g[ed25519.PublicKeySize:])
	return s
}
