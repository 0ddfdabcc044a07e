package format

import (
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/multisum"
)

// A tree is a binary Merkle tree, as its levels from the leaves up. Neighbours
// are paired from the left, and a node without a partner moves up unchanged.
type tree [][]Hash

func newTree(leaves []Hash) tree {
	var queue multisum.Queue
	t := tree{leaves}
	for level := leaves; len(level) > 1; t = append(t, level) {
		below := level
		level = make([]Hash, (len(below)+1)/2)
		level[len(level)-1] = below[len(below)-1]
		for i := range len(below) / 2 {
			queueInner(&queue, &level[i], below[2*i], below[2*i+1])
		}
		queue.Flush()
	}
	return t
}

const innerBytes = 1 + 2*len(Hash{})

func putInner(b []byte, left, right Hash) {
	b[0], *(*Hash)(b[1:]), *(*Hash)(b[1+len(left):]) = tagInner, left, right
}

// queueInner is [inner] by way of a queue.
func queueInner(queue *multisum.Queue, sum *Hash, left, right Hash) {
	putInner(queue.Reserve((*[len(Hash{})]byte)(sum), innerBytes), left, right)
}

func inner(left, right Hash) Hash {
	var b [innerBytes]byte
	putInner(b[:], left, right)
	return Sum(b[:])
}

func (t tree) root() Hash {
	if top := t[len(t)-1]; len(top) == 1 {
		return top[0]
	}
	return Hash{}
}

// appendPath appends the way from leaf i to the root.
func (t tree) appendPath(path []Sibling, i int) []Sibling {
	for _, level := range t {
		if i^1 < len(level) {
			// It is filled in place. Copying one whose last byte has just been written stalls the processor.
			path = append(path, Sibling{})
			step := &path[len(path)-1]
			step.Hash, step.Left = level[i^1], i&1 == 1
		}
		i /= 2
	}
	return path
}

// Fold returns the root of the Merkle tree over hashes, or zero if there are none.
func Fold(hashes []Hash) Hash { return newTree(hashes).root() }

// A Sibling is one step on the way from a leaf to a Merkle root.
type Sibling struct {
	Hash Hash
	Left bool
}

// climb returns the root that a path leads to from a leaf.
func climb(hash Hash, path []Sibling) Hash {
	for _, sibling := range path {
		if sibling.Left {
			hash = inner(sibling.Hash, hash)
		} else {
			hash = inner(hash, sibling.Hash)
		}
	}
	return hash
}

func appendPath(b []byte, path []Sibling) []byte {
	b = codec.AppendUint(b, len(path))
	for i := range path {
		b = append(codec.AppendBool(b, path[i].Left), path[i].Hash[:]...)
	}
	return b
}

func readPath(r *codec.Reader, limit int) []Sibling { return readPathBefore(r, limit, nil) }

// readPathBefore reads the first steps of a path, and returns the whole.
func readPathBefore(r *codec.Reader, limit int, rest []Sibling) []Sibling {
	own := r.Count(limit-len(rest), 1+len(Hash{}), "path")
	if own+len(rest) == 0 {
		return nil
	}
	path := make([]Sibling, own+len(rest))
	for i := range own {
		path[i].Left, path[i].Hash = r.Int(1, "side") == 1, readHash(r)
	}
	copy(path[own:], rest)
	return path
}
