package trie

import (
	"bytes"
	"slices"

	ics23 "github.com/cosmos/ics23/go"

	"tidewater.example/megablock/internal/app/proof"
)

// A Node describes one node of a tree, wherever the tree is kept.
type Node struct {
	// A leaf has a key and a value.
	Key, Value []byte
	// An inner node has a fork and two children.
	Fork
	Children [2]Hash

	refs     [2]ref   // where the children lie, if in an arena
	recalled bool     // they lie among the parts of a [recollection] instead
	part     pagePart // the node itself, if it lies in a page instead
}

// IsLeaf tells a leaf from an inner node.
func (n *Node) IsLeaf() bool { return len(n.Key) > 0 }

// A Reader reads and proves the keys of one state.
type Reader struct {
	root  Node
	err   error // in reading that
	child func(parent *Node, side int) (Node, error)
	tree  *Tree // in whose arena and pages its nodes lie, if they do
}

// Reader returns a reader of t, which is good until t is released.
func (t *Tree) Reader() *Reader {
	root, err := t.describe(t.root)
	return &Reader{root: root, err: err, child: t.child, tree: t}
}

func (t *Tree) child(parent *Node, side int) (Node, error) {
	if parent.part.page != nil {
		return parent.part.halves()[side].describe(), nil
	}
	return t.describe(parent.refs[side])
}

// describe reads the disk if the node is a stub.
func (t *Tree) describe(r ref) (Node, error) {
	n := t.forest.arena.node(r)
	if !n.isStub() {
		return t.forest.arena.describe(r), nil
	}
	part, err := t.read(n)
	if err != nil {
		return Node{}, err
	}
	return part.describe(), nil
}

// NewReader returns a reader of a tree whose nodes are found by their hashes.
func NewReader(root Hash, load func(Hash) (Node, error)) (*Reader, error) {
	n, err := load(root)
	if err != nil {
		return nil, err
	}
	return &Reader{
		root:  n,
		child: func(parent *Node, side int) (Node, error) { return load(parent.Children[side]) },
	}, nil
}

func (a *arena) describe(r ref) Node {
	n := a.node(r)
	if n.isLeaf() {
		return Node{Key: n.key(), Value: n.value()}
	}
	left, right := a.node(n.child[0]), a.node(n.child[1])
	fork, _ := forkOf(n.bit(), left.extent(), right.extent())
	return Node{Fork: fork, Children: [2]Hash{left.hash, right.hash}, refs: n.child}
}

// Get returns a copy of a key's value, or nil if it has none.
func (r *Reader) Get(key []byte) ([]byte, error) {
	path := PathOf(key)
	_, leaf, err := r.search(nil, r.root, path.side)
	if err != nil || !bytes.Equal(leaf.Key, key) {
		return nil, err
	}
	return bytes.Clone(leaf.Value), nil
}

// Prove returns what Get does, and an encoded ICS-23 proof of it.
func (r *Reader) Prove(key []byte) (value, encoded []byte, err error) {
	path := PathOf(key)
	steps, leaf, err := r.search(nil, r.root, path.side)
	if err != nil {
		return nil, nil, err
	}
	var p ics23.CommitmentProof
	if bytes.Equal(leaf.Key, key) {
		value = bytes.Clone(leaf.Value)
		p.Proof = &ics23.CommitmentProof_Exist{Exist: existence(steps, leaf)}
	} else {
		neighbours, err := r.neighbours(&path, steps, leaf)
		if err != nil {
			return nil, nil, err
		}
		p.Proof = &ics23.CommitmentProof_Nonexist{
			Nonexist: &ics23.NonExistenceProof{Key: key, Left: neighbours[0], Right: neighbours[1]},
		}
	}
	encoded, err = p.Marshal()
	return value, encoded, err
}

// A step is an inner node on the way to a leaf, and the side taken from it.
type step struct {
	Node
	side int
}

// search goes down from n to a leaf, adding to the steps that led to n.
func (r *Reader) search(steps []step, n Node, side func(bit int) int) ([]step, Node, error) {
	if r.err != nil {
		return nil, Node{}, r.err
	}
	steps = slices.Grow(slices.Clip(steps), 32)
	for !n.IsLeaf() {
		steps = append(steps, step{n, side(int(n.Bit))})
		last := &steps[len(steps)-1]
		var err error
		if n, err = r.child(&last.Node, last.side); err != nil {
			return nil, Node{}, err
		}
	}
	return steps, n, nil
}

// neighbours proves the leaves to the left and the right of a path that is not
// in the tree, given the steps and the leaf that a search for it found.
func (r *Reader) neighbours(path *Path, steps []step, leaf Node) (proofs [2]*ics23.ExistenceProof, err error) {
	// The path would hang beside the subtree in which the search went astray.
	found := PathOf(leaf.Key)
	fork := path.fork(&found)
	subtree := leaf
	if i := slices.IndexFunc(steps, func(s step) bool { return int(s.Bit) > fork }); i >= 0 {
		steps, subtree = steps[:i], steps[i].Node
	}
	// One neighbour is that subtree's leaf on the path's side.
	side := path.side(fork)
	if proofs[1-side], err = r.outermost(steps, subtree, side); err != nil {
		return proofs, err
	}
	// The other is across the last fork at which the search turned from that side.
	for i, s := range slices.Backward(steps) {
		if s.side == side {
			continue
		}
		if subtree, err = r.child(&s.Node, side); err == nil {
			proofs[side], err = r.outermost(append(steps[:i:i], step{s.Node, side}), subtree, 1-side)
		}
		break
	}
	return proofs, err
}

// outermost proves the leaf farthest to one side of the subtree that steps lead to.
func (r *Reader) outermost(steps []step, subtree Node, side int) (*ics23.ExistenceProof, error) {
	steps, leaf, err := r.search(steps, subtree, func(int) int { return side })
	if err != nil {
		return nil, err
	}
	return existence(steps, leaf), nil
}

func existence(steps []step, leaf Node) *ics23.ExistenceProof {
	p := &ics23.ExistenceProof{Key: leaf.Key, Value: leaf.Value, Leaf: proof.Spec().LeafSpec, Path: make([]*ics23.InnerOp, 0, len(steps))}
	ops, inners := make([]ics23.InnerOp, len(steps)), make([][innerBytes]byte, len(steps))
	for i, s := range slices.Backward(steps) {
		// The verifier puts the hash of the child on the way between prefix and suffix.
		inner, child := s.Append(inners[i][:0]), proof.InnerPrefixBytes+s.side*len(Hash{})
		ops[i] = ics23.InnerOp{Hash: ics23.HashOp_SHA256, Prefix: inner[:child:child], Suffix: inner[child+len(Hash{}):]}
		p.Path = append(p.Path, &ops[i])
	}
	return p
}
