package mesh

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

type kind uint8

const (
	kindHeartbeat kind = iota
	kindMessage
	kindRequest
	kindReply
	kindFailure // a reply that is the text of an error
	kindCancel  // the caller has stopped waiting
	kindName    // the number of its call names the sender's process: see share.go
)

// headerBytes is the size of a header: kind, topic and silence in a byte each,
// then call and size in four big-endian bytes each.
const headerBytes = 11

// errViolation means that an authenticated peer broke the mesh's own protocol.
var errViolation = errors.New("protocol violation")

// A frame is the unit of a connection.
type frame struct {
	kind  kind
	topic uint8
	call  uint32 // pairs a request with its reply, failure or cancellation
	body  []byte
	guest bool // it is of another class than its link, whose own frames go first
}

func (t Topic) frame(message []byte) frame {
	return frame{kind: kindMessage, topic: t.ID, body: message, guest: t.Light && t.Class == Votes}
}

// A header precedes a frame's body.
type header struct {
	kind    kind
	topic   uint8
	silence uint8 // ticks since the sender heard from the receiver
	call    uint32
	size    int64
}

func (f frame) appendHeader(b []byte, silence uint8) []byte {
	b = append(b, byte(f.kind), f.topic, silence)
	b = binary.BigEndian.AppendUint32(b, f.call)
	return binary.BigEndian.AppendUint32(b, uint32(len(f.body)))
}

func parseHeader(b *[headerBytes]byte) header {
	return header{
		kind:    kind(b[0]),
		topic:   b[1],
		silence: b[2],
		call:    binary.BigEndian.Uint32(b[3:]),
		size:    int64(binary.BigEndian.Uint32(b[7:])),
	}
}

// readBody reads the body that h announces, unless it is larger than limit.
func (h header) readBody(r io.Reader, limit int) ([]byte, error) {
	if h.size > int64(limit) {
		return nil, fmt.Errorf("%w: %d bytes on topic %#x, which allows %d", errViolation, h.size, h.topic, limit)
	}
	body := make([]byte, h.size)
	_, err := io.ReadFull(r, body)
	return body, err
}

// skipBody discards the body that h announces, without keeping it in memory.
func (h header) skipBody(r io.Reader) error {
	_, err := io.CopyN(io.Discard, r, h.size)
	return err
}
