// Package codec reads and writes the few primitives that every canonical
// encoding is made of. Each value has exactly one encoding, and a [Reader]
// refuses any other.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"unsafe"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends n as a shortest-form unsigned LEB128 integer.
func AppendUint[N ~uint8 | ~uint32 | ~uint64 | ~int](b []byte, n N) []byte {
	return binary.AppendUvarint(b, uint64(n))
}

// PutUint writes what [AppendUint] would, and returns its size. It may spoil the rest of b, and in return has no loop for most numbers.
func PutUint(b *[binary.MaxVarintLen64]byte, n uint64) (size int) {
	const more = 0x8080808080808080
	size = (bits.Len64(n|1) + 6) / 7
	binary.LittleEndian.PutUint64(b[:], spread(n)|more&(1<<(8*uint(size-1))-1))
	b[8], b[9] = byte(n>>56), 1 // The highest bit is also the one that says that a tenth byte follows.
	return size
}

// spread undoes [pack], for the low 56 bits.
func spread(n uint64) uint64 {
	n = n&0x000000000fffffff | n&0x00fffffff0000000<<4
	n = n&0x00003fff00003fff | n&0x0fffc0000fffc000<<2
	return n&0x007f007f007f007f | n&0x3f803f803f803f80<<1
}

// CutUint returns the integer that [AppendUint] wrote at the start of b, and its
// size in bytes, which is zero if there is none.
func CutUint(b []byte) (n uint64, size int) {
	if len(b) > 0 && b[0] < 0x80 {
		return uint64(b[0]), 1
	}
	if len(b) >= 8 { // Amounts take five or six bytes, and a loop over those mispredicts its end.
		word := binary.LittleEndian.Uint64(b)
		if ends := ^word & 0x8080808080808080; ends != 0 {
			n, size = pack(word&(ends^(ends-1))), bits.TrailingZeros64(ends)/8+1
		} else if len(b) > 8 && b[8] < 0x80 { // a pool's reserves
			n, size = pack(word)|uint64(b[8])<<56, 9
		} else if len(b) > 9 && b[9] == 1 { // a digest, whose highest bit is also the one that says that a byte follows
			n, size = pack(word)|uint64(b[8])<<56, 10
		}
	}
	if size == 0 {
		n, size = binary.Uvarint(b)
	}
	if size <= 0 || size > 1 && b[size-1] == 0 {
		return 0, 0
	}
	return n, size
}

// pack joins the low seven bits of each byte.
func pack(n uint64) uint64 {
	n = n&0x007f007f007f007f | n&0x7f007f007f007f00>>1
	n = n&0x00003fff00003fff | n&0x3fff00003fff0000>>2
	return n&0x000000000fffffff | n&0x0fffffff00000000>>4
}

// AppendBytes appends s after its length.
func AppendBytes[S ~string | ~[]byte](b []byte, s S) []byte {
	return append(AppendUint(b, len(s)), s...)
}

// AppendBool appends 1 for true and 0 for false.
func AppendBool(b []byte, value bool) []byte {
	if value {
		return append(b, 1)
	}
	return append(b, 0)
}

// A Reader decodes a buffer from front to back. After its first error every
// method returns a zero value, so a decoder checks once, with [Reader.Close].
//
// What it returns shares memory with the buffer, which must never change again.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a Reader of b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// NewStringReader returns a Reader of s, without a copy. Nothing that it returns may be changed.
func NewStringReader(s string) *Reader { return NewReader(unsafe.Slice(unsafe.StringData(s), len(s))) }

// Fail records an error, unless there already is one.
func (r *Reader) Fail(format string, args ...any) {
	if r.err == nil {
		r.rest, r.err = nil, fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
}

// Len returns the number of bytes left, which is zero after an error.
func (r *Reader) Len() int { return len(r.rest) }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Close returns the first error. Bytes left over are one.
func (r *Reader) Close() error {
	if len(r.rest) > 0 {
		r.Fail("%d bytes left over", len(r.rest))
	}
	return r.err
}

// Take reads n bytes, or returns nil.
func (r *Reader) Take(n int) []byte {
	if n > len(r.rest) {
		r.Fail("cut short")
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Fill reads len(b) bytes into b.
func (r *Reader) Fill(b []byte) { copy(b, r.Take(len(b))) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Tag reads the byte that opens an encoding of what.
func (r *Reader) Tag(want byte, what string) {
	if r.Byte() != want {
		r.Fail("not %s", what)
	}
}

// At reports whether b is the next byte.
func (r *Reader) At(b byte) bool { return len(r.rest) > 0 && r.rest[0] == b }

// Skip reads the next byte if it is b, and reports whether it was.
func (r *Reader) Skip(b byte) bool { return r.At(b) && r.Take(1) != nil }

// Rest returns the bytes that are left, and does not read them.
func (r *Reader) Rest() []byte { return r.rest }

// Uint reads what [AppendUint] wrote.
func (r *Reader) Uint() uint64 {
	n, size := CutUint(r.rest)
	if size == 0 {
		r.Fail("bad integer")
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

// Int reads an integer that may not exceed limit.
func (r *Reader) Int(limit int, what string) int {
	n := r.Uint()
	if n > uint64(limit) {
		r.Fail("%s: %d is over the limit of %d", what, n, limit)
		return 0
	}
	return int(n)
}

// Bool reads what [AppendBool] wrote.
func (r *Reader) Bool() bool { return r.Int(1, "flag") == 1 }

// Count reads the length of a list whose elements take at least elementBytes
// each, so that a short input cannot ask for a large allocation.
func (r *Reader) Count(limit, elementBytes int, what string) int {
	n := r.Int(limit, what)
	if n > len(r.rest)/elementBytes {
		r.Fail("%s: cut short", what)
		return 0
	}
	return n
}

// Bytes reads what [AppendBytes] wrote, up to limit bytes.
func (r *Reader) Bytes(limit int, what string) []byte { return r.Take(r.Int(limit, what)) }

// View is [Reader.Bytes] as a string, without a copy.
func (r *Reader) View(limit int, what string) string { return String(r.Bytes(limit, what)) }

// String returns b as a string without a copy. b must never change again.
func String(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// Text is [Reader.Bytes] as a string that does not keep the buffer alive.
func (r *Reader) Text(limit int, what string) string { return string(r.Bytes(limit, what)) }

// List reads a count and then that many elements. An empty list is nil.
func List[T any](r *Reader, limit, elementBytes int, what string, read func(*Reader) T) []T {
	return new(Slab[T]).List(r, limit, elementBytes, what, read)
}

// AppendList appends what [List] reads. Its last argument is usually a method
// expression such as Coin.append.
func AppendList[T any](b []byte, list []T, write func(T, []byte) []byte) []byte {
	b = AppendUint(b, len(list))
	for _, element := range list {
		b = write(element, b)
	}
	return b
}

// AppendOptional appends whether there is a value, and then the value if there is.
func AppendOptional[T any](b []byte, value *T, write func(*T, []byte) []byte) []byte {
	b = AppendBool(b, value != nil)
	if value == nil {
		return b
	}
	return write(value, b)
}

// Optional reads what [AppendOptional] wrote.
func Optional[T any](r *Reader, read func(*Reader) *T) *T {
	if !r.Bool() {
		return nil
	}
	return read(r)
}

// Parse decodes all of b with read.
func Parse[T any](b []byte, read func(*Reader) T) (T, error) {
	r := NewReader(b)
	value := read(r)
	if err := r.Close(); err != nil {
		var zero T
		return zero, err
	}
	return value, nil
}
