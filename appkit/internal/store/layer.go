package store

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/internal/base/prefetch"
)

// keySeed makes the hashes of keys comparable across layers, and unguessable.
var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(keySeed, key)) }

// A layer is a log of writes in which a key's latest one is quickly found. Once
// it belongs to a version it never changes. It has no pointers for the collector
// to follow, since a replay keeps millions of writes in layers.
type layer struct {
	log  []write
	data []byte // each write's key and value
	// slots is a hash table with linear probing, at most half full. It is always
	// what inserting the log in order would make it, so a write is undone by
	// restoring its one slot.
	slots []slot
	keys  int
	stale int // the bytes of the writes that are overridden
}

// A write gives a key a value, or deletes it if the value is empty.
type write struct {
	offset     int
	hash       uint32
	previous   position // of the write that it overrides
	valueBytes uint32
	keyBytes   uint16
	overridden bool
}

func (w *write) bytes() int { return int(w.keyBytes) + int(w.valueBytes) }

// A position is an index in a log plus one, or zero for none.
type position uint32

type slot struct {
	hash   uint32
	latest position
}

// typicalWriteBytes is about an account's key and record.
const typicalWriteBytes = 72

// newLayer returns a layer with room for so many writes and bytes.
func newLayer(writes, bytes int) *layer {
	return &layer{
		log:   make([]write, 0, writes),
		data:  make([]byte, 0, bytes),
		slots: make([]slot, 1<<bits.Len(uint(2*writes))),
	}
}

// An appetite is how many writes and bytes recent drafts have needed for each write that was guessed.
// Applications differ fivefold in that.
type appetite struct{ writes, bytes float64 }

// mostForeseenBytes bounds what one greedy draft makes the next allocate.
const mostForeseenBytes = 4 << 20

func (a *appetite) note(guess int, l *layer) {
	const spare, leastGuess = 1.125, 32
	if guess >= leastGuess {
		a.writes, a.bytes = spare*float64(len(l.log))/float64(guess), spare*float64(len(l.data))/float64(guess)
	}
}

func (a *appetite) newLayer(guess int) *layer {
	writes, bytes := int(a.writes*float64(guess)), int(a.bytes*float64(guess))
	if bytes == 0 || bytes+writes*int(unsafe.Sizeof(write{})) > mostForeseenBytes {
		writes, bytes = guess, guess*typicalWriteBytes
	}
	return newLayer(writes, bytes)
}

func (l *layer) key(w *write) []byte { return l.data[w.offset:][:w.keyBytes] }

// value returns nil for a deletion.
func (l *layer) value(w *write) []byte {
	if w.valueBytes == 0 {
		return nil
	}
	return l.data[w.offset+int(w.keyBytes):][:w.valueBytes:w.valueBytes]
}

func (l *layer) home(hash uint32) int { return int(hash) & (len(l.slots) - 1) }
func (l *layer) after(i int) int      { return (i + 1) & (len(l.slots) - 1) }

// slotOf returns the key's slot, or the vacant one that it would take.
func (l *layer) slotOf(hash uint32, key []byte) *slot {
	for i := l.home(hash); ; i = l.after(i) {
		s := &l.slots[i]
		if s.latest == 0 || s.hash == hash && bytes.Equal(l.key(&l.log[s.latest-1]), key) {
			return s
		}
	}
}

// slotWith returns the slot that holds a position, which may be zero.
func (l *layer) slotWith(hash uint32, p position) *slot {
	i := l.home(hash)
	for l.slots[i].latest != p {
		i = l.after(i)
	}
	return &l.slots[i]
}

// find returns the value that the layer gives a key, and whether it writes it at all.
func (l *layer) find(hash uint32, key []byte) (value []byte, written bool) {
	if p := l.slotOf(hash, key).latest; p != 0 {
		return l.value(&l.log[p-1]), true
	}
	return nil, false
}

// add copies a write to the end of the log.
func (l *layer) add(hash uint32, key, value []byte) {
	if 2*(l.keys+1) > len(l.slots) {
		l.slots = make([]slot, 4*len(l.slots))
		for i, w := range l.log {
			*l.slotWith(w.hash, w.previous) = slot{w.hash, position(i + 1)}
		}
	}
	s := l.slotOf(hash, key)
	if s.latest != 0 {
		l.log[s.latest-1].overridden = true
		l.stale += l.log[s.latest-1].bytes()
	} else {
		l.keys++
	}
	l.log, l.data = doubled(l.log, 1), doubled(l.data, len(key)+len(value))
	l.log = append(l.log, write{len(l.data), hash, s.latest, uint32(len(value)), uint16(len(key)), false})
	l.data = append(append(l.data, key...), value...)
	*s = slot{hash, position(len(l.log))}
}

// doubled makes room for n more. A large slice would otherwise grow by a quarter at a time.
func doubled[T any](s []T, n int) []T {
	if len(s)+n > cap(s) {
		return slices.Grow(s, len(s)+n)
	}
	return s
}

// truncate undoes all but the first n writes.
func (l *layer) truncate(n int) {
	for ; len(l.log) > n; l.log = l.log[:len(l.log)-1] {
		w := l.log[len(l.log)-1]
		l.slotWith(w.hash, position(len(l.log))).latest = w.previous
		if w.previous != 0 {
			l.log[w.previous-1].overridden = false
			l.stale -= l.log[w.previous-1].bytes()
		} else {
			l.keys--
		}
		l.data = l.data[:w.offset]
	}
}

// prefix returns a new layer of the first n writes.
func (l *layer) prefix(n int) *layer {
	size := len(l.data)
	if n < len(l.log) {
		size = l.log[n].offset
	}
	p := newLayer(n, size)
	for i := range n {
		w := &l.log[i]
		p.add(w.hash, l.key(w), l.value(w))
	}
	return p
}

// bytes returns the memory that the layer takes.
func (l *layer) bytes() int {
	return cap(l.data) + cap(l.log)*int(unsafe.Sizeof(write{})) + len(l.slots)*int(unsafe.Sizeof(slot{}))
}

// A stack is layers, oldest first. It is never changed in place.
type stack []*layer

// mergeLayers is the fewest layers that are worth merging. Asking a layer for a
// key costs a fraction of copying a write.
const mergeLayers = 4

// In a stack that is lower than lowStack, no more than fewKeys are merged. The heights in flight have a few layers each, which
// are committed within moments. Copying those at every height took half as long as running the ledger's segment.
const lowStack, fewKeys = 20, 1024

// push returns s with l on top. It merges layers of like size, so the height of
// a stack and the copies of each write both grow with the logarithm of the
// number of writes.
func (s stack) push(l *layer) stack {
	if l.keys == 0 {
		return s
	}
	from, size := len(s), l.keys
	for from > 0 && s[from-1].keys <= size && (len(s) >= lowStack || size+s[from-1].keys <= fewKeys) {
		from--
		size += s[from].keys
	}
	s = append(slices.Clip(s), l)
	if len(s)-from < mergeLayers {
		return s
	}
	return append(s[:from:from], s[from:].merge())
}

// size returns the number of keys, counted once in each layer, and their bytes.
func (s stack) size() (keys, bytes int) {
	for _, l := range s {
		keys += l.keys
		bytes += len(l.data) - l.stale
	}
	return keys, bytes
}

// bytes returns the memory that the layers take.
func (s stack) bytes() (size int) {
	for _, l := range s {
		size += l.bytes()
	}
	return size
}

// merge returns one layer with the effect of all.
func (s stack) merge() *layer {
	const ahead = 16
	merged := newLayer(s.size())
	for _, l := range slices.Backward(s) {
		for i := range l.log {
			if i+ahead < len(l.log) {
				merged.expect(l.log[i+ahead].hash)
			}
			if w := &l.log[i]; !w.overridden && merged.slotOf(w.hash, l.key(w)).latest == 0 {
				merged.add(w.hash, l.key(w), l.value(w))
			}
		}
	}
	return merged
}

// expect prepares for a search.
func (l *layer) expect(hash uint32) { prefetch.At(&l.slots[l.home(hash)], 1) }

// expect leaves out the layers that are small enough to stay in the cache.
func (s stack) expect(hash uint32) {
	const cachedSlots = 1 << 10
	for _, l := range s {
		if len(l.slots) > cachedSlots {
			l.expect(hash)
		}
	}
}

// find is like [layer.find].
func (s stack) find(hash uint32, key []byte) (value []byte, written bool) {
	s.expect(hash)
	return s.search(hash, key)
}

// search is [stack.find] for a key that has been expected.
func (s stack) search(hash uint32, key []byte) (value []byte, written bool) {
	for _, l := range slices.Backward(s) {
		if value, written = l.find(hash, key); written {
			break
		}
	}
	return value, written
}

// changes returns the effect of the layers in the form that a tree takes.
func (s stack) changes() []trie.Change { return s.changesIn(new(changeBuffer)) }

// A changeBuffer has room for changes before and after they are sorted.
type changeBuffer struct{ written, sorted []trie.Change }

// changeBuffers spares a tenth of what a height allocates.
var changeBuffers = sync.Pool{New: func() any { return new(changeBuffer) }}

// maxPooledChanges is more than a height has. The room for a replay's would stay for good.
const maxPooledChanges = 1 << 16

// applyTo returns the tree that the layers make of another, which the caller must release.
func (s stack) applyTo(tree *trie.Tree) *trie.Tree {
	b := changeBuffers.Get().(*changeBuffer)
	tree = tree.Apply(s.changesIn(b))
	if cap(b.written) <= maxPooledChanges {
		clear(b.written) // They would keep the layers in memory.
		clear(b.sorted)
		changeBuffers.Put(b)
	}
	return tree
}

func (s stack) changesIn(b *changeBuffer) []trie.Change {
	keys, _ := s.size()
	changes := slices.Grow(b.written[:0], keys)
	for _, l := range s {
		for i := range l.log {
			if w := &l.log[i]; !w.overridden {
				changes = append(changes, trie.Change{Key: l.key(w), Value: l.value(w)})
			}
		}
	}
	trie.SetPaths(changes)
	b.written, b.sorted = changes, trie.AppendSorted(slices.Grow(b.sorted[:0], keys), changes)
	return b.sorted
}
