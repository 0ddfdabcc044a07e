package trie

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"tidewater.example/megablock/internal/app/proof"
)

// A RangeReply is a reply that has been checked as far as that can be done without the asker's state.
type RangeReply struct {
	Kind RangeKind
	// Hash is what [Reader.RangeHash] gives under the root, unless the range is large. [RangeWrites] count only if they lead to it.
	Hash    Hash
	Changes []Change // sorted, and all in the range
}

// ParseRange decodes a reply, which may be hostile, without copying it. It fails with [ErrNotTheRange].
func ParseRange(root Hash, within Range, b []byte) (RangeReply, error) {
	reply, err := parseRange(root, within, b)
	if err != nil {
		return RangeReply{}, fmt.Errorf("%w: %w", ErrNotTheRange, err)
	}
	return reply, nil
}

func parseRange(root Hash, within Range, b []byte) (reply RangeReply, err error) {
	if len(b) == 0 || len(b) > MaxRangeBytes {
		return reply, errMalformed
	}
	reply.Kind, reply.Hash = RangeKind(b[0]), root
	toLeaf, large := reply.Kind == RangeEmpty || reply.Kind == RangeLarge, false
	for b = b[1:]; len(b) > innerBytes && b[0] == proof.InnerDomain; b = b[innerBytes:] {
		n, hash, _ := ParseNode(b[:innerBytes])
		switch {
		case hash != reply.Hash, n.span() >= within.Bits && !toLeaf:
			return reply, errors.New("a node is not on the way")
		case n.span() >= within.Bits:
			reply.Hash, large = n.Children[0], large || n.isLarge() // No node is larger than the top.
		default:
			reply.Hash = n.Children[(*Path)(&within.Prefix).side(n.span())]
		}
	}
	if len(b) == 0 || b[0] != proof.LeafDomain {
		return reply, errMalformed
	}
	switch reply.Kind {
	case RangeEmpty, RangeLarge:
		if len(b) != leafBytes || sha256.Sum256(b) != reply.Hash {
			return reply, errors.New("the leaf is not on the way")
		}
		if has := within.Has(Hash(b[1:])); reply.Kind == RangeEmpty && has || reply.Kind == RangeLarge && (!has || !large) {
			return reply, errors.New("the range is not as the reply's kind says")
		}
		reply.Hash = Hash{}
	case RangeWhole, RangeWrites:
		if reply.Changes, err = parseRangeEntries(within, b[1:]); err != nil || reply.Kind == RangeWrites {
			return reply, err
		}
		if len(reply.Changes) == 0 {
			return reply, errMalformed
		}
		if HashOf(reply.Changes) != reply.Hash {
			return reply, errors.New("the entries are not those of the tree")
		}
	default:
		return reply, errMalformed
	}
	return reply, nil
}

func parseRangeEntries(within Range, b []byte) ([]Change, error) {
	changes, err := Undo{b}.AppendEntries(nil)
	for i := range changes {
		if !within.Has(changes[i].Path) || i > 0 && bytes.Compare(changes[i-1].Path[:], changes[i].Path[:]) >= 0 {
			return nil, errors.New("an entry is out of order, or out of the range")
		}
	}
	return changes, err
}

// HashOf returns what [Reader.RangeHash] does for a range with some sorted entries.
func HashOf(entries []Change) (hash Hash) {
	if len(entries) > 0 {
		hash, _ = hashEntries(entries)
	}
	return hash
}

// hashEntries returns the hash and the extent of the subtree with some sorted entries, at least one.
func hashEntries(entries []Change) (Hash, extent) {
	var weight extent
	for i := 0; i < len(entries) && weight < chunkWeight; i++ {
		weight += leafExtent(len(entries[i].Key) + len(entries[i].Value))
	}
	if weight < chunkWeight {
		return hashSmall(entries), weight
	}
	bit := entries[0].Path.fork(&entries[len(entries)-1].Path)
	left, right := split(entries, bit)
	leftHash, leftExtent := hashEntries(left)
	rightHash, rightExtent := hashEntries(right)
	fork, size := forkOf(bit, leftExtent, rightExtent)
	return fork.hash(&leftHash, &rightHash), size
}
