package trie

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"tidewater.example/megablock/internal/app/proof"
)

var errMalformed = errors.New("malformed encoding")

// AppendEntry appends a key and its value, each after its length.
func AppendEntry(b, key, value []byte) []byte {
	b = append(binary.AppendUvarint(b, uint64(len(key))), key...)
	return append(binary.AppendUvarint(b, uint64(len(value))), value...)
}

// CutEntry decodes the entry at the start of b, without copying it.
func CutEntry(b []byte) (Change, []byte, error) {
	key, value, rest, err := CutPair(b)
	if err != nil || len(value) == 0 {
		return Change{}, nil, errMalformed
	}
	return Change{PathOf(key), key, value}, rest, nil
}

// CutPair is like [CutEntry], but allows an empty value, and hashes nothing.
func CutPair(b []byte) (key, value, rest []byte, err error) {
	// Nearly always each length is one byte.
	if len(b) > 0 && b[0]-1 < 0x7f {
		if at := 1 + int(b[0]); at < len(b) && b[at] < 0x80 {
			if end := at + 1 + int(b[at]); end <= len(b) {
				return b[1:at:at], b[at+1 : end : end], b[end:], nil
			}
		}
	}
	if key, b, err = cutField(b, MaxKeyBytes); err != nil || len(key) == 0 {
		return nil, nil, nil, errMalformed
	}
	value, rest, err = cutField(b, MaxValueBytes)
	return key, value, rest, err
}

func cutField(b []byte, limit int) (field, rest []byte, err error) {
	size, n := binary.Uvarint(b)
	if n <= 0 || size > uint64(min(limit, len(b)-n)) {
		return nil, nil, errMalformed
	}
	return b[n:][:size:size], b[n:][size:], nil
}

// Append appends the encoding of n, which for an inner node is what it hashes.
func (n *Node) Append(b []byte) []byte {
	if n.IsLeaf() {
		return AppendEntry(append(b, proof.LeafDomain), n.Key, n.Value)
	}
	var inner [innerBytes]byte
	n.put(&inner, &n.Children[0], &n.Children[1])
	return append(b, inner[:]...)
}

// ParseNode decodes a node without copying it, and returns its hash.
func ParseNode(b []byte) (Node, Hash, error) {
	switch {
	case len(b) == innerBytes && b[0] == proof.InnerDomain:
		children := b[proof.InnerPrefixBytes:]
		n := Node{Fork: parseFork(b), Children: [2]Hash{Hash(children), Hash(children[sha256.Size:])}}
		return n, sha256.Sum256(b), nil
	case len(b) > 0 && b[0] == proof.LeafDomain:
		if c, rest, err := CutEntry(b[1:]); err == nil && len(rest) == 0 {
			return Node{Key: c.Key, Value: c.Value}, hashLeaf(&c.Path, c.Value), nil
		}
	}
	return Node{}, Hash{}, errMalformed
}
