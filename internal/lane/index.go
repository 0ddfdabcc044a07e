package lane

import (
	"hash/maphash"
	"iter"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/flatmap"
	"tidewater.example/megablock/internal/base/prefetch"
)

// An index counts, for each transaction, the unordered batches that hold it and that
// a cut would take. Invalid ones are left out, and so are a restricted lane's, which may wait for long.
//
// It counts because a faulty lane can repeat any transaction of an honest one. Its
// keys are 8 bytes of an ID's hash: a collision only makes a lost transaction look held.
type index struct {
	counts flatmap.Map[uint64, int32]
	seed   maphash.Seed // or senders could choose IDs that collide
}

// indexAhead is how many transactions' slots are fetched together.
const indexAhead = 32

func newIndex() index { return index{seed: maphash.MakeSeed()} }

func (x *index) keyOf(id *format.ID) uint64 { return maphash.Bytes(x.seed, id[:]) }

// keys yields those of a batch, once their slots are on their way to the cache.
func (x *index) keys(h *held) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		var keys [indexAhead]uint64
		for txs := range slices.Chunk(h.Txs, indexAhead) {
			prefetch.Each(txs, len(format.ID{}))
			for i, tx := range txs {
				keys[i] = x.keyOf(&tx.ID)
				x.counts.Expect(&keys[i])
			}
			for _, key := range keys[:len(txs)] {
				if !yield(key) {
					return
				}
			}
		}
	}
}

func (x *index) has(id format.ID) bool { return x.counts.Get(new(x.keyOf(&id))) != nil }

func (x *index) add(h *held) {
	h.indexed = true
	for key := range x.keys(h) {
		count, _ := x.counts.Put(&key)
		*count++
	}
}

func (x *index) remove(h *held) {
	if !h.indexed {
		return
	}
	h.indexed = false
	for key := range x.keys(h) {
		if count, _ := x.counts.Delete(&key); count > 1 {
			left, _ := x.counts.Put(&key)
			*left = count - 1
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
