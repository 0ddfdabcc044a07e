package trie

import "bytes"

// A way is all that the reading and the writing of one cold key need of its page, in a tenth of the page's memory.
// So it can be kept from when the key is read ahead until its height is sealed, even under a backlog, and the page is read once.
//
// It is encoded as a stub, and then for each step down toward the key, the stub beside the way and the one on it. It ends at
// a stub that does not cover the key's path, or else with the key's leaf and its entry.
type way []byte

// bytes counts its slot in a cache too.
func (w way) bytes() int { return cap(w) + 96 }

// wayTo returns the way from the top of a part toward a path.
func (p pagePart) wayTo(path *Path) way {
	s := p.stub()
	b := s.append(make([]byte, 0, 1024))
	for s.covers(path) && p.first < p.last {
		halves, side := p.halves(), path.side(s.bit)
		p, s = halves[side], halves[side].stub()
		b = s.append(new(halves[1-side].stub()).append(b))
	}
	if s.covers(path) {
		key, value := p.entry(p.first)
		b = AppendEntry(b, key, value)
	}
	return bytes.Clone(b)
}

// from returns the rest of the way from the node that has a hash, or nil if that is not on it.
// So no way is used once its page has changed, and none needs to be forgotten.
func (w way) from(hash *Hash) way {
	for r := (stubReader{rest: w}); len(r.rest) > 0; r.stub() {
		rest := r.rest
		if s := r.stub(); s.hash == *hash {
			return rest
		} else if s.bit == pathBits || len(r.rest) == 0 {
			break
		}
	}
	return nil
}

// value lends the value at the end of the way, or returns nil.
func (w way) value() []byte {
	r := stubReader{rest: w}
	for r.stub().bit < pathBits && len(r.rest) > 0 {
		r.stub()
	}
	_, value, _, _ := CutPair(r.rest)
	return value
}

// way returns the way from a stub toward a path that it covers, and whether that has been kept. See [Forest.read].
func (f *Forest) way(shard *Shard, s *stub, path *Path) (_ way, kept bool, _ error) {
	if w := f.keptWay(s, path); w != nil {
		return w, true, nil
	}
	part, err := f.read(shard, s)
	if err != nil {
		return nil, false, err
	}
	return part.wayTo(path), false, nil
}

func (f *Forest) keptWay(s *stub, path *Path) way { return f.ways.get(*path).from(&s.hash) }

// open applies changes that all fall within a stub. Only the ways to their keys
// come into memory, and what lies beside those becomes smaller stubs.
func (w *writer) open(r ref, depth int, changes []Change) ref {
	s, path := w.arena.node(r).stub(), &changes[0].Path
	way, _, err := w.forest.way(w.shards.of(path), &s, path)
	if err != nil {
		return r // The forest has failed, so the new tree counts for nothing.
	}
	w.drop(r)
	return w.apply(w.expand(&stubReader{rest: way}, path), depth, changes, true)
}

// expand makes the nodes of the rest of a way toward a path.
func (w *writer) expand(way *stubReader, path *Path) ref {
	s := way.stub()
	if len(way.rest) == 0 {
		return w.newStub(s)
	}
	if s.bit == pathBits {
		key, value, _, _ := CutPair(way.rest)
		r, n := w.newLeaf(key, value)
		n.hash = s.hash
		w.diff.edits = append(w.diff.edits, edit{w.forest.index.tag(key), 0, r})
		w.diff.resident += SizeOf(key, value).Bytes
		return r
	}
	beside := w.newStub(way.stub())
	children := pair{w.expand(way, path), beside}
	if path.side(s.bit) == 1 {
		children = pair{beside, children.left}
	}
	r, n := w.newInner(s.bit, children)
	n.hash = s.hash
	return r
}
