package mesh

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/must"
)

// A port is a listener in memory, which can be dialled from any address.
type port struct {
	net.Listener
	arrivals chan net.Conn
	closed   <-chan struct{}
}

type arrival struct {
	net.Conn
	from netip.Addr
}

func (a arrival) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(netip.AddrPortFrom(a.from, 1)) }

func (port) Close() error { return nil }

func (p port) Accept() (net.Conn, error) {
	select {
	case socket := <-p.arrivals:
		return socket, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p port) dial(from netip.Addr) net.Conn {
	near, far := net.Pipe()
	p.arrivals <- arrival{far, from}
	return near
}

// hello returns the first bytes of a handshake.
func hello(config *tls.Config) []byte {
	near, far := net.Pipe()
	defer func() { _ = far.Close() }()
	go func() { _ = tls.Client(near, config).HandshakeContext(context.Background()) }()
	b := make([]byte, 4096)
	n, _ := far.Read(b)
	return b[:n]
}

// The flood fills a lobby several times over, and asks for all its handshakes, both before
// the newcomer connects and during the round trip until its first bytes arrive.
func TestAFloodOfHandshakesDelaysOnlyItself(t *testing.T) {
	flooder, unknown, known := netip.MustParseAddr("198.51.0.1"), netip.MustParseAddr("203.0.113.1"), netip.MustParseAddr("192.0.2.1")
	for name, c := range map[string]struct {
		flooders int
		newcomer netip.Addr
	}{
		"one host, and a newcomer that is unknown": {1, unknown},
		"many hosts, and a validator's":            {4 * maxGuests, known},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m, p := hundred(), port{arrivals: make(chan net.Conn), closed: t.Context().Done()}
				go m.accept(t.Context(), p)
				config := m.identity.dialConfig(m.peers[0].links[Votes])
				config.CurvePreferences = []tls.CurveID{tls.X25519}
				greeting := hello(config)
				flood := func() {
					from := flooder
					for i := range 2 * maxGuests {
						if i < c.flooders-1 {
							from = from.Next()
						}
						_, _ = p.dial(from).Write(greeting)
					}
					synctest.Wait()
				}
				flood()
				socket, began := p.dial(c.newcomer), time.Now()
				flood()
				_, _ = socket.Write(greeting)
				if _, err := io.ReadFull(socket, make([]byte, 1)); err != nil || time.Since(began) > 4*time.Second/handshakesPerSecond {
					t.Errorf("the newcomer waited %v, and ended with %v", time.Since(began), err)
				}
			})
		})
	}
}

func TestAFullLobbyEvictsTheBusiestHostsOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, p := hundred(), port{arrivals: make(chan net.Conn), closed: t.Context().Done()}
		go m.accept(t.Context(), p)
		guests := []net.Conn{p.dial(netip.MustParseAddr("203.0.113.1"))}
		for range 2 * maxGuests {
			guests = append(guests, p.dial(netip.MustParseAddr("198.51.0.1")))
		}
		synctest.Wait()
		for i, guest := range guests {
			open := guest.SetDeadline(time.Time{}) == nil // a pipe refuses this once either end is closed
			if want := i == 0 || i > maxGuests+1; open != want {
				t.Fatalf("guest %d is in the lobby: %t", i, open)
			}
		}
	})
}

// Each comes from a host of its own, so no share but the whole rate holds them back.
func TestHandshakesAreMadeNoFasterThanTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handshakes = 25
		m, p := hundred(), port{arrivals: make(chan net.Conn), closed: t.Context().Done()}
		m.strangers.handshakes.Charge("", maxGuests)
		go m.accept(t.Context(), p)
		config := m.identity.dialConfig(m.peers[0].links[Votes])
		config.CurvePreferences = []tls.CurveID{tls.X25519}
		greeting, from, began := hello(config), netip.MustParseAddr("198.51.0.1"), time.Now()
		for range handshakes {
			from = from.Next()
			socket := p.dial(from)
			must.Get(socket.Write(greeting))
			must.Get(io.ReadFull(socket, make([]byte, 1)))
			_ = socket.Close()
		}
		if took := time.Since(began); took < handshakes*time.Second/handshakesPerSecond {
			t.Errorf("%d handshakes took %v", handshakes, took)
		}
	})
}

// A peer may dial from another address than it listens on, and a follower has none.
func TestTheHostThatAPeerLastCameFromIsFamiliar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := hundred()
		for _, host := range []string{"203.0.113.1", "203.0.113.2"} {
			near, far := net.Pipe()
			_ = far.Close()
			_ = m.welcome(t.Context(), newConn(m.peers[0].links[Votes], near, near), host)
		}
		if m.lobbyFor("203.0.113.1") != m.strangers || m.lobbyFor("203.0.113.2") != m.familiar {
			t.Error("the former host is familiar, or the latter is not")
		}
	})
}

func TestTheHostOfAPeersNameIsFamiliarOnceDialled(t *testing.T) {
	listener := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	go func() {
		if socket, err := listener.Accept(); err == nil {
			_ = socket.Close()
		}
	}()
	m, host := hundred(), fair.HostOf(listener.Addr().String())
	m.peers[0].at.Store(listener.Addr().String()) // as if that were what its name stands for
	before := m.lobbyFor(host)
	_, _ = m.peers[0].links[Votes].dial(t.Context(), m.peers[0].links[Votes].peer.address(), dialTimeout)
	if before != m.strangers || m.lobbyFor(host) != m.familiar {
		t.Error("the host was familiar before, or is not after")
	}
}
