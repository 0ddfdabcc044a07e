package format

import (
	"slices"
	"strings"

	"tidewater.example/megablock/internal/base/codec"
)

// Limits on a head's parts. Every height stores and hashes all of them, so large state belongs under a root.
const (
	MaxHeadParts     = 64
	MaxHeadPartBytes = 64 << 10
)

// tagHeadPart begins a head that has parts, and each part's leaf. No body begins so, since it begins with a height.
const tagHeadPart = 0

// A Head is the node's own state after a height. The node's root covers its [Head.Hash]: see [NodeRoot].
type Head struct {
	// Parts can be proven one by one. There are none before charter format 4.
	Parts HeadParts
	// Body is the rest, which only nodes read.
	Body []byte
}

// A HeadPart is one named piece of a [Head].
type HeadPart struct {
	Name  string
	Value []byte // not empty
}

// HeadParts are sorted by name. A value never changes.
type HeadParts []HeadPart

func (p HeadParts) find(name string) (int, bool) {
	return slices.BinarySearchFunc(p, name, func(part HeadPart, name string) int { return strings.Compare(part.Name, name) })
}

// Get returns the value of a part, or nil if there is none of that name.
func (p HeadParts) Get(name string) []byte {
	if i, ok := p.find(name); ok {
		return p[i].Value
	}
	return nil
}

// With returns a copy in which a part has that value. An empty value removes the part.
func (p HeadParts) With(name string, value []byte) HeadParts {
	i, found := p.find(name)
	rest := p[i:]
	if found {
		rest = rest[1:]
	}
	if len(value) == 0 {
		return slices.Concat(p[:i], rest)
	}
	return slices.Concat(p[:i], HeadParts{{name, value}}, rest)
}

func (p HeadPart) append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(b, p.Name), p.Value)
}

func (p HeadPart) leaf() Hash { return Sum(p.append([]byte{tagHeadPart})) }

func readHeadPart(r *codec.Reader) HeadPart {
	p := HeadPart{r.Text(MaxNameBytes, "name"), r.Bytes(MaxHeadPartBytes, "value")}
	if !ValidName(p.Name) || len(p.Value) == 0 {
		r.Fail("a part of the head lacks a valid name, or a value")
	}
	return p
}

func (h Head) tree() tree {
	leaves := []Hash{Sum(h.Body)}
	for _, part := range h.Parts {
		leaves = append(leaves, part.leaf())
	}
	return newTree(leaves)
}

// Hash returns the root of the Merkle tree over the body and the parts. Without parts it is the hash of the body.
func (h Head) Hash() Hash { return h.tree().root() }

// Encode returns the head's encoding. Without parts it is the body itself.
func (h Head) Encode() []byte {
	if len(h.Parts) == 0 {
		return h.Body
	}
	return append(codec.AppendList([]byte{tagHeadPart}, h.Parts, HeadPart.append), h.Body...)
}

// ParseHead takes a head apart. It does not look into the body or the values.
func ParseHead(b []byte) (Head, error) {
	return codec.Parse(b, func(r *codec.Reader) (h Head) {
		if r.Skip(tagHeadPart) {
			if h.Parts = codec.List(r, MaxHeadParts, 4, "parts", readHeadPart); len(h.Parts) == 0 || r.At(tagHeadPart) {
				r.Fail("a head with an empty list of parts, or with two lists")
			}
		}
		for i := 1; i < len(h.Parts); i++ {
			if h.Parts[i-1].Name >= h.Parts[i].Name {
				r.Fail("the parts of the head are out of order")
			}
		}
		if h.Body = r.Take(r.Len()); len(h.Body) == innerBytes { // A true one is longer.
			r.Fail("a body that could pass for an inner node of the tree")
		}
		return h
	})
}

// A HeadProof shows one part of a head to whoever has the manifest of that height.
type HeadProof struct {
	HeadPart
	Path    []Sibling // from the part to the head's hash
	Charter Hash      // of the newest
}

// maxHeadPath is the depth of a tree with the body and [MaxHeadParts] parts.
const maxHeadPath = 7

// Prove returns the proof of a part, if the head has it. It takes the hash of the newest charter.
func (h Head) Prove(name string, charter Hash) (HeadProof, bool) {
	i, ok := h.Parts.find(name)
	if !ok {
		return HeadProof{}, false
	}
	return HeadProof{h.Parts[i], h.tree().appendPath(nil, 1+i), charter}, true
}

// Proves reports whether the proof is of the part with that name, under a manifest's node root.
func (p HeadProof) Proves(name string, nodeRoot Hash) bool {
	return p.Name == name && p.Charter != Hash{} && NodeRoot(climb(p.leaf(), p.Path), p.Charter) == nodeRoot
}

// Encode returns the proof's encoding.
func (p HeadProof) Encode() []byte { return append(appendPath(p.append(nil), p.Path), p.Charter[:]...) }

// ParseHeadProof decodes a proof. Nothing in it is true until [HeadProof.Proves] says so.
func ParseHeadProof(b []byte) (HeadProof, error) {
	return codec.Parse(b, func(r *codec.Reader) HeadProof {
		return HeadProof{readHeadPart(r), readPath(r, maxHeadPath), readHash(r)}
	})
}
