package protocol

import (
	"context"
	"net"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"
)

// maxDirect bounds a client's direct connections. Further calls at one time go by gRPC, so none waits for another.
const maxDirect = 8

// A directPool is the direct connections to one run of an application. It lasts as long as the gRPC connection
// beside it, whose pings find out if the process has stalled.
type directPool struct {
	socket  string
	alive   context.Context
	refused atomic.Bool // as when a proxy stands before the application
	idle    chan pooledConn
	unused  atomic.Int32 // how many more may be dialled
}

type pooledConn struct {
	*directConn
	forget func() bool // what would close it with the pool
}

type watchedConn interface {
	WaitForStateChange(ctx context.Context, from connectivity.State) bool
}

func newDirectPool(socket string, beside watchedConn) *directPool {
	alive, end := context.WithCancel(context.Background())
	go func() {
		// gRPC lets calls through before it reports that it is ready, and reports a failed dial until then.
		beside.WaitForStateChange(alive, connectivity.TransientFailure)
		beside.WaitForStateChange(alive, connectivity.Connecting)
		beside.WaitForStateChange(alive, connectivity.Ready)
		end()
	}()
	p := &directPool{socket: socket, alive: alive, idle: make(chan pooledConn, maxDirect)}
	p.unused.Store(maxDirect)
	return p
}

func (p *directPool) ended() bool { return p == nil || p.alive.Err() != nil }

// take returns a connection for [directPool.call], or false if there is none to be had at once.
func (p *directPool) take(ctx context.Context) (pooledConn, bool) {
	if p.ended() || ctx.Err() != nil {
		return pooledConn{}, false
	}
	select {
	case conn := <-p.idle:
		return conn, true
	default:
		return p.dial(ctx)
	}
}

func (p *directPool) dial(ctx context.Context) (conn pooledConn, ok bool) {
	if left := p.unused.Load(); p.refused.Load() || left == 0 || !p.unused.CompareAndSwap(left, left-1) {
		return conn, false
	}
	socket, err := new(net.Dialer).DialContext(ctx, "unix", p.socket)
	if err != nil {
		p.unused.Add(1)
		return conn, false
	}
	hangUp := func() { socket.Close() }
	conn = pooledConn{newDirectConn(socket.(*net.UnixConn)), context.AfterFunc(p.alive, hangUp)}
	inTime := context.AfterFunc(ctx, hangUp)
	if ok = conn.greet(); !inTime() {
		ok = false
	} else if !ok {
		p.refused.Store(true)
	}
	if !ok {
		p.drop(conn)
	}
	return conn, ok
}

func (p *directPool) drop(conn pooledConn) {
	conn.forget()
	conn.Close()
	p.unused.Add(1)
}

// call is like [Client.invoke], and gives the connection back.
func (p *directPool) call(ctx context.Context, conn pooledConn, method byte, request, response any, maxBytes int) error {
	inTime := context.AfterFunc(ctx, func() { conn.Close() })
	code, reply, err := conn.exchange(method, request, maxBytes)
	if inTime() && err == nil {
		p.idle <- conn
	} else {
		p.drop(conn)
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return status.FromContextError(ctx.Err()).Err()
	case err != nil:
		return err
	case codes.Code(code) != codes.OK:
		return status.Error(codes.Code(code), string(reply))
	}
	return undecodable(unmarshal(reply, response))
}

func (c *directConn) exchange(method byte, request any, maxBytes int) (code byte, reply []byte, err error) {
	message, err := marshal(request)
	if err != nil {
		return 0, nil, err
	}
	if len(message) > MaxMessageBytes {
		return 0, nil, tooLarge(int64(len(message)), MaxMessageBytes)
	}
	if err := c.send(method, message); err != nil {
		return 0, nil, err
	}
	return c.receive(func(code byte) int {
		if codes.Code(code) != codes.OK {
			return maxHeaderBytes
		}
		return maxBytes
	})
}
