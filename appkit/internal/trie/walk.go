package trie

import (
	"bytes"
	"iter"
)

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
	a.expect(n.child[0])
	a.expect(n.child[1])
	*w = append((*w)[:len(*w)-1], n.child[1], n.child[0])
}

func (a *arena) tips(root ref) iter.Seq[*node] {
	return func(yield func(*node) bool) {
		for w := append(make(walk, 0, 32), root); len(w) > 0; {
			if n := a.node(w.next()); !n.isLeaf() {
				w.enter(a)
			} else if w.skip(); !yield(n) {
				return
			}
		}
	}
}

func (n *node) change() Change {
	if n.isStub() {
		return n.stub().change()
	}
	return Change{PathOf(n.key()), n.key(), n.value()}
}

// TipsSince yields, in the order of their paths, the tips of t that older lacks, and a change without a value
// for each path at which only older has one. Older is a held tree of the same forest, or nil for all tips.
// It reads no page. The bytes are lent until t is released.
func (t *Tree) TipsSince(older *Tree) iter.Seq[Change] {
	a := &t.forest.arena
	return func(yield func(Change) bool) {
		was, is := walk{}, walk{t.root}
		if older != nil {
			was = walk{older.root}
		}
		bit := func(w walk) int {
			if len(w) == 0 {
				return pathBits
			}
			return a.node(w.next()).bit()
		}
		for len(was)+len(is) > 0 {
			if len(was) > 0 && len(is) > 0 && was.next() == is.next() {
				was.skip()
				is.skip()
			} else if before, after := bit(was), bit(is); before < after {
				was.enter(a)
			} else if after < pathBits {
				is.enter(a)
			} else if !yield(a.firstDifference(&was, &is)) {
				return
			}
		}
	}
}

// firstDifference takes the tip that comes first from two walks, each of which is at a tip or has ended.
func (a *arena) firstDifference(was, is *walk) Change {
	var gone, come Change
	order := 1
	if len(*is) > 0 {
		come = a.node(is.next()).change()
	}
	if len(*was) > 0 {
		if n := a.node(was.next()); len(come.Key) > 0 && bytes.Equal(n.key(), come.Key) {
			order = 0
		} else if gone.Path, order = n.path(), -1; len(*is) > 0 {
			order = bytes.Compare(gone.Path[:], come.Path[:])
		}
	}
	if order <= 0 {
		was.skip()
	}
	if order < 0 {
		return gone
	}
	is.skip()
	return come
}

// NodesSince yields the nodes of t that older lacks, children before their
// parents, with their hashes. Older is an earlier tree of the same trunk, which
// may have been released, or nil for all nodes. The bytes are lent until t is
// released. See [Forest.Err].
func (t *Tree) NodesSince(older *Tree) iter.Seq2[Hash, Node] {
	a := &t.forest.arena
	return func(yield func(Hash, Node) bool) {
		var visit func(ref) bool
		visit = func(r ref) bool {
			switch n := a.node(r); {
			case older != nil && (n.birth <= older.generation || n.isStub()): // Only what a head had is folded.
				return true
			case n.isStub():
				part, err := t.read(n)
				return err == nil && part.nodes(yield)
			default:
				return (n.isLeaf() || visit(n.child[0]) && visit(n.child[1])) && yield(n.hash, a.describe(r))
			}
		}
		visit(t.root)
	}
}

func (p pagePart) nodes(yield func(Hash, Node) bool) bool {
	if p.first < p.last {
		if halves := p.halves(); !halves[0].nodes(yield) || !halves[1].nodes(yield) {
			return false
		}
	}
	return yield(p.hash(), p.describe())
}
