package format

import (
	"math"
	"math/bits"
	"slices"

	"tidewater.example/megablock/internal/base/codec"
)

// Keys that have been retired can still sign anything for the heights of their time. So from charter format 4 on, the node's head
// commits to all earlier heights with an append-only Merkle tree, and a certificate of today's validators vouches for the whole past.

// HeightsPart names the part of the node's head that holds the [HeightTree] of the heights below its own.
const HeightsPart = "heights"

const (
	tagHeightLeaf = 'Y'
	// maxHeightPath is the depth of a tree with a leaf for every possible height.
	maxHeightPath = 64
)

// A HeightLeaf is all that a certificate says of its height.
type HeightLeaf struct {
	Height     Height
	HeaderTime int64 // in Unix milliseconds
	Manifest   Hash  // of its encoding
}

// Leaf returns the leaf of the manifest's height, given the time in its certificate's header.
func (m *Manifest) Leaf(headerTime int64) HeightLeaf {
	return HeightLeaf{m.Height, headerTime, Sum(m.Encode())}
}

func (l HeightLeaf) append(b []byte) []byte {
	return append(codec.AppendUint(codec.AppendUint(b, l.Height), uint64(l.HeaderTime)), l.Manifest[:]...)
}

// Hash returns the leaf's hash in the tree.
func (l HeightLeaf) Hash() Hash { return Sum(l.append([]byte{tagHeightLeaf})) }

// A HeightTree is the right edge of the Merkle tree over some consecutive heights, which is enough to add the next.
// A value never changes. The tree has the shape that [Fold] gives it.
type HeightTree struct {
	first Height
	count uint64
	peaks []Hash // the roots of its full subtrees, largest first: one for each bit of count
}

// NewHeightTree returns an empty tree that will begin at a height.
func NewHeightTree(first Height) HeightTree { return HeightTree{first: first} }

// First returns the height at which the tree begins.
func (t HeightTree) First() Height { return t.first }

// Next returns the height that is to be added next.
func (t HeightTree) Next() Height { return t.first + Height(t.count) }

// With returns the tree with the hash of the next height's leaf added.
func (t HeightTree) With(leaf Hash) HeightTree {
	kept := len(t.peaks) - bits.TrailingZeros64(^t.count)
	return HeightTree{t.first, t.count + 1, append(slices.Clip(t.peaks[:kept]), foldOnto(t.peaks[kept:], leaf))}
}

// foldOnto returns the root over some peaks and the subtree that follows them.
func foldOnto(peaks []Hash, last Hash) Hash {
	for _, peak := range slices.Backward(peaks) {
		last = inner(peak, last)
	}
	return last
}

// Root returns the tree's root, whose hash is zero if the tree is empty.
func (t HeightTree) Root() HeightRoot {
	root := HeightRoot{First: t.first, Last: t.Next() - 1}
	if last := len(t.peaks) - 1; last >= 0 {
		root.Hash = foldOnto(t.peaks[:last], t.peaks[last])
	}
	return root
}

// Encode returns the tree's encoding.
func (t HeightTree) Encode() []byte {
	b := codec.AppendUint(codec.AppendUint(nil, t.first), t.count)
	for _, peak := range t.peaks {
		b = append(b, peak[:]...)
	}
	return b
}

// ParseHeightTree decodes a tree.
func ParseHeightTree(b []byte) (HeightTree, error) {
	return codec.Parse(b, func(r *codec.Reader) HeightTree {
		t := HeightTree{first: Height(r.Int(math.MaxInt64, "first height")), count: uint64(r.Int(math.MaxInt64, "heights"))}
		for range bits.OnesCount64(t.count) {
			t.peaks = append(t.peaks, readHash(r))
		}
		if t.first == 0 {
			r.Fail("a tree that begins at height 0")
		}
		return t
	})
}

// A HeightRoot is the root of the tree over the heights from First to Last. The zero value covers none.
type HeightRoot struct {
	First, Last Height
	Hash        Hash
}

// Covers reports whether a height is in the tree.
func (r HeightRoot) Covers(height Height) bool {
	return r.First > 0 && r.First <= height && height <= r.Last
}

// Encode returns the root's encoding.
func (r HeightRoot) Encode() []byte {
	return append(codec.AppendUint(codec.AppendUint(nil, r.First), r.Last), r.Hash[:]...)
}

// ParseHeightRoot decodes a root that covers at least one height.
func ParseHeightRoot(b []byte) (HeightRoot, error) {
	return codec.Parse(b, func(r *codec.Reader) HeightRoot {
		root := HeightRoot{Height(r.Uint()), Height(r.Uint()), readHash(r)}
		if !root.Covers(root.Last) {
			r.Fail("a root of no heights")
		}
		return root
	})
}

// Path returns the way to the root from a height that it covers. It calls step for that height, and for at most one later height at each
// level. Step returns the tree as it was before a height was added, and the hash of that height's leaf.
func (r HeightRoot) Path(height Height, step func(Height) (HeightTree, Hash, error)) (path []Sibling, _ error) {
	own, _, err := step(height)
	if err != nil {
		return nil, err
	}
	index, count, left := uint64(height-r.First), uint64(r.Last-r.First)+1, own.peaks
	for size := uint64(1); size < count; size *= 2 {
		if index&size != 0 {
			path, left = append(path, Sibling{Hash: left[len(left)-1], Left: true}), left[:len(left)-1]
			continue
		}
		start := index&^(size-1) + size
		if start >= count {
			continue
		}
		// A subtree on the right is the smallest peaks before its last leaf, folded onto that leaf.
		last := min(start+size, count) - 1
		before, leaf, err := step(r.First + Height(last))
		if err != nil {
			return nil, err
		}
		path = append(path, Sibling{Hash: foldOnto(before.peaks[len(before.peaks)-bits.OnesCount64(last-start):], leaf)})
	}
	return path, nil
}

// A HeightProof shows what was decided at a height to whoever trusts the signers of a later one, the anchor.
type HeightProof struct {
	Leaf HeightLeaf
	// Path leads from the leaf to the root of the anchor's tree, or to a root that its newest charter or an earlier one names.
	Path   []Sibling
	Tree   HeadProof // of the anchor's [HeightsPart]
	Anchor []byte    // the certificate
}

// LeadsTo reports whether the path leads from the leaf to a root.
func (p HeightProof) LeadsTo(root HeightRoot) bool {
	return root.Covers(p.Leaf.Height) && climb(p.Leaf.Hash(), p.Path) == root.Hash
}

// Encode returns the proof's encoding.
func (p HeightProof) Encode() []byte {
	return append(codec.AppendBytes(appendPath(p.Leaf.append(nil), p.Path), p.Tree.Encode()), p.Anchor...)
}

// ParseHeightProof decodes a proof. It verifies nothing, and does not look into the certificate.
func ParseHeightProof(b []byte) (HeightProof, error) {
	return codec.Parse(b, func(r *codec.Reader) HeightProof {
		p := HeightProof{Leaf: HeightLeaf{Height(r.Uint()), int64(r.Int(math.MaxInt64, "time")), readHash(r)}, Path: readPath(r, maxHeightPath)}
		var err error
		if p.Tree, err = ParseHeadProof(r.Bytes(len(b), "tree")); err != nil {
			r.Fail("tree: %v", err)
		}
		p.Anchor = r.Take(r.Len())
		return p
	})
}
