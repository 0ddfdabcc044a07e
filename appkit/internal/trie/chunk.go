package trie

import (
	"bytes"
	"encoding/binary"
	"errors"

	"tidewater.example/megablock/internal/app/proof"
)

// A chunk is encoded as its index, in four bytes; the inner nodes on the way to
// it from the root, as [Node.Append] writes them; a leaf's domain byte; and its
// entries in the order of their paths.

// A Chunk is one of the Count pieces into which a root divides its tree.
type Chunk struct {
	Index, Count int
	Changes      []Change // sorted
}

// Chunks returns the number of chunks in t.
func (t *Tree) Chunks() int { return int(t.forest.arena.node(t.root).extent().chunks()) }

// Chunk encodes the chunk with an index below [Tree.Chunks], in about 1 MiB at most. See [Forest.Err].
func (t *Tree) Chunk(index int) []byte {
	a := &t.forest.arena
	r, position := t.root, uint32(index)
	b := binary.BigEndian.AppendUint32(nil, position)
	for a.node(r).extent() >= chunkWeight {
		n := a.describe(r)
		b = n.Append(b)
		r = n.refs[n.sideOfChunk(&position)]
	}
	b = append(append(make([]byte, 0, len(b)+17*int(a.node(r).extent())), b...), proof.LeafDomain)
	for key, value := range t.leaves(r) {
		b = AppendEntry(b, key, value)
	}
	return b
}

// sideOfChunk returns the child under which a chunk lies, and makes its position
// relative to that child.
func (f Fork) sideOfChunk(position *uint32) int {
	if *position < f.Chunks[0] {
		return 0
	}
	*position -= f.Chunks[0]
	return 1
}

// ParseChunk decodes a chunk, which may be hostile, without copying it. It
// succeeds only for the whole of the chunk that root commits to at that index.
func ParseChunk(root Hash, b []byte) (Chunk, error) {
	if len(b) < 4 {
		return Chunk{}, errMalformed
	}
	position := binary.BigEndian.Uint32(b)
	c := Chunk{Index: int(position), Count: 1}
	want := root
	for b = b[4:]; len(b) > innerBytes && b[0] == proof.InnerDomain; b = b[innerBytes:] {
		n, hash, err := ParseNode(b[:innerBytes])
		if err != nil || hash != want || n.Chunks[0] == 0 {
			return Chunk{}, errors.New("the way to the chunk is not in the tree")
		}
		if want == root {
			c.Count = int(n.Chunks[0]) + int(n.Chunks[1])
		}
		want = n.Children[n.sideOfChunk(&position)]
	}
	if position != 0 || len(b) < 2 || b[0] != proof.LeafDomain {
		return Chunk{}, errMalformed
	}

	var weight extent
	for b = b[1:]; len(b) > 0; {
		change, rest, err := CutEntry(b)
		if err != nil {
			return Chunk{}, err
		}
		if weight += leafExtent(len(change.Key) + len(change.Value)); weight >= chunkWeight {
			return Chunk{}, errors.New("more than one chunk")
		}
		if n := len(c.Changes); n > 0 && bytes.Compare(c.Changes[n-1].Path[:], change.Path[:]) >= 0 {
			return Chunk{}, errors.New("entries out of order")
		}
		c.Changes, b = append(c.Changes, change), rest
	}
	if hashSmall(c.Changes) != want {
		return Chunk{}, errors.New("the entries are not those of the tree")
	}
	return c, nil
}
