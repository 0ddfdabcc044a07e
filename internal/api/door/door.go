// Package door stands between the API's sockets and net/http, which makes a request
// and a goroutine of every 14 bytes that it reads, and has no hook before that.
//
// The door decides when net/http may read. What it holds back stays in the kernel,
// where TCP pushes back on the sender. However clients behave:
//
//  1. at most [MaxCalls] requests exist at once;
//  2. reading them, and answering the simplest, takes a core or two, which hosts share equally;
//  3. no connection has more than [maxUnreadBytes] of bodies that await their handlers, but for
//     [maxWide] that carry bulk, or more than a few answers to control frames that await the socket.
//
// Connections that are known to be members' have the numbers of calls and of wide connections, and the time, once more to themselves.
//
// It follows HTTP/2 by the nine bytes that begin each frame, and changes nothing.
package door

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"

	"tidewater.example/megablock/internal/base/fair"
)

const (
	// MaxCalls bounds the requests of all connections, from before their headers are
	// decoded until both their handler and their stream have ended. Beyond it, the host
	// with the most loses its busiest connection.
	MaxCalls = 20 << 10
	// http1Places is what a connection of HTTP/1.1 takes of those. The door cannot see where
	// its headers begin, and they may have 12 KiB, which hold as much as that many requests.
	http1Places = 7
	// MaxFrameBytes bounds the buffer that HTTP/2 keeps for each connection. The server must be given it.
	MaxFrameBytes = 16 << 10
	// ReceiveWindow is the window of a connection, which the server must be given. It lets
	// one stream carry 50 MB/s over a round trip of 80 ms.
	ReceiveWindow = 4<<20 - 1
)

// Costs are about the microseconds that something takes. A call costs as much when it is refused.
const (
	costPerSecond = 1_250_000 // nearly 10,000 small calls
	costBurst     = costPerSecond / 2

	callCost      = 125
	handshakeCost = 1000
	// GuessCost is charged for a wrong token, so that a host can try a hundred a second.
	GuessCost = costPerSecond / 100
	// MessageCost is that of a frame, a read from the socket, or a message of a stream.
	MessageCost = 4
	// recordCost is that of a record of TLS, which may change keys and call for an answer.
	recordCost = 8
	// settingCost is high because a setting may change the window of every stream.
	settingCost = 16
	// So many bytes of a body, or of compressed headers, cost one.
	bodyBytesPerCost, headerBytesPerCost = 128, 8
)

// Protocols are what the door offers in a TLS handshake.
var Protocols = []string{"h2", "http/1.1"}

// A listener hands out connections that share a room.
type listener struct {
	net.Listener
	tls *tls.Config
	room
	// members is apart, since strangers with enough addresses can crowd a room however it is shared.
	members room
	serial  atomic.Uint64
}

// A room is a pool of places and a rate, which hosts share.
type room struct {
	calls *fair.Pool
	wide  *widePlaces
	work  *fair.Rate[string] // by host
}

func newRoom() room {
	return room{fair.NewPool(MaxCalls, MaxCalls), &widePlaces{byPayer: map[string]int{}}, fair.NewRate[string](costPerSecond, costBurst)}
}

// A payer is a host or a member, in its room.
type payer struct {
	name string
	*room
}

// Listen returns a listener for a server of plain HTTP/1.1 and HTTP/2, whose
// ConnContext must call [WithConn] and whose handler must call [Begin]. The door has
// to see the frames, so it speaks TLS itself, unless config is nil.
func Listen(inner net.Listener, config *tls.Config) net.Listener {
	if config != nil {
		config = config.Clone()
		config.NextProtos = Protocols
	}
	return &listener{Listener: inner, tls: config, room: newRoom(), members: newRoom()}
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.newConn(socket), nil
}

type connKey struct{}

// WithConn returns the context for the requests on a connection that [Listen] gave.
func WithConn(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, socket)
}

// Begin notes that a request has reached its handler, which must call end when it
// returns. A request that did not come through a door costs nothing.
func Begin(ctx context.Context) (end func(), err error) {
	c, ok := ctx.Value(connKey{}).(*conn)
	if !ok {
		return func() {}, nil
	}
	if !c.framed.Load() { // HTTP/1.1 has its places already, and no frame that announces a request
		return func() {}, c.spend(ctx, callCost)
	}
	r := c.takeNewest()
	if r == nil { // its stream has ended already
		if r, err = c.newRequest(); err != nil {
			return nil, err
		}
	}
	return r.release, nil
}

// Spend waits until a request's host has paid for more work, such as another
// message of its stream.
func Spend(ctx context.Context, cost int) error {
	c, ok := ctx.Value(connKey{}).(*conn)
	if !ok {
		return nil
	}
	return c.spend(ctx, cost)
}

// Bill has all that a request's connection sends from now on count against a host, or
// against a member.
func Bill(ctx context.Context, name string, member bool) {
	c, ok := ctx.Value(connKey{}).(*conn)
	if !ok {
		return
	}
	to := payer{name, &c.door.room}
	if member {
		to.room = &c.door.members
	}
	if from := c.payer.Swap(&to); *from != to && !c.framed.Load() && c.holdForHTTP1() != nil {
		_ = c.hangUp()
	}
}

// Certificate returns the DER of the certificate whose key a request's client has
// proved that it holds, or nil.
func Certificate(ctx context.Context) []byte {
	if c, ok := ctx.Value(connKey{}).(*conn); ok {
		return c.certificate
	}
	return nil
}

// A request is a place among the [MaxCalls]. Its stream and its handler each hold it.
type request struct {
	place   *fair.Claim
	holders atomic.Int32
}

func (r *request) release() {
	if r.holders.Add(-1) == 0 {
		r.place.Release()
	}
}
