package certificate

import (
	"errors"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

var errNotCanonical = errors.New("the signed header is malformed, or not canonical")

// A message reads protobuf only as CometBFT writes it: fields in order, each number in
// the fewest bytes, and no plain field that is zero. A field that breaks this is left
// unread, which [message.end] reports.
type message struct {
	rest []byte
	bad  *bool // shared with the enclosing messages
}

func (m *message) require(ok bool) { *m.bad = *m.bad || !ok }

func (m *message) end() { m.require(len(m.rest) == 0) }

// peek returns the number behind the next tag, if that is the given one, and what follows it.
func (m *message) peek(field protowire.Number, kind protowire.Type) (number uint64, rest []byte, ok bool) {
	if len(m.rest) == 0 || uint64(m.rest[0]) != protowire.EncodeTag(field, kind) {
		return 0, nil, false
	}
	number, size := protowire.ConsumeVarint(m.rest[1:])
	if size != protowire.SizeVarint(number) {
		return 0, nil, false
	}
	return number, m.rest[1+size:], true
}

func (m *message) uint(field protowire.Number) uint64 {
	number, rest, _ := m.peek(field, protowire.VarintType)
	if number != 0 {
		m.rest = rest
	}
	return number
}

func (m *message) delimited(field protowire.Number) (content []byte, found bool) {
	size, rest, ok := m.peek(field, protowire.BytesType)
	if !ok || size > uint64(len(rest)) {
		return nil, false
	}
	m.rest = rest[size:]
	return rest[:size:size], true
}

func (m *message) bytes(field protowire.Number) []byte {
	content, found := m.delimited(field)
	m.require(!found || len(content) > 0)
	return content
}

// message reads a field that is written even if it is empty.
func (m *message) message(field protowire.Number) message {
	content, found := m.delimited(field)
	m.require(found)
	return message{content, m.bad}
}

// time reads the whole of a google.protobuf.Timestamp.
func (m message) time() time.Time {
	const year1, year10000 = -62135596800, 253402300800
	seconds, nanoseconds := int64(m.uint(1)), m.uint(2)
	m.require(seconds >= year1 && seconds < year10000 && nanoseconds < uint64(time.Second))
	m.end()
	return time.Unix(seconds, int64(nanoseconds))
}

func appendUint(b []byte, field protowire.Number, number uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), number)
}

// appendFixed and appendBytes leave out a field that is zero.
func appendFixed(b []byte, field protowire.Number, number uint64) []byte {
	if number == 0 {
		return b
	}
	return protowire.AppendFixed64(protowire.AppendTag(b, field, protowire.Fixed64Type), number)
}

func appendBytes(b []byte, field protowire.Number, content []byte) []byte {
	if len(content) == 0 {
		return b
	}
	return protowire.AppendBytes(protowire.AppendTag(b, field, protowire.BytesType), content)
}
