package trie

import "iter"

// Leaves yields every key and value in the order of their paths. The bytes are
// lent until t is released. See [Forest.Err].
func (t *Tree) Leaves() iter.Seq2[[]byte, []byte] { return t.leaves(t.root) }

func (t *Tree) leaves(root ref) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for n := range t.forest.arena.tips(root) {
			if !n.isStub() {
				if !yield(n.key(), n.value()) {
					return
				}
				continue
			}
			part, err := t.read(n)
			if err != nil {
				return
			}
			for i := part.first; i <= part.last; i++ {
				if !yield(part.entry(i)) {
					return
				}
			}
		}
	}
}

func (t *Tree) read(n *node) (pagePart, error) {
	s := n.stub()
	return t.forest.read(t.shards.of(&s.path), &s)
}

// A walk is the subtrees that have yet to be visited, the next one last.
type walk []ref

func (w walk) next() ref { return w[len(w)-1] }
func (w *walk) skip()    { *w = (*w)[:len(*w)-1] }

// enter replaces the next subtree with its children.
func (w *walk) enter(a *arena) {
	n := a.node(w.next())
	*w = append((*w)[:len(*w)-1], n.child[1], n.child[0])
}

func (a *arena) tips(root ref) iter.Seq[*node] {
	return func(yield func(*node) bool) {
		for w := append(make(walk, 0, 32), root); len(w) > 0; {
			if n := a.node(w.next()); !n.isLeaf() {
				a.expect(n.child[0])
				a.expect(n.child[1])
				w.enter(a)
			} else if w.skip(); !yield(n) {
				return
			}
		}
	}
}
