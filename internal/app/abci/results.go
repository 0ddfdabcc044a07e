package abci

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/protobuf/encoding/protowire"
)

// Senders choose how many events and how long a log their transactions cause, and no receipt has either.
// So those are dropped while the results of a block are read, and cannot make them too large.

// maxLogBytes is the longest log of a rejection that the adapter repeats in its own.
const maxLogBytes = 1 << 10

// An abridgement says what to leave out of a message's fields.
type abridgement struct {
	longest map[protowire.Number]uint64 // one of this size or more is dropped
	within  map[protowire.Number]abridgement
}

// blockResults drops a ResponseFinalizeBlock's events and validators, and each result's info, events, and long log or codespace.
var blockResults = abridgement{
	longest: map[protowire.Number]uint64{1: 0, 3: 0},
	within:  map[protowire.Number]abridgement{2: {longest: map[protowire.Number]uint64{3: maxLogBytes, 4: 0, 7: 0, 8: maxLogBytes}}},
}

var (
	errUndecodable = errors.New("a reply that does not decode")
	errTooLarge    = errors.New("a reply that is too large")
)

// A fieldReader knows how much of a stream it has read.
type fieldReader struct {
	in *bufio.Reader
	at uint64
}

func (r *fieldReader) ReadByte() (byte, error) {
	r.at++
	return r.in.ReadByte()
}

// head reads a field's tag, and its number or its size.
func (r *fieldReader) head() (field protowire.Number, kind protowire.Type, value uint64, err error) {
	tag, err := binary.ReadUvarint(r)
	if err != nil {
		return 0, 0, 0, err
	}
	switch field, kind = protowire.DecodeTag(tag); kind {
	case protowire.VarintType, protowire.BytesType:
		value, err = binary.ReadUvarint(r)
	case protowire.Fixed32Type:
		value = 4
	case protowire.Fixed64Type:
		value = 8
	default:
		err = errUndecodable
	}
	return field, kind, value, err
}

// read returns what is kept of the next size bytes, which are a message.
func (a abridgement) read(r *fieldReader, size uint64) (kept []byte, _ error) {
	for end := r.at + size; r.at < end; {
		field, kind, value, err := r.head()
		if err != nil {
			return nil, err
		}
		longest, limited := a.longest[field]
		inner, nested := a.within[field]
		var content []byte
		switch {
		case r.at > end || kind != protowire.VarintType && value > end-r.at:
			return nil, errUndecodable
		case len(kept) > maxReplyBytes:
			return nil, errTooLarge
		case kind == protowire.VarintType:
			content = protowire.AppendVarint(nil, value)
		case kind != protowire.BytesType || limited && value >= longest: // No known field has a fixed size.
			r.at += value
			if _, err := r.in.Discard(int(value)); err != nil {
				return nil, err
			}
			continue
		case nested:
			content, err = inner.read(r, value)
		case value > maxReplyBytes:
			return nil, errTooLarge
		default:
			content, r.at = make([]byte, value), r.at+value
			_, err = io.ReadFull(r.in, content)
		}
		if err != nil {
			return nil, err
		}
		if kept = protowire.AppendTag(kept, field, kind); kind == protowire.BytesType {
			kept = protowire.AppendVarint(kept, uint64(len(content)))
		}
		kept = append(kept, content...)
	}
	return kept, nil
}
