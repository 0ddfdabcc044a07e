package door

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"

	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/wait"
)

const (
	// maxUnreadBytes bounds what net/http has buffered of a connection's bodies, but for
	// one frame. The rest of the window waits in the kernel, or at the sender.
	maxUnreadBytes = 32 << 10
	// While one write of up to writeBytes lasts, maxUnanswered frames are read. Their answers
	// take less than the 4 KiB that net/http writes at once, so they cannot pile up.
	writeBytes    = 32 << 10
	maxUnanswered = 64
	// aheadBytes lets all the frames of a small call come in one system call.
	aheadBytes = 512
	// initialWindow is a connection's window before any update.
	initialWindow = 1<<16 - 1
)

// A conn is a client's connection as net/http sees it. One goroutine may read while
// another writes.
//
// A wait in Read has no deadline of its own. It ends when the connection is closed,
// which net/http does once it has read no frame for a while.
type conn struct {
	net.Conn          // the socket, or TLS over it
	socket   net.Conn // closing this never waits for the client
	door     *listener
	serial   uint64
	payer    atomic.Pointer[payer] // its host, until [Bill] names another
	ctx      context.Context       // ends when the socket is closed
	cancel   context.CancelFunc

	owed    atomic.Int64           // costs that are too small to be worth paying yet
	framed  atomic.Bool            // the client has sent the whole preface of HTTP/2
	leave   atomic.Pointer[func()] // gives back the places of HTTP/1.1
	wide    atomic.Bool            // see [Widen]
	changed wait.Bell              // Read may be able to go on

	certificate []byte // the client's, if any; set before the first request

	// These belong to Read.
	shaken    bool          // the handshake of TLS is over
	preface   string        // what is yet to come of it; empty once the protocol is known
	ahead     *bufio.Reader // of frames
	header    frameHeader   // of the frame being read
	unread    []byte        // of that header
	left      int           // of that frame's payload
	continued bool          // a block of headers is unfinished

	written frameScanner // belongs to Write

	mu         sync.Mutex
	streams    map[uint32]*request // the open ones; nil once the connection is closed
	newest     uint32              // the stream that has yet to reach its handler, or zero
	window     int                 // what net/http has let the client send, less what it has read
	writing    bool
	unanswered int // frames read during this write
}

func (l *listener) newConn(socket net.Conn) *conn {
	c := &conn{
		Conn: socket, socket: socket, door: l,
		serial:  l.serial.Add(1),
		changed: wait.NewBell(),
		preface: http2.ClientPreface,
		streams: map[uint32]*request{},
		window:  initialWindow,
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.payer.Store(&payer{fair.HostOf(socket.RemoteAddr().String()), &l.room})
	c.owed.Store(callCost)
	if l.tls != nil {
		c.Conn = tls.Server(&meter{Conn: socket, payer: c}, l.tls) // the first read shakes hands
		c.owed.Store(handshakeCost)
	}
	c.ahead = bufio.NewReaderSize(c.Conn, aheadBytes)
	return c
}

// spend pays the connection's costs once they amount to a call's.
func (c *conn) spend(ctx context.Context, cost int) error {
	if c.owed.Add(int64(cost)) < callCost {
		return nil
	}
	p := c.payer.Load()
	return p.work.Take(ctx, p.name, int(c.owed.Swap(0)))
}

func (c *conn) take(places int64) (*fair.Claim, error) {
	p := c.payer.Load()
	return p.calls.Take(c.ctx, fair.Holder{Host: p.name, Connection: c.serial}, places, func() { _ = c.hangUp() })
}

// newRequest takes a place, which has one holder.
func (c *conn) newRequest() (*request, error) {
	place, err := c.take(1)
	if err != nil {
		return nil, err
	}
	r := &request{place: place}
	r.holders.Store(1)
	return r, nil
}

// Read implements [net.Conn].
func (c *conn) Read(b []byte) (int, error) {
	if c.framed.Load() {
		return c.readFrames(b)
	}
	if err := c.spend(c.ctx, MessageCost); err != nil {
		return 0, net.ErrClosed
	}
	if c.preface == "" {
		n, err := c.Conn.Read(b)
		c.owed.Add(int64(n / bodyBytesPerCost))
		return n, err
	}
	if err := c.shakeHands(); err != nil {
		return 0, err
	}
	n, err := c.Conn.Read(b[:min(len(b), len(c.preface))])
	rest, matches := strings.CutPrefix(c.preface, string(b[:n]))
	if !matches {
		rest = ""
	}
	c.preface = rest
	c.framed.Store(matches && rest == "")
	if !matches && c.holdForHTTP1() != nil {
		return 0, net.ErrClosed
	}
	return n, err
}

// shakeHands makes the handshake of TLS, if one is due.
func (c *conn) shakeHands() error {
	secure, ok := c.Conn.(*tls.Conn)
	if !ok || c.shaken {
		return nil
	}
	if err := secure.Handshake(); err != nil {
		return err
	}
	c.shaken = true
	if chain := secure.ConnectionState().PeerCertificates; len(chain) > 0 {
		c.certificate = chain[0].Raw
	}
	return nil
}

// holdForHTTP1 takes places in the payer's name until the connection is closed, and gives
// back those that it had.
func (c *conn) holdForHTTP1() error {
	places, err := c.take(http1Places)
	if err != nil {
		return err
	}
	stop := context.AfterFunc(c.ctx, places.Release)
	leave := func() {
		if stop() {
			places.Release()
		}
	}
	if leaveOld := c.leave.Swap(&leave); leaveOld != nil {
		(*leaveOld)()
	}
	return nil
}

// readFrames never reads past the end of a frame.
func (c *conn) readFrames(b []byte) (int, error) {
	if len(c.unread) == 0 && c.left == 0 {
		if err := c.nextFrame(); err != nil {
			return 0, err
		}
	}
	if len(c.unread) > 0 {
		n := copy(b, c.unread)
		c.unread = c.unread[n:]
		return n, nil
	}
	n, err := c.ahead.Read(b[:min(len(b), c.left)])
	c.left -= n
	return n, err
}

// nextFrame reads a frame's header, and returns when net/http may have that frame.
func (c *conn) nextFrame() error {
	if c.wide.Load() && c.ahead.Size() < wideAheadBytes {
		c.ahead = bufio.NewReaderSize(c.ahead, wideAheadBytes)
	}
	h := &c.header
	if _, err := io.ReadFull(c.ahead, h[:]); err != nil {
		return err
	}
	if c.spend(c.ctx, h.cost()) != nil {
		return net.ErrClosed
	}
	for !c.continued && !c.hasRoom() {
		select {
		case <-c.changed:
		case <-c.ctx.Done():
			return net.ErrClosed
		}
	}
	if h.kind() == http2.FrameHeaders {
		if err := c.open(h.stream()); err != nil {
			return err
		}
	}
	c.noteRead(h)
	c.unread = h[:]
	c.left = h.length()
	c.continued = h.continued()
	return nil
}

// hasRoom reports whether net/http has digested what it has read. Requests reach their
// handlers one at a time, which is how [Begin] knows whose place to hold.
func (c *conn) hasRoom() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newest == 0 && c.window >= ReceiveWindow-c.mostUnread() && c.unanswered < maxUnanswered
}

// open gives a stream a place, unless it has one and these headers are its trailers.
func (c *conn) open(stream uint32) error {
	c.mu.Lock()
	_, isOpen := c.streams[stream]
	c.mu.Unlock()
	if isOpen {
		return nil
	}
	r, err := c.newRequest()
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.streams == nil {
		r.release()
		return net.ErrClosed
	}
	c.streams[stream] = r
	c.newest = stream
	return nil
}

// takeNewest returns the request that has yet to reach its handler, with one more holder, or nil.
func (c *conn) takeNewest() *request {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.streams[c.newest]
	if r != nil {
		r.holders.Add(1)
		c.newest = 0
		c.changed.Ring()
	}
	return r
}

// endStream needs c.mu.
func (c *conn) endStream(stream uint32) {
	if r := c.streams[stream]; r != nil {
		delete(c.streams, stream)
		r.release()
	}
	if c.newest == stream {
		c.newest = 0 // net/http has refused it by itself
	}
}

func (c *conn) noteRead(h *frameHeader) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writing {
		c.unanswered++
	}
	if h.kind() == http2.FrameData {
		c.window -= h.length()
	}
	if h.kind() == http2.FrameRSTStream {
		c.endStream(h.stream())
	}
}

// Write implements [net.Conn].
func (c *conn) Write(b []byte) (written int, err error) {
	if !c.framed.Load() {
		return c.Conn.Write(b)
	}
	for written < len(b) && err == nil {
		c.mu.Lock()
		c.writing = true
		c.mu.Unlock()
		var n int
		n, err = c.Conn.Write(b[written:min(written+writeBytes, len(b))])
		c.noteWritten(b[written : written+n])
		written += n
	}
	return written, err
}

func (c *conn) noteWritten(b []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writing = false
	c.unanswered = 0
	for f := range c.written.frames(b) {
		switch {
		case f.endsStream():
			c.endStream(f.stream())
		case f.kind() == http2.FrameWindowUpdate && f.stream() == 0:
			c.window += f.increment()
		}
	}
	c.changed.Ring()
}

// CloseWrite lets HTTP/1.1 finish a refusal while the client is still sending.
func (c *conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// hangUp fails every read and write, after which net/http closes the connection.
func (c *conn) hangUp() error {
	c.cancel()
	return c.socket.Close()
}

// Close implements [net.Conn]. It never waits for the client, as closing TLS in good order would.
func (c *conn) Close() error {
	err := c.hangUp()
	c.mu.Lock()
	defer c.mu.Unlock()
	for stream := range c.streams {
		c.endStream(stream)
	}
	c.streams = nil
	return err
}
