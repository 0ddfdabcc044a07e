package trie

import (
	"hash/crc32"
	"slices"
	"sort"
)

// A Fold takes pages out of memory. It is made from one tree, and serves that tree's descendants,
// in which it replaces with stubs whichever of its pages have not changed since.
type Fold struct {
	Index int    // of its shard
	Shard *Shard // the file that came with it, which whoever stores that must set
	Frees int64  // about how much of [Tree.Hot]
	pages []stub
}

// A Sweeper writes shards anew. It reuses its buffers, and is for one goroutine.
type Sweeper struct {
	out    shardWriter
	old    []byte // the blocks of the shard's earlier file
	warmer comparison

	tree    *Tree
	fold    *Fold
	recent  uint32
	blocks  int    // how many of the earlier file's it has come to
	rest    []byte // of the last of those
	failure error
}

// Generation counts the trees that led to t.
func (t *Tree) Generation() uint32 { return t.generation }

// Sweep lends a file with all that a tree has in a shard, and returns the fold for it, or nil if that would
// free nothing. Pages that were written after a generation stay in memory. The tree must have the shard's newest file.
func (s *Sweeper) Sweep(t *Tree, index int, recent uint32) (file []byte, fold *Fold, err error) {
	a, top := &t.forest.arena, t.root
	for bit := range shardBits {
		top = a.halves(top, bit)[index>>(shardBits-1-bit)&1]
	}
	if top == 0 || !a.anyToFold(top, recent) {
		return nil, nil, nil
	}
	*s = Sweeper{out: shardWriter{s.out.data[:0], s.out.table[:0]}, old: s.old, warmer: s.warmer, tree: t, fold: &Fold{Index: index}, recent: recent}
	if old := t.Shard(index); old != nil {
		size := int(old.end(old.blocks() - 1))
		s.old = slices.Grow(s.old[:0], size)[:size]
		if s.failure = old.readAt(s.old, 0); s.failure == nil && crc32.Checksum(s.old, castagnoli) != old.checksum {
			s.failure = ErrBadPage
		}
	}
	s.warmer.arena = a
	s.warmer.warm([]difference{{is: top}})
	s.visit(top)
	fold, s.tree, s.fold = s.fold, nil, nil
	if s.failure != nil {
		path := a.firstPath(top)
		return nil, nil, t.forest.fail(&path, s.failure)
	}
	return s.out.finish(), fold, nil
}

func (a *arena) anyToFold(r ref, recent uint32) bool {
	n := a.node(r)
	if isPage(n.span(), n.extent()) {
		return !n.isStub() && n.birth <= recent
	}
	return a.anyToFold(n.child[0], recent) || a.anyToFold(n.child[1], recent)
}

// firstPath returns the path of a subtree's first tip.
func (a *arena) firstPath(r ref) Path {
	n := a.node(r)
	for !n.isLeaf() {
		n = a.node(n.child[0])
	}
	return n.path()
}

func (s *Sweeper) visit(r ref) {
	a := &s.tree.forest.arena
	n := a.node(r)
	if s.failure != nil {
		return
	}
	if !isPage(n.span(), n.extent()) {
		s.visit(n.child[0])
		s.visit(n.child[1])
		return
	}
	whole := stub{a.firstPath(r).prefix(n.span()), n.span(), n.hash, n.extent()}
	resident := int64(0)
	for tip := range a.tips(r) {
		if tip.isStub() {
			resident += int64(stubBytes)
			s.copy(tip.stub())
		} else {
			resident += SizeOf(tip.key(), tip.value()).Bytes
			s.out.data = AppendEntry(s.out.data, tip.key(), tip.value())
		}
	}
	s.out.endPage(&whole)
	if !n.isStub() && n.birth <= s.recent {
		s.fold.pages, s.fold.Frees = append(s.fold.pages, whole), s.fold.Frees+resident-int64(stubBytes)
	}
}

// copy takes a stub's entries from the earlier file. It goes by that file's checksum, and leaves the hashes to whoever reads them.
// Stubs come in order, so those are the next that it covers, up to its weight.
func (s *Sweeper) copy(from stub) {
	old := s.tree.Shard(s.fold.Index)
	for ; s.blocks < old.blocks() && old.start(s.blocks) <= from.path.start(); s.blocks++ {
		s.rest = s.old[old.end(s.blocks-1):old.end(s.blocks)]
	}
	entries, weight := s.rest, extent(0)
	for weight < from.extent {
		key, value, rest, err := CutPair(s.rest)
		if err != nil {
			break
		}
		if s.rest = rest; weight > 0 || from.covers(new(PathOf(key))) {
			weight += leafExtent(len(key) + len(value))
		} else {
			entries = rest
		}
	}
	if s.out.data = append(s.out.data, entries[:len(entries)-len(s.rest)]...); weight != from.extent {
		s.failure = ErrBadPage
	}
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
