package store

import "bytes"

// reads remembers what some keys held before a draft began. Nearly every write follows a read of
// its key, and would search the layers and the forest again. A key takes its slot from any other.
type reads struct {
	slots  [16]read
	copies []byte // the values that were read last, and room for more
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

// mostCopiedBytes is how many bytes of values share an allocation.
const mostCopiedBytes = 16 << 10

// copy returns nil if b is empty.
func (r *reads) copy(b []byte) []byte {
	if len(b) == 0 {
		return nil
	}
	if len(b) > cap(r.copies)-len(r.copies) {
		r.copies = make([]byte, 0, max(min(4*cap(r.copies), mostCopiedBytes), len(b)))
	}
	start := len(r.copies)
	r.copies = append(r.copies, b...)
	return r.copies[start:len(r.copies):len(r.copies)]
}
