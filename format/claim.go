package format

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"iter"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const (
	maxGatheredPath = 10
	// MaxGathered is the most messages that one signature can stand for.
	MaxGathered = 1 << maxGatheredPath
)

// A Claim says that a key has signed a message.
type Claim struct {
	Key       Address
	Message   []byte
	Signature []byte
	// Public is the key that Key names, or nil for one of Ed25519.
	Public *PublicKey

	id *ID // of the transaction whose signed bytes the message is, or nil
}

// Verify reports whether the signature is right under the rules of ZIP-215,
// which give the same answer for one signature as for a group, and the key is
// not a point of small order. Anyone can sign for those, and the zero address is one.
//
// With Public, it is ECDSA over the message's hash: see [KeyKind.Signature] and [MaxAssertionBytes].
func (c Claim) Verify() bool {
	if c.Public != nil {
		return c.Public.Address() == c.Key && c.Public.verify(c.Message, c.Signature)
	}
	rules := *voi.VerifyOptionsZIP_215
	rules.AllowSmallOrderA = false
	return voi.VerifyWithOptions(c.Key[:], c.Message, c.Signature, &voi.Options{Verify: &rules})
}

// Fingerprint hashes the key, the message and the signature, for remembering a verdict.
//
// A transaction's ID stands in for its signed bytes, which spares hashing them again. The key
// is there in full, or a collision in the ID's 192 bits would be as good as anyone's key.
func (c Claim) Fingerprint() Hash {
	b := append(make([]byte, 0, 192), c.Key[:]...)
	if c.Public != nil { // Its signature has no fixed length, and the same bytes would be wrong for Ed25519.
		b = binary.AppendUvarint(append(b, 2), uint64(len(c.Signature)))
	}
	if c.id != nil {
		b = append(append(b, 1), c.id[:]...)
	} else {
		b = append(append(b, 0), c.Message...)
	}
	return Sum(append(b, c.Signature...))
}

// Claims returns all that must hold for the transaction to be rightly signed: the
// sender's claim, and then one for each seal.
func (tx *Tx) Claims() iter.Seq[Claim] {
	return func(yield func(Claim) bool) {
		if tx.tail == nil {
			yield(tx.ownClaim())
			return
		}
		for _, claim := range tx.tailClaims() {
			if !yield(claim) {
				return
			}
		}
	}
}

func (tx *Tx) ownClaim() Claim { return Claim{tx.Sender(), tx.Signed(), tx.Signature(), nil, &tx.ID} }

func (tx *Tx) tailClaims() []Claim {
	own := tx.ownClaim()
	own.Public, own.Signature = tx.tail.senderKey, withAssertion(own.Signature, tx.tail.assertion)
	claims := append(make([]Claim, 0, 1+len(tx.tail.seals)), own.along(tx.tail.path))
	if tx.tail.seals == nil {
		return claims
	}
	digest := sealedDigest(tx.Signed(), tx.tail.Sections)
	for i := range tx.tail.seals {
		seal := &tx.tail.seals[i]
		message := sealedMessage(tx.tail.Parties[seal.Party].Account, digest)
		claims = append(claims, Claim{Key: seal.Key, Message: message, Signature: seal.WholeSignature(), Public: seal.Public}.along(seal.Path))
	}
	return claims
}

// along returns the claim about the root that a path leads to from c's message.
func (c Claim) along(path []Sibling) Claim {
	if len(path) > 0 {
		c.Message, c.id = rootMessage(climb(Sum(c.Message), path)), nil
	}
	return c
}

func rootMessage(root Hash) []byte { return append([]byte{tagRoot}, root[:]...) }

// Gather lets one signature stand for 1 to [MaxGathered] messages, each from [Draft.Unsigned]
// or [Draft.Unsealed]. It returns the bytes to sign, and the path that goes with the signature
// for each message.
func Gather(messages [][]byte) (sign []byte, paths [][]Sibling, err error) {
	if len(messages) == 0 || len(messages) > MaxGathered {
		return nil, nil, fmt.Errorf("one signature is for 1 to %d messages, not %d", MaxGathered, len(messages))
	}
	if paths = make([][]Sibling, len(messages)); len(messages) == 1 {
		return messages[0], paths, nil
	}
	leaves := make([]Hash, len(messages))
	for i, message := range messages {
		leaves[i] = Sum(message)
	}
	t := newTree(leaves)
	for i := range paths {
		paths[i] = t.appendPath(make([]Sibling, 0, len(t)-1), i)
	}
	return rootMessage(t.root()), paths, nil
}

// SignAll returns up to [MaxGathered] drafts as transactions with one signature, which
// validators check once for all. Each has its own ID and receipt, and can be sent alone.
func SignAll(key ed25519.PrivateKey, drafts []Draft) ([]*Tx, error) {
	return SignAllWith(AddressOf(key), drafts, func(message []byte) ([]byte, error) { return Sign(key, message), nil })
}

// Sign is [ed25519.Sign], but quicker.
func Sign(key ed25519.PrivateKey, message []byte) []byte {
	return voi.Sign(voi.PrivateKey(key), message)
}

// SignAllWith is [SignAll] for a key that is kept elsewhere.
func SignAllWith(sender Address, drafts []Draft, sign func(message []byte) ([]byte, error)) ([]*Tx, error) {
	messages := make([][]byte, len(drafts))
	for i, d := range drafts {
		messages[i] = d.Unsigned(sender)
	}
	message, paths, err := Gather(messages)
	if err != nil {
		return nil, err
	}
	signature, err := sign(message)
	if err != nil {
		return nil, err
	}
	txs := make([]*Tx, len(drafts))
	for i, d := range drafts {
		if txs[i], err = d.assemble(messages[i], paths[i], signature); err != nil {
			return nil, fmt.Errorf("draft %d: %w", i, err)
		}
	}
	return txs, nil
}
