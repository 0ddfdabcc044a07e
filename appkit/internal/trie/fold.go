package trie

import (
	"slices"
	"sort"
)

// A Fold takes pages out of memory. It is made from one tree, and serves that tree's descendants,
// in which it replaces with stubs whichever of its pages have not changed since.
type Fold struct {
	Index int    // of its shard
	Shard *Shard // which has those pages, and which whoever makes the fold must set
	Frees int64  // about how much of [Tree.Hot]
	pages []stub
	count int32 // of all the shard's pages
}

// Generation counts the trees that led to t.
func (t *Tree) Generation() uint32 { return t.generation }

// shardTop returns the subtree with t's keys in a shard, or zero.
func (t *Tree) shardTop(index int) ref {
	top := t.root
	for bit := range ShardBits {
		top = t.forest.arena.halves(top, bit)[index>>(ShardBits-1-bit)&1]
	}
	return top
}

// eachPage calls visit for the pages of a subtree, which may be zero, in order.
func (a *arena) eachPage(r ref, visit func(ref, *node)) {
	if r == 0 {
		return
	}
	n := a.node(r)
	if isPage(n.span(), n.extent()) {
		visit(r, n)
		return
	}
	a.expect(n.child[1])
	a.eachPage(n.child[0], visit)
	a.eachPage(n.child[1], visit)
}

// stubOf returns the stub that could stand for a page.
func (a *arena) stubOf(r ref) stub {
	n := a.node(r)
	return stub{a.firstPath(r).prefix(n.span()), n.span(), n.hash, n.extent()}
}

// firstPath returns the path of a subtree's first tip.
func (a *arena) firstPath(r ref) Path {
	n := a.node(r)
	for !n.isLeaf() {
		n = a.node(n.child[0])
	}
	return n.path()
}

// Fold returns the fold of a shard's pages, but for those that were written after a generation. It also lends, without their
// paths, the leaves that those pages have in memory. The fold's [Shard] must have them, and lack every key that t has lost.
func (t *Tree) Fold(index int, recent uint32) (fold *Fold, leaves []Change) {
	a, top, fold := &t.forest.arena, t.shardTop(index), &Fold{Index: index}
	(&warmer{arena: a}).warm(difference{is: top})
	a.eachPage(top, func(r ref, n *node) {
		if fold.count++; n.isStub() || n.birth > recent {
			return
		}
		fold.pages, fold.Frees = append(fold.pages, a.stubOf(r)), fold.Frees-int64(stubBytes)
		for tip := range a.tips(r) {
			if tip.isStub() {
				fold.Frees += int64(stubBytes)
			} else {
				leaves, fold.Frees = append(leaves, Change{Key: tip.key(), Value: tip.value()}), fold.Frees+SizeOf(tip.key(), tip.value()).Bytes
			}
		}
	})
	return fold, leaves
}

// IsEmpty reports whether the fold has no page.
func (f *Fold) IsEmpty() bool { return len(f.pages) == 0 }

// appendLeaves lends, without their paths, the leaves that t has in memory in a shard.
func (t *Tree) appendLeaves(leaves []Change, index int) []Change {
	if top := t.shardTop(index); top != 0 {
		for tip := range t.forest.arena.tips(top) {
			if !tip.isStub() {
				leaves = append(leaves, Change{Key: tip.key(), Value: tip.value()})
			}
		}
	}
	return leaves
}

// Rewrite returns a file with all that t has in a shard, or nil if that is nothing. It takes the keys that t
// has lost since its [Shard] was made. It checks each page's weight, and leaves the hashes to whoever reads them.
func (t *Tree) Rewrite(index int, deleted []Change) (file []byte, _ error) {
	a, old, changes := &t.forest.arena, t.Shard(index), t.appendLeaves(slices.Clip(deleted), index)
	SetPaths(changes)
	entries, err := old.Entries(changes)
	w := shardWriter{data: make([]byte, 0, old.FileBytes()+old.PatchBytes()+int64(len(changes)*typicalEntryBytes))}
	a.eachPage(t.shardTop(index), func(r ref, _ *node) {
		page, weight := a.stubOf(r), extent(0)
		for ; len(entries) > 0 && page.covers(&entries[0].Path); entries = entries[1:] {
			w.data, weight = AppendEntry(w.data, entries[0].Key, entries[0].Value), weight+leafExtent(len(entries[0].Key)+len(entries[0].Value))
		}
		if w.endPage(&page); weight != page.extent && err == nil {
			err = ErrBadPage
		}
	})
	if err == nil && len(entries) > 0 {
		err = ErrBadPage
	}
	if err != nil {
		return nil, t.forest.fail(index, err)
	}
	if len(w.table) == 0 {
		return nil, nil
	}
	return w.finish(), nil
}

// Folded returns a tree with the same keys, and with those of the folds that t lacks. The caller
// must release it. Each fold must have been made from t, or from a tree that led to it.
func (t *Tree) Folded(folds []*Fold) *Tree {
	var w *writer
	root := t.root
	for _, fold := range folds {
		if t.Shard(fold.Index) == fold.Shard {
			continue
		}
		if w == nil {
			w = t.newWriter(1)
			if w.shards = new(shelf); t.shards != nil {
				*w.shards = *t.shards
			}
		}
		w.shards.put(fold.Index, fold.Shard)
		w.shards.count(fold.Index, fold.count)
		root = w.fold(root, fold.pages)
	}
	if w == nil {
		return t.Hold()
	}
	return t.grow(w, root)
}

// fold returns a subtree with stubs in place of those of the pages that it has. Where the tree has
// changed, a page may be sought in the wrong place, which does no harm since its hash is not found there.
func (w *writer) fold(r ref, pages []stub) ref {
	if len(pages) == 0 {
		return r
	}
	n := w.arena.node(r)
	if n.hash == pages[0].hash && !n.isStub() {
		w.drop(r)
		return w.newStub(pages[0])
	}
	if n.isLeaf() || len(pages) == 1 && n.bit() >= pages[0].bit {
		return r
	}
	w.arena.expect(n.child[1])
	right := sort.Search(len(pages), func(i int) bool { return pages[i].path.side(n.bit()) == 1 })
	children := pair{w.fold(n.child[0], pages[:right]), w.fold(n.child[1], pages[right:])}
	if children == (pair{n.child[0], n.child[1]}) {
		return r
	}
	w.diff.dropped.inner = append(w.diff.dropped.inner, r)
	folded, copied := w.newInner(n.bit(), children)
	copied.hash = n.hash
	return folded
}
