package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// maxStrangers bounds connections that have yet to authenticate. All of 250
	// validators can dial every class at once.
	maxStrangers = 1024
	// handshakesPerSecond bounds the cryptography that strangers can make us do.
	handshakesPerSecond = 500
	// acceptPause follows a failed accept, such as for want of file descriptors.
	acceptPause = 50 * time.Millisecond
)

// accept serves the connections that arrive on listener, until ctx ends.
func (m *Mesh) accept(ctx context.Context, listener net.Listener) {
	defer func() { _ = listener.Close() }()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	handshakes := rate.NewLimiter(handshakesPerSecond, maxStrangers)
	config := m.identity.acceptConfig(func(hello *tls.ClientHelloInfo) error {
		return handshakes.Wait(hello.Context())
	})
	strangers := lobby{hosts: make(map[string]int)}
	complaints := rate.Sometimes{Interval: complaintPeriod}
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			complaints.Do(func() { m.log.Warn("cannot accept connections", "error", err) })
			time.Sleep(acceptPause)
			continue
		}
		handshake, guest := strangers.enter(ctx, socket.RemoteAddr())
		m.tasks.Go(func() {
			c, err := m.authenticate(handshake, socket, config)
			strangers.leave(guest)
			if err != nil {
				m.metrics.refused.Inc()
			} else if m.isValidator(c.link.peer.id) {
				err = c.link.listen(ctx, c)
			} else {
				err = c.link.carry(ctx, c)
			}
			if isRefusal(err) {
				complaints.Do(func() { m.log.Warn("closed a connection", "from", socket.RemoteAddr(), "error", err) })
			}
		})
	}
}

// authenticate turns a socket into a connection, or closes it.
func (m *Mesh) authenticate(ctx context.Context, socket net.Conn, config *tls.Config) (*conn, error) {
	stream := tls.Server(socket, config)
	if err := stream.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	l, err := m.identity.identify(stream.ConnectionState())
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	limitRetransmission(socket)
	return &conn{link: l, socket: socket, stream: stream}, nil
}

// A lobby holds the connections that have yet to authenticate. When it is full,
// the host with the most loses its oldest. Turning newcomers away instead would
// let a stranger lock every validator out with idle sockets.
type lobby struct {
	mu     sync.Mutex
	guests []*guest // oldest first
	hosts  map[string]int
}

type guest struct {
	host  string
	evict context.CancelFunc
}

// enter returns a context that ends when the guest has outstayed its welcome.
func (l *lobby) enter(ctx context.Context, from net.Addr) (context.Context, *guest) {
	host, _, _ := net.SplitHostPort(from.String())
	ctx, evict := context.WithTimeout(ctx, handshakeTimeout)
	g := &guest{host: host, evict: evict}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.guests) == maxStrangers {
		l.remove(slices.MaxFunc(l.guests, func(a, b *guest) int { return l.hosts[a.host] - l.hosts[b.host] }))
	}
	l.guests = append(l.guests, g)
	l.hosts[host]++
	return ctx, g
}

func (l *lobby) leave(g *guest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.remove(g)
}

func (l *lobby) remove(g *guest) {
	i := slices.Index(l.guests, g)
	if i < 0 {
		return
	}
	g.evict()
	l.guests = slices.Delete(l.guests, i, i+1)
	if l.hosts[g.host]--; l.hosts[g.host] == 0 {
		delete(l.hosts, g.host)
	}
}
