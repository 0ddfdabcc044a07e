// Package ranges decides how a copy of an application that is behind fetches a newer state, piece by piece. It is pure.
//
// A range is the keys whose hashes share a prefix, and so one subtree of the state. Any peer can serve it at any height that it
// can still read, with a proof under that height's root, and keeps nothing for the asker. So the ranges need not come from one
// height. The copy notes a height for each, and at the end brings all to the same one by their net writes.
//
// journal/decisions/ranges.md has the reasons.
package ranges

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

// MaxBits is the length of the longest prefix, which leaves room for one key.
const MaxBits = 8 * sha256.Size

// A Range is the keys whose hashes begin with the first Bits of a prefix. The zero value has all keys.
type Range struct {
	Prefix [sha256.Size]byte // zero after those bits
	Bits   int
}

// Around returns the range of so many bits that has a hash.
func Around(hash [sha256.Size]byte, bits int) Range {
	if bits < MaxBits {
		hash[bits/8] &^= 0xff >> (bits % 8)
		clear(hash[bits/8+1:])
	}
	return Range{hash, bits}
}

// Valid reports whether the prefix has a possible length, and nothing after it.
func (r Range) Valid() bool { return r.Bits >= 0 && r.Bits <= MaxBits && Around(r.Prefix, r.Bits) == r }

// Has reports whether a key's hash is in the range.
func (r Range) Has(hash [sha256.Size]byte) bool { return Around(hash, r.Bits) == r }

// Contains reports whether another range is this one, or a part of it. Two ranges overlap only in that way.
func (r Range) Contains(other Range) bool { return r.Bits <= other.Bits && r.Has(other.Prefix) }

// Halves divides a range that has fewer than [MaxBits].
func (r Range) Halves() [2]Range {
	left := Range{r.Prefix, r.Bits + 1}
	right := left
	right.Prefix[r.Bits/8] |= 0x80 >> (r.Bits % 8)
	return [2]Range{left, right}
}

// A Part is a range, and what is known of it.
type Part[T any] struct {
	Range
	Value T
}

// A Map gives each key a value. Its parts are sorted, and every key is in exactly one.
type Map[T any] []Part[T]

// Uniform returns a map with one value for all keys.
func Uniform[T any](value T) Map[T] { return Map[T]{{Value: value}} }

// Valid reports whether the parts are those of a map.
func (m Map[T]) Valid() bool {
	left := []Range{{}} // the next last
	for _, part := range m {
		if !part.Valid() || len(left) == 0 || left[len(left)-1].Prefix != part.Prefix || left[len(left)-1].Bits > part.Bits {
			return false
		}
		next := left[len(left)-1]
		for left = left[:len(left)-1]; next != part.Range; next = next.Halves()[0] {
			left = append(left, next.Halves()[1])
		}
	}
	return len(left) == 0
}

// Over returns the parts that overlap a range: either one that contains it, or several that it contains.
func (m Map[T]) Over(r Range) []Part[T] {
	first, end := m.find(r)
	return m[first:end]
}

func (m Map[T]) find(r Range) (first, end int) {
	first, found := slices.BinarySearchFunc(m, r, func(p Part[T], r Range) int { return bytes.Compare(p.Prefix[:], r.Prefix[:]) })
	if !found {
		first--
	}
	for end = first + 1; end < len(m) && r.Contains(m[end].Range); end++ {
	}
	return first, end
}

// Set makes a range one part, with a value. The rest of a wider part keeps that part's value.
func (m *Map[T]) Set(r Range, value T) {
	first, end := m.find(r)
	for (*m)[first].Bits < r.Bits {
		wider := (*m)[first]
		halves := wider.Halves()
		*m = slices.Replace(*m, first, end, Part[T]{halves[0], wider.Value}, Part[T]{halves[1], wider.Value})
		first, end = m.find(r)
	}
	*m = slices.Replace(*m, first, end, Part[T]{r, value})
}
