package lane

import (
	"encoding/binary"

	"tidewater.example/megablock/format"
)

// An index counts, for each transaction, the unordered batches that hold it and that
// a cut would take. Invalid ones are left out, and so are a restricted lane's, which may wait for long.
//
// It counts because a faulty lane can repeat any transaction of an honest one. Its
// keys are 8 bytes of an ID's hash: a collision only makes a lost transaction look held.
type index map[uint64]int32

func indexKey(id format.ID) uint64 { return binary.LittleEndian.Uint64(id[len(id)-8:]) }

func (x index) add(h *held) {
	h.indexed = true
	for _, tx := range h.Txs {
		x[indexKey(tx.ID)]++
	}
}

func (x index) remove(h *held) {
	if !h.indexed {
		return
	}
	h.indexed = false
	for _, tx := range h.Txs {
		key := indexKey(tx.ID)
		if count := x[key]; count > 1 {
			x[key] = count - 1
		} else {
			delete(x, key)
		}
	}
}

// Holds reports whether a transaction waits to be ordered in some lane that is not
// restricted. A client asks that of many validators, to learn that one has let it down.
func (l *Lanes) Holds(id format.ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.pool.index[indexKey(id)] > 0
}
