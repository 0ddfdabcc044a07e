package trie

import (
	"slices"

	"tidewater.example/megablock/internal/base/prefetch"
)

// A search is for a key that is in none of a tree's leaves.
type search struct {
	key  []byte
	tag  uint32
	path Path
	at   *node

	// Where on disk the key would lie, which is nowhere if the shard is nil.
	shard *Shard
	stub  stub

	value []byte
}

// Fetch reads what Get would for some keys from the disk, and keeps it for a while.
func (f *Forest) Fetch(keys [][]byte) {
	searches := make([]search, 0, MaxExpected)
	for keys := range slices.Chunk(keys, MaxExpected) {
		f.indexMu.RLock()
		head, searches := f.head, searches
		if head == nil {
			f.indexMu.RUnlock()
			return
		}
		f.index.expect(&f.arena, keys)
		for _, key := range keys {
			if _, tag, found := f.findInMemory(key); !found {
				searches = append(searches, search{key: key, tag: tag})
			}
		}
		head.locate(searches)
		f.indexMu.RUnlock()
		for i := range searches {
			if s := &searches[i]; s.shard != nil {
				f.request(s.shard, &s.stub, &s.path)
			}
		}
		f.finish(head, searches)
	}
}

// findInMemory lends a key's value in the head, unless that takes a search. The index is locked.
func (f *Forest) findInMemory(key []byte) (value []byte, tag uint32, found bool) {
	tag = f.index.tag(key)
	if n := f.index.find(&f.arena, tag, key); n != nil {
		return n.value(), tag, true
	}
	if !f.head.Paged() {
		return nil, tag, true
	}
	value, found = f.cold.find(tag, key)
	return value, tag, found
}

// descend takes at most [MaxExpected] searches along their paths. They go down together, so that their cache misses overlap.
func (t *Tree) descend(searches []search) {
	a := &t.forest.arena
	for i := range searches {
		searches[i].at = a.node(t.root)
	}
	for next := make([]*node, 1, MaxExpected); len(next) > 0; prefetch.Each(next, nodeBytes+unitBytes) {
		next = next[:0]
		for i := range searches {
			if s := &searches[i]; !s.at.isLeaf() {
				s.at = a.node(s.at.child[s.path.side(s.at.bit())])
				next = append(next, s.at)
			}
		}
	}
}

// locate finds the stubs of at most [MaxExpected] searches.
func (t *Tree) locate(searches []search) {
	for i := range searches {
		searches[i].path = PathOf(searches[i].key)
	}
	t.descend(searches)
	for i := range searches {
		if s := &searches[i]; s.at.isStub() {
			if s.stub = s.at.stub(); s.stub.covers(&s.path) {
				s.shard = t.shards.of(&s.path)
			}
		}
		searches[i].at = nil // The arena may be unmapped before the search ends.
	}
}

// finish reads the values of searches that were located in a head. No lock is held. See [Forest.Err].
func (f *Forest) finish(head *Tree, searches []search) {
	for i := range searches {
		if s := &searches[i]; s.shard != nil {
			way, kept, err := f.way(s.shard, &s.stub, &s.path)
			if err != nil {
				return
			}
			if s.value = way.value(); !kept {
				f.ways.add(s.path, way)
			}
		}
	}
	f.indexMu.RLock()
	defer f.indexMu.RUnlock()
	for i := 0; f.head == head && i < len(searches); i++ {
		f.cold.add(searches[i].tag, searches[i].key, searches[i].value)
	}
}
