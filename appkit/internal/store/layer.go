package store

import (
	"bytes"
	"hash/maphash"
	"iter"
	"slices"

	"tidewater.example/megablock/appkit/internal/trie"
)

// keySeed makes the hashes of keys comparable across layers, and unguessable.
var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

// A write gives a key a value, or deletes it if the value is nil.
type write struct {
	key, value []byte
	hash       uint64
	previous   int32 // the position, plus one, of the last earlier write with this hash
	overridden bool  // by a later write in the same layer
}

// A layer is a log of writes in which a key's latest one is quickly found. Once
// it belongs to a version it never changes.
type layer struct {
	log    []write
	latest map[uint64]int32 // positions plus one, by hash
}

func newLayer(writes int) *layer {
	return &layer{log: make([]write, 0, writes), latest: make(map[uint64]int32, writes)}
}

// find returns the latest write of key, or nil.
func (l *layer) find(hash uint64, key []byte) *write { return l.findFrom(l.latest[hash], key) }

func (l *layer) findFrom(position int32, key []byte) *write {
	for position > 0 {
		w := &l.log[position-1]
		if bytes.Equal(w.key, key) {
			return w
		}
		position = w.previous
	}
	return nil
}

func (l *layer) add(hash uint64, key, value []byte) {
	previous := l.latest[hash]
	if w := l.findFrom(previous, key); w != nil {
		w.overridden = true
	}
	l.log = append(l.log, write{key: key, value: value, hash: hash, previous: previous})
	l.latest[hash] = int32(len(l.log))
}

// truncate undoes all but the first n writes.
func (l *layer) truncate(n int) {
	for _, undone := range slices.Backward(l.log[n:]) {
		if w := l.findFrom(undone.previous, undone.key); w != nil {
			w.overridden = false
		}
		if undone.previous == 0 {
			delete(l.latest, undone.hash)
		} else {
			l.latest[undone.hash] = undone.previous
		}
	}
	l.log = l.log[:n]
}

// prefix returns a new layer of the first n writes.
func (l *layer) prefix(n int) *layer {
	p := newLayer(n)
	for i := range l.log[:n] {
		w := &l.log[i]
		p.add(w.hash, w.key, w.value)
	}
	return p
}

// current yields the latest write of each key.
func (l *layer) current() iter.Seq[*write] {
	return func(yield func(*write) bool) {
		for i := range l.log {
			if w := &l.log[i]; !w.overridden && !yield(w) {
				return
			}
		}
	}
}

// A stack is layers, oldest first. It is never changed in place.
type stack []*layer

// mergeLayers is the fewest layers that are worth merging. Asking a layer for a
// key costs a tenth of copying a write.
const mergeLayers = 4

// push returns s with l on top. It merges layers of like size, so the height of
// a stack and the copies of each write both grow with the logarithm of the
// number of writes.
func (s stack) push(l *layer) stack {
	if len(l.log) == 0 {
		return s
	}
	from, size := len(s), len(l.latest)
	for from > 0 && len(s[from-1].latest) <= 2*size {
		from--
		size += len(s[from].latest)
	}
	s = append(slices.Clip(s), l)
	if len(s)-from < mergeLayers {
		return s
	}
	return append(s[:from:from], s[from:].merge())
}

// keys returns about how many keys the layers hold, counting each in each.
func (s stack) keys() (n int) {
	for _, l := range s {
		n += len(l.latest)
	}
	return n
}

// merge returns one layer with the effect of all.
func (s stack) merge() *layer {
	merged := newLayer(s.keys())
	for _, l := range slices.Backward(s) {
		for w := range l.current() {
			if merged.find(w.hash, w.key) == nil {
				merged.add(w.hash, w.key, w.value)
			}
		}
	}
	return merged
}

func (s stack) find(hash uint64, key []byte) *write {
	for _, l := range slices.Backward(s) {
		if w := l.find(hash, key); w != nil {
			return w
		}
	}
	return nil
}

// changes returns the effect of the layers in the form that a tree takes.
func (s stack) changes() []trie.Change {
	changes := make([]trie.Change, 0, s.keys())
	for _, l := range s {
		for w := range l.current() {
			changes = append(changes, trie.Change{Path: trie.PathOf(w.key), Key: w.key, Value: w.value})
		}
	}
	return trie.Sorted(changes)
}

// A pool copies keys and values into shared blocks, to spare allocations.
type pool struct{ block []byte }

const minBlockBytes, maxBlockBytes = 512, 64 << 10

// copy returns a copy of b, or nil if b is empty.
func (p *pool) copy(b []byte) []byte {
	if len(b) == 0 {
		return nil
	}
	if cap(p.block)-len(p.block) < len(b) {
		p.block = make([]byte, 0, max(min(2*cap(p.block), maxBlockBytes), minBlockBytes, len(b)))
	}
	p.block = append(p.block, b...)
	return slices.Clip(p.block[len(p.block)-len(b):])
}
