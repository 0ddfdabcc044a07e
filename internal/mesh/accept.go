package mesh

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/rawsock"
)

const (
	// maxGuests bounds the connections in a lobby. All of 250 validators can dial
	// every class at once.
	maxGuests = 1024
	// handshakesPerSecond bounds the cryptography that a lobby's guests can make us do.
	handshakesPerSecond = 250
	// acceptPause follows a failed accept, such as for want of file descriptors.
	acceptPause = 50 * time.Millisecond
)

// A lobby holds connections that have yet to authenticate. Its places and its
// handshakes are shared by host, so a flood waits behind itself. When it is full, the
// host with the most loses its oldest. Turning newcomers away instead would let a
// stranger lock everyone out with idle sockets.
type lobby struct {
	places     *fair.Pool
	handshakes *fair.Rate[string]
}

func newLobby(most int) lobby {
	return lobby{fair.NewPool(int64(min(cmp.Or(most, maxGuests), maxGuests)), 1), fair.NewRate[string](handshakesPerSecond, maxGuests)}
}

// lobbyFor keeps the hosts at which peers are known apart from all others, since
// strangers with enough addresses can crowd a lobby however it is shared.
func (m *Mesh) lobbyFor(host string) lobby {
	isThere := func(p *peer) bool { return p != nil && p.isAt(host) }
	if slices.ContainsFunc(m.peers, isThere) || slices.ContainsFunc(m.identity.directory.Load().followers, isThere) {
		return m.familiar
	}
	return m.strangers
}

// accept serves the connections that arrive on listener, until ctx ends.
func (m *Mesh) accept(ctx context.Context, listener net.Listener) {
	defer func() { _ = listener.Close() }()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	complaints := rate.Sometimes{Interval: complaintPeriod}
	for serial := uint64(1); ctx.Err() == nil; serial++ {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			complaints.Do(func() { m.log.Warn("cannot accept connections", "error", err) })
			time.Sleep(acceptPause)
			continue
		}
		guest := fair.Holder{Host: fair.HostOf(socket.RemoteAddr().String()), Connection: serial}
		lobby := m.lobbyFor(guest.Host)
		handshake, evict := context.WithTimeout(ctx, handshakeTimeout)
		place, err := lobby.places.Take(handshake, guest, 1, evict)
		if err != nil {
			evict()
			_ = socket.Close()
			continue
		}
		m.tasks.Go(func() {
			c, err := m.authenticate(handshake, socket, func() error { return lobby.handshakes.Take(handshake, guest.Host, 1) })
			evict()
			place.Release()
			if err != nil {
				m.metrics.refused.Inc()
			} else {
				err = m.welcome(ctx, c, guest.Host)
			}
			if IsRefusal(err) {
				complaints.Do(func() { m.log.Warn("closed a connection", "from", socket.RemoteAddr(), "error", err) })
			}
		})
	}
}

// authenticate turns a socket into a connection, or closes it.
func (m *Mesh) authenticate(ctx context.Context, socket net.Conn, awaitTurn func() error) (*conn, error) {
	began := m.now.Load()
	stream := tls.Server(rawsock.Wrap(socket), m.identity.acceptConfig(awaitTurn, func(port string) { m.callers.note(socket.RemoteAddr(), port) }))
	if err := stream.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	if state := stream.ConnectionState(); m.identity.credentialOf(state) != nil {
		if err := m.admitVisitor([]byte(keyOf(state)), state.PeerCertificates[0].SubjectKeyId); err != nil {
			return nil, errors.Join(err, socket.Close())
		}
	}
	l, err := m.identity.identify(stream.ConnectionState())
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	tune(socket, l.class)
	c := newConn(l, socket, stream)
	m.identity.establish(c, stream.ConnectionState())
	c.openingTicks = m.now.Load() - began
	return c, nil
}

// welcome serves a connection that a peer has dialled from a host, until it fails.
func (m *Mesh) welcome(ctx context.Context, c *conn, host string) error {
	p := c.link.peer
	p.cameFrom.Store(host)
	if m.isValidator(p.id) {
		p.noteKey(c.key)
		return m.whileAdmitted(ctx, c, c.link.listen)
	}
	return m.whileAdmitted(ctx, c, c.link.carry)
}
