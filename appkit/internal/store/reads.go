package store

import (
	"bytes"

	"tidewater.example/megablock/internal/base/codec"
)

// reads remembers what some keys held before a draft began. Nearly every write follows a read of
// its key, and would search the layers and the forest again. A key takes its slot from any other.
type reads struct {
	slots  [16]read
	copies codec.Slab[byte]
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

// copy returns nil if b is empty.
func (r *reads) copy(b []byte) []byte { return append(r.copies.Take(len(b)), b...) }
