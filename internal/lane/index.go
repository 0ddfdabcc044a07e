package lane

import (
	"hash/maphash"
	"iter"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/prefetch"
)

// An index counts, for each transaction, the unordered batches that hold it and that
// a cut would take. Invalid ones are left out, and so are a restricted lane's, which may wait for long.
//
// It counts because a faulty lane can repeat any transaction of an honest one. Its
// keys are 8 bytes of an ID's hash: a collision only makes a lost transaction look held.
//
// It is a table with linear probing. Nearly all its time would go to missing the processor's cache, and Go's map cannot prefetch.
type index struct {
	slots []tally // a power of two, at most half of them used
	used  int
	seed  maphash.Seed // or senders could choose IDs that pile up
}

// A tally is a slot of an index, which is free if it counts nothing.
type tally struct {
	key   uint64
	count int
}

// indexAhead is how many transactions' slots are fetched together.
const indexAhead = 32

func newIndex() index { return index{slots: make([]tally, 2*indexAhead), seed: maphash.MakeSeed()} }

func (x *index) keyOf(id *format.ID) uint64 { return maphash.Bytes(x.seed, id[:]) }

// find returns the place of a key, or else the free one that it would get.
func (x *index) find(key uint64) uint64 {
	mask := uint64(len(x.slots) - 1)
	at := key & mask
	for x.slots[at].count > 0 && x.slots[at].key != key {
		at = (at + 1) & mask
	}
	return at
}

// keys yields those of a batch, once their slots are on their way to the cache.
func (x *index) keys(h *held) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		var keys [indexAhead]uint64
		for txs := range slices.Chunk(h.Txs, indexAhead) {
			prefetch.Each(txs, len(format.ID{}))
			for i, tx := range txs {
				keys[i] = x.keyOf(&tx.ID)
				prefetch.At(&x.slots[keys[i]&uint64(len(x.slots)-1)], 1)
			}
			for _, key := range keys[:len(txs)] {
				if !yield(key) {
					return
				}
			}
		}
	}
}

func (x *index) has(id format.ID) bool { return x.slots[x.find(x.keyOf(&id))].count > 0 }

func (x *index) add(h *held) {
	h.indexed = true
	for 2*(x.used+len(h.Txs)) > len(x.slots) {
		x.grow()
	}
	for key := range x.keys(h) {
		slot := &x.slots[x.find(key)]
		if *slot = (tally{key, slot.count + 1}); slot.count == 1 {
			x.used++
		}
	}
}

func (x *index) grow() {
	old := x.slots
	x.slots = make([]tally, 2*len(old))
	for _, slot := range old {
		if slot.count > 0 {
			x.slots[x.find(slot.key)] = slot
		}
	}
}

func (x *index) remove(h *held) {
	if !h.indexed {
		return
	}
	h.indexed = false
	for key := range x.keys(h) {
		at := x.find(key)
		if x.slots[at].count--; x.slots[at].count == 0 {
			x.used--
			x.fill(at)
		}
	}
}

// fill moves back the keys whose search would now end at a hole.
func (x *index) fill(hole uint64) {
	mask := uint64(len(x.slots) - 1)
	for at := (hole + 1) & mask; x.slots[at].count > 0; at = (at + 1) & mask {
		if (at-x.slots[at].key)&mask >= (at-hole)&mask {
			x.slots[hole], x.slots[at], hole = x.slots[at], tally{}, at
		}
	}
}

// Holds reports whether a transaction waits to be ordered in some lane that is not
// restricted. A client asks that of many validators, to learn that one has let it down.
func (l *Lanes) Holds(id format.ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pool.index.has(id)
}
