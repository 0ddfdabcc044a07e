package door

import (
	"encoding/binary"
	"errors"
	"net"
)

// maxHandshakeBytes is room for a client's certificate. TLS would take a chain of 256 KiB,
// and parse it before anyone is asked whose it is.
const maxHandshakeBytes = 16 << 10

var errLongHandshake = errors.New("the handshake is too long")

// A meter lies beneath TLS, and has a connection pay for each record. TLS works through
// any number of them for one frame, since a record may carry a single byte, or none.
type meter struct {
	net.Conn
	payer *conn

	handshake int // bytes read during it

	header [5]byte // of the current record, which ends with its length; see RFC 8446, section 5.1
	seen   int     // bytes of that header
	left   int     // bytes of its payload
}

// Read implements [net.Conn].
func (m *meter) Read(b []byte) (int, error) {
	if !m.payer.shaken {
		if m.handshake == maxHandshakeBytes {
			return 0, errLongHandshake
		}
		b = b[:min(len(b), maxHandshakeBytes-m.handshake)]
	}
	n, err := m.Conn.Read(b)
	if !m.payer.shaken {
		m.handshake += n
	}
	if m.payer.spend(m.payer.ctx, m.count(b[:n])*recordCost) != nil {
		return 0, net.ErrClosed
	}
	return n, err
}

// count takes in the next bytes, and returns how many records' headers end among them.
func (m *meter) count(b []byte) (records int) {
	for len(b) > 0 {
		payload := min(len(b), m.left)
		m.left -= payload
		n := copy(m.header[m.seen:], b[payload:])
		m.seen += n
		b = b[payload+n:]
		if m.seen == len(m.header) {
			m.seen = 0
			m.left = int(binary.BigEndian.Uint16(m.header[3:]))
			records++
		}
	}
	return records
}
