package store

import "bytes"

// reads remembers what some keys held before a draft began. Nearly every write follows a read of
// its key, and would search the layers and the forest again. A key takes its slot from any other.
type reads struct {
	slots [16]read
	room  []byte // for the next copies
}

type read struct {
	hash       uint32
	key, value []byte
}

func (r *reads) find(hash uint32, key []byte) (value []byte, found bool) {
	if s := &r.slots[hash%uint32(len(r.slots))]; s.hash == hash && bytes.Equal(s.key, key) {
		return s.value, true
	}
	return nil, false
}

// add copies the key, and keeps the value.
func (r *reads) add(hash uint32, key, value []byte) {
	s := &r.slots[hash%uint32(len(r.slots))]
	s.hash, s.key, s.value = hash, append(s.key[:0], key...), value
}

// copy returns nil if b is empty. Many copies share one allocation.
func (r *reads) copy(b []byte) []byte {
	const roomBytes = 2 << 10
	if len(b) == 0 {
		return nil
	}
	if len(b) > len(r.room) {
		r.room = make([]byte, max(len(b), roomBytes))
	}
	b = append(r.room[:0:len(b)], b...)
	r.room = r.room[len(b):]
	return b
}
