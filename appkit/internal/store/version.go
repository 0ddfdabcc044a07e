package store

import (
	"fmt"
	"slices"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/internal/app/protocol"
)

// maxVersions bounds the versions that a node may leave unreleased. One that
// releases none would make a few thousand between two commits.
const maxVersions = 1 << 16

// A version is its parent with a layer of writes on top. Only the committed
// version, and those that once were, have no parent. The store's mutex guards
// every field.
type version struct {
	parent *version
	writes *layer
	marks  []mark // those of its draft; once it is committed, only its size

	// below has the effect of all the versions between the committed one and
	// this one. It is a cache, and nil if that effect is unknown or none.
	below stack
	tree  *trie.Tree // once sealed
	// sealing is set while a call makes its tree, and closed afterwards.
	sealing chan struct{}
	// unsealed counts the writes since the last ancestor that was sealed, or about to be.
	unsealed int

	// holds counts its name, its children and drafts, and the calls that use it.
	holds int
}

func (v *version) release() {
	for v != nil {
		if v.holds--; v.holds > 0 {
			return
		}
		if v.tree != nil {
			v.tree.Release()
		}
		parent := v.parent
		*v = version{}
		v = parent
	}
}

// ancestry returns the nearest ancestor of v, or v itself, for which stop holds,
// or nil if there is none, and the layers that lead from there to v.
func (v *version) ancestry(stop func(*version) bool) (*version, stack) {
	var layers stack
	for ; v != nil && !stop(v); v = v.parent {
		if v.writes != nil && len(v.writes.log) > 0 {
			layers = append(layers, v.writes)
		}
	}
	slices.Reverse(layers)
	return v, layers
}

// since returns layers that lead to v from an ancestor. From the committed one it
// prefers those that drafts have merged already, where a hot key occurs few times.
func (s *Store) since(ancestor, v *version) stack {
	if ancestor == s.committed && v.below != nil {
		return append(slices.Clip(v.below), v.writes)
	}
	_, layers := v.ancestry(func(a *version) bool { return a == ancestor })
	return layers
}

func (s *Store) isCommitted(v *version) bool { return v == s.committed }

// descends reports whether v is ancestor, or one of its descendants.
func (v *version) descends(ancestor *version) bool {
	for v != nil && v != ancestor {
		v = v.parent
	}
	return v != nil
}

// hold returns the version with a name, which the caller must release.
func (s *Store) hold(id protocol.Version) (*version, error) {
	v := s.versions[id]
	if v == nil {
		return nil, fmt.Errorf("%w: %d", protocol.ErrUnknownVersion, id)
	}
	v.holds++
	return v, nil
}

// name gives v a number, which takes over the caller's hold.
func (s *Store) name(v *version) protocol.Version {
	s.lastID++
	s.versions[s.lastID] = v
	return s.lastID
}

func (s *Store) forget(id protocol.Version) {
	if v := s.versions[id]; v != nil {
		delete(s.versions, id)
		v.below = nil
		v.release()
	}
}

// Release forgets versions. It ignores unknown ones, and the committed one.
func (s *Store) Release(ids ...protocol.Version) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range ids {
		if id != s.committedID {
			s.forget(id)
		}
	}
}

// Begin starts a draft on a version, less the last rewind of its items. The
// caller must call Finish or Discard, once. Writes is a guess at their number.
func (s *Store) Begin(id protocol.Version, rewind, writes int) (*Draft, error) {
	s.mu.Lock()
	v, err := s.hold(id)
	if err != nil {
		s.mu.Unlock()
		return nil, err
	}
	if rewind < 0 || rewind >= len(v.marks) || v.marks[len(v.marks)-1-rewind].writes == squashed {
		defer s.mu.Unlock()
		defer v.release()
		return nil, fmt.Errorf("%w: %d has no %d items to rewind", protocol.ErrUnknownVersion, id, rewind)
	}
	top, below, start := v.writes, v.below, v.marks[len(v.marks)-1-rewind]
	d := &Draft{store: s, forest: s.forest, began: s.committed, parent: v, size: start.size, guess: writes}
	appetite := s.appetite
	var unmerged stack
	if below == nil && v != s.committed {
		_, unmerged = v.parent.ancestry(s.isCommitted)
	}
	if rewind > 0 {
		d.parent = &version{parent: v.parent, holds: 1}
		v.parent.holds++
		v.release()
	}
	s.mu.Unlock()

	// Layers never change, so the copying needs no lock.
	if rewind > 0 {
		top = top.prefix(start.writes)
		d.parent.writes = top // Nobody else can reach it yet.
	}
	if len(unmerged) >= lowStack {
		below = stack{unmerged.merge()}
	} else if len(unmerged) > 0 {
		below = unmerged
	}
	if top != nil {
		below = below.push(top)
	}
	d.below, d.writes = below, appetite.newLayer(writes)
	d.marks = append(make([]mark, 0, 1+writes/2), mark{size: start.size})
	return d, nil
}

// add names a finished draft, unless a commit has cut off its branch. The
// committed version was began when it started, with a guess at its writes.
func (s *Store) add(v, began *version, guess int) (protocol.Version, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !v.descends(s.committed):
		v.release()
		return 0, fmt.Errorf("%w: another branch was committed meanwhile", protocol.ErrUnknownVersion)
	case len(s.versions) >= maxVersions:
		v.release()
		return 0, fmt.Errorf("%d versions are neither released nor committed", maxVersions)
	}
	s.appetite.note(guess, v.writes)
	if began != s.committed {
		v.below = nil
	}
	id := s.name(v)
	if v.unsealed = len(v.writes.log); v.parent.tree == nil && v.parent.sealing == nil {
		v.unsealed += v.parent.unsealed
	}
	// A replay asks for no root until many heights later. By then the ways to its cold keys would have left the cache.
	if v.unsealed > cacheBytes(s.options.Memory)/cacheBytesEachWrite && s.committed.tree.Paged() {
		v.unsealed = 0
		go func() { _, _ = s.Seal(id) }() // Whoever needs the root meets any failure again.
	}
	return id, nil
}

// Seal returns a version's root. It hashes only what was written since the
// nearest sealed ancestor.
func (s *Store) Seal(id protocol.Version) (trie.Hash, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	v, err := s.hold(id)
	if err != nil {
		return trie.Hash{}, err
	}
	defer v.release()
	if v.tree == nil {
		if err := s.seal(v); err != nil {
			return trie.Hash{}, err
		}
	}
	return v.tree.Hash(), nil
}

// seal gives v, which the caller holds, a tree. It unlocks the mutex meanwhile.
// Unless a commit intervenes, the tree extends the committed one.
func (s *Store) seal(v *version) error {
	sealed := func(a *version) bool { return a.sealing != nil || a.tree != nil && a.tree.ExtendsHead() }
	ancestor, _ := v.ancestry(sealed)
	// What another call is hashing already is not hashed twice.
	for ; ancestor != nil && ancestor.sealing != nil; ancestor, _ = v.ancestry(sealed) {
		done := ancestor.sealing
		s.mu.Unlock()
		<-done
		s.mu.Lock()
	}
	switch ancestor {
	case nil:
		return protocol.ErrUnknownVersion
	case v:
		return nil
	}
	// The base extends the head at this moment, so it descends from whatever tree the folds were made from.
	base, layers, folds := ancestor.tree.Hold(), s.since(ancestor, v), s.sweeper.pending()
	v.sealing = make(chan struct{})
	s.mu.Unlock()
	folded := base.Folded(folds)
	tree := layers.applyTo(folded)
	folded.Release()
	base.Release()
	s.mu.Lock()
	close(v.sealing)
	v.sealing = nil
	if err := tree.Err(); err != nil {
		tree.Release()
		return err
	}
	if v.tree != nil {
		v.tree.Release()
	}
	v.tree = tree
	return nil
}
