package trie

import "iter"

// Leaves yields every key and value in the order of their paths. The bytes are
// lent until t is released.
func (t *Tree) Leaves() iter.Seq2[[]byte, []byte] { return t.forest.arena.leaves(t.root) }

func (a *arena) leaves(root ref) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for stack := []ref{root}; len(stack) > 0; {
			n := a.node(stack[len(stack)-1])
			stack = stack[:len(stack)-1]
			if !n.isLeaf() {
				a.expect(n.child[0])
				a.expect(n.child[1])
				stack = append(stack, n.child[1], n.child[0])
			} else if !yield(n.key(), n.value()) {
				return
			}
		}
	}
}

// NodesSince yields the nodes of t that older lacks, children before their
// parents, with their hashes. Older is an earlier tree of the same trunk, which
// may have been released, or nil for all nodes. The bytes are lent until t is
// released.
func (t *Tree) NodesSince(older *Tree) iter.Seq2[Hash, Node] {
	a := &t.forest.arena
	return func(yield func(Hash, Node) bool) {
		var visit func(ref) bool
		visit = func(r ref) bool {
			n := a.node(r)
			if older != nil && n.birth <= older.generation {
				return true
			}
			if !n.isLeaf() && (!visit(n.child[0]) || !visit(n.child[1])) {
				return false
			}
			return yield(n.hash, a.describe(r))
		}
		visit(t.root)
	}
}
