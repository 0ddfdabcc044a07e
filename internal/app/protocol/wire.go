package protocol

import (
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// This file has the pieces from which codec.go writes and reads protobuf.

// tagOf takes a field below 16, as all of Execute's are, whose tag is one byte.
func tagOf(field protowire.Number, kind uint64) byte { return byte(field)<<3 | byte(kind) }

func appendVarint(b []byte, field protowire.Number, v uint64) []byte {
	if v == 0 {
		return b
	}
	return binary.AppendUvarint(append(b, tagOf(field, varint)), v)
}

func appendBool(b []byte, field protowire.Number, v bool) []byte {
	return appendVarint(b, field, protowire.EncodeBool(v))
}

func appendBytes[T string | []byte](b []byte, field protowire.Number, v T) []byte {
	if len(v) == 0 {
		return b
	}
	return append(binary.AppendUvarint(append(b, tagOf(field, delimited)), uint64(len(v))), v...)
}

// beginMessage starts a nested message, whose fields begin at start. It leaves
// one byte for their length, which is enough for most.
func beginMessage(b []byte, field protowire.Number) (_ []byte, start int) {
	b = append(b, tagOf(field, delimited), 0)
	return b, len(b)
}

func endMessage(b []byte, start int) []byte {
	size := len(b) - start
	if size >= 0x80 {
		extra := protowire.SizeVarint(uint64(size)) - 1
		b = append(b, make([]byte, extra)...)
		copy(b[start+extra:], b[start:start+size])
	}
	binary.PutUvarint(b[start-1:], uint64(size))
	return b
}

// A tag is a field's number and wire type, as in 1<<3 | varint. A known number
// with another type is an unknown field, as it is to any protobuf decoder.
const (
	varint    = uint64(protowire.VarintType)
	delimited = uint64(protowire.BytesType)
	fixed32   = uint64(protowire.Fixed32Type)
)

// A cursor steps through the fields of one message.
type cursor struct {
	rest []byte
	err  *error // the first of the whole decoding, which ends every loop

	tag    uint64
	number uint64 // the value of a varint or fixed32 field
	bytes  []byte // the value of a delimited field
}

func (c *cursor) next() bool {
	if len(c.rest) == 0 || *c.err != nil {
		return false
	}
	// Nearly every field begins with two varints of one byte each.
	if b := c.rest; len(b) >= 2 && b[0]|b[1] < 0x80 && b[0] >= 1<<3 {
		switch tag, end := uint64(b[0]), 2+int(b[1]); {
		case tag&7 == varint:
			c.tag, c.number, c.rest = tag, uint64(b[1]), b[2:]
			return true
		case tag&7 == delimited && end <= len(b):
			c.tag, c.bytes, c.rest = tag, b[2:end:end], b[end:]
			return true
		}
	}
	return c.nextOfAnyKind()
}

func (c *cursor) nextOfAnyKind() bool {
	field, kind, n := protowire.ConsumeTag(c.rest)
	if n < 0 || !field.IsValid() {
		return c.fail("a bad tag")
	}
	c.tag, c.rest = protowire.EncodeTag(field, kind), c.rest[n:]
	switch kind {
	case protowire.VarintType:
		c.number, n = protowire.ConsumeVarint(c.rest)
	case protowire.BytesType:
		c.bytes, n = protowire.ConsumeBytes(c.rest)
		c.bytes = slices.Clip(c.bytes)
	case protowire.Fixed32Type:
		var v uint32
		v, n = protowire.ConsumeFixed32(c.rest)
		c.number = uint64(v)
	default:
		n = protowire.ConsumeFieldValue(field, kind, c.rest)
	}
	if n < 0 {
		return c.fail("a bad field")
	}
	c.rest = c.rest[n:]
	return true
}

func (c *cursor) fail(problem string) bool {
	if *c.err == nil {
		*c.err = errors.New(problem)
	}
	return false
}

// message returns a cursor over the current field.
func (c *cursor) message() cursor { return cursor{rest: c.bytes, err: c.err} }

// text returns the current field without a copy. The buffer belongs to the
// decoded message alone, and no other part of it reaches these bytes.
func (c *cursor) text() string { return unsafe.String(unsafe.SliceData(c.bytes), len(c.bytes)) }

// array returns the current field, which must be a hash or an address.
func (c *cursor) array() (a [32]byte) {
	if copy(a[:], c.bytes); len(c.bytes) != len(a) {
		c.fail("a hash or address that is not 32 bytes")
	}
	return a
}

// count returns how many of the remaining fields have a tag, or fails beyond limit.
func (c cursor) count(tag uint64, limit int) int {
	n := 0
	for c.next() {
		if c.tag == tag {
			n++
		}
	}
	if n > limit {
		c.fail("too long a list")
		return 0
	}
	return n
}
