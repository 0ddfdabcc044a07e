package door

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"pgregory.net/rapid"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

type socketFrom struct {
	net.Conn
	host byte
}

func (s socketFrom) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, s.host}), 1))
}

// A visit is a connection whose server reads every frame that the door lets it.
type visit struct {
	ctx    context.Context // of its requests
	server *http2.Framer
	far    net.Conn
	read   atomic.Int64 // frames
	closed atomic.Bool
}

func newDoor() *listener { return Listen(nil, nil).(*listener) }

// visitFrom has a client send frames. The server calls handle, unless it is nil, for each request.
func visitFrom(t *testing.T, l *listener, host byte, send func(*http2.Framer), handle func(*visit)) *visit {
	near, far := net.Pipe()
	c := l.newConn(socketFrom{near, host})
	context.AfterFunc(t.Context(), func() { c.Close() })
	v := &visit{ctx: WithConn(t.Context(), c), server: http2.NewFramer(c, c), far: far}
	go func() {
		_, _ = io.WriteString(far, http2.ClientPreface)
		send(http2.NewFramer(far, nil))
	}()
	go func() {
		defer v.closed.Store(true)
		defer c.Close()
		must.Get(io.ReadFull(c, make([]byte, len(http2.ClientPreface))))
		go func() { _, _ = io.ReadFull(far, make([]byte, 13)) }()
		_ = v.server.WriteWindowUpdate(0, ReceiveWindow-initialWindow)
		for frame, err := v.server.ReadFrame(); err == nil; frame, err = v.server.ReadFrame() {
			v.read.Add(1)
			if frame.Header().Type == http2.FrameHeaders && handle != nil {
				handle(v)
			}
		}
	}()
	return v
}

func requests(count uint32, reset bool) func(*http2.Framer) {
	return func(f *http2.Framer) {
		for i := range count {
			_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: []byte{0x82}, EndHeaders: true})
			if reset {
				_ = f.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
			}
		}
	}
}

func (v *visit) wantRead(t *testing.T, frames int64) {
	t.Helper()
	time.Sleep(time.Minute)
	if got := v.read.Load(); got != frames {
		t.Fatalf("the server has read %d frames, want %d", got, frames)
	}
}

func TestARequestIsNotReadUntilTheLastHasItsHandlerOrHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := visitFrom(t, newDoor(), 1, requests(100, false), nil)
		v.wantRead(t, 1)
		must.Get(Begin(v.ctx))
		v.wantRead(t, 2)
		go func() { _, _ = io.Copy(io.Discard, v.far) }()
		_ = v.server.WriteRSTStream(3, http2.ErrCodeProtocol)
		v.wantRead(t, 3)
	})
}

// A request lives on in its handler when its stream is reset, and in its stream when its
// handler has returned and the client does not read.
func TestARequestCountsUntilBothItsHandlerAndItsStreamHaveEnded(t *testing.T) {
	for name, reset := range map[string]bool{"handlers are left": true, "streams are left": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var begun atomic.Int64
				v := visitFrom(t, newDoor(), 1, requests(2*MaxCalls, reset), func(v *visit) {
					begun.Add(1)
					if end := must.Get(Begin(v.ctx)); !reset {
						end()
					}
				})
				time.Sleep(time.Minute)
				if begun.Load() != MaxCalls || !v.closed.Load() {
					t.Errorf("%d requests were read, and the connection is closed: %t", begun.Load(), v.closed.Load())
				}
			})
		})
	}
}

func TestEndedRequestsLeaveTheirPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := visitFrom(t, newDoor(), 1, requests(2*MaxCalls, true), func(v *visit) { must.Get(Begin(v.ctx))() })
		v.wantRead(t, 4*MaxCalls)
	})
}

func TestTheHostWithTheMostRequestsGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, handle := newDoor(), func(v *visit) { must.Get(Begin(v.ctx))() }
		hoarder := visitFrom(t, l, 1, requests(MaxCalls, false), handle)
		hoarder.wantRead(t, MaxCalls)
		visitFrom(t, l, 2, requests(10, false), handle).wantRead(t, 10)
		if !hoarder.closed.Load() {
			t.Error("the hoarder has kept its connection")
		}
	})
}

func TestBodiesAreReadNoFasterThanTheirHandlersReadThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameBytes = 16 << 10
		v := visitFrom(t, newDoor(), 1, func(f *http2.Framer) {
			for range ReceiveWindow / frameBytes {
				_ = f.WriteData(1, false, make([]byte, frameBytes))
			}
		}, nil)
		v.wantRead(t, maxUnreadBytes/frameBytes+1)
		go func() { _, _ = io.Copy(io.Discard, v.far) }()
		_ = v.server.WriteWindowUpdate(1, frameBytes) // a stream's own window frees nothing
		_ = v.server.WriteWindowUpdate(0, frameBytes)
		v.wantRead(t, maxUnreadBytes/frameBytes+2)
	})
}

func TestAClientThatDoesNotReadIsNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stuck := make(chan struct{})
		v := visitFrom(t, newDoor(), 1, func(f *http2.Framer) {
			<-stuck
			for f.WritePing(false, [8]byte{}) == nil {
			}
		}, nil)
		synctest.Wait()
		go func() { _ = v.server.WritePing(true, [8]byte{}) }()
		synctest.Wait()
		close(stuck)
		v.wantRead(t, maxUnanswered)
	})
}

func TestHostsShareTheWorkOfReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, handle := newDoor(), func(v *visit) { must.Get(Begin(v.ctx))() }
		var flood []*visit
		for range 100 {
			flood = append(flood, visitFrom(t, l, 1, requests(1000, true), handle))
		}
		time.Sleep(time.Second)
		other := visitFrom(t, l, 2, requests(100, true), handle)
		time.Sleep(40 * time.Millisecond)
		var calls int64
		for _, v := range flood {
			calls += v.read.Load() / 2
		}
		if calls > 2*costPerSecond/callCost || other.read.Load() != 200 {
			t.Errorf("the flood made %d calls in a second, and another host %d of 100 in 40 ms", calls, other.read.Load()/2)
		}
	})
}

// A call that is given up while it waits must not use up the turn of another.
func TestAbandonedCallsDelayNobody(t *testing.T) {
	slowtest.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		l := newDoor()
		from := func(host byte) context.Context { return WithConn(t.Context(), l.newConn(socketFrom{host: host})) }
		var flood sync.WaitGroup
		for host := range byte(8) {
			connection := from(host)
			flood.Go(func() {
				for range 400 {
					for range 100 {
						ctx, abandon := context.WithCancel(connection)
						flood.Go(func() { _ = Spend(ctx, callCost) })
						time.AfterFunc(10*time.Millisecond, abandon)
					}
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
		time.Sleep(3 * time.Second)
		start := time.Now()
		if err := Spend(from(8), callCost); err != nil || time.Since(start) > time.Second {
			t.Errorf("another host's call waited %v, and ended with %v", time.Since(start), err)
		}
		flood.Wait()
	})
}

func TestTheScannerFindsFramesInAnyPieces(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			wire      bytes.Buffer
			want, got []int
			scanner   frameScanner
		)
		framer := http2.NewFramer(&wire, nil)
		for _, size := range rapid.SliceOf(rapid.IntRange(0, 30)).Draw(t, "sizes") {
			_ = framer.WriteData(1, false, make([]byte, size))
			_ = framer.WriteWindowUpdate(0, uint32(size<<20+1))
			want = append(want, size, size<<20+1)
		}
		for piece := range slices.Chunk(wire.Bytes(), rapid.IntRange(1, 50).Draw(t, "piece")) {
			for f := range scanner.frames(piece) {
				if f.kind() == http2.FrameData {
					got = append(got, f.length())
				} else {
					got = append(got, f.increment())
				}
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

// If each protocol had a bound of its own, floods of the two would add up.
func TestConnectionsOfHTTP1ShareThePlacesOfRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newDoor()
		hoarder := visitFrom(t, l, 1, requests(MaxCalls, false), func(v *visit) { must.Get(Begin(v.ctx))() })
		hoarder.wantRead(t, MaxCalls)
		near, far := net.Pipe()
		c := l.newConn(socketFrom{near, 2})
		defer c.Close()
		go func() { _, _ = io.WriteString(far, "GET /") }()
		must.Get(c.Read(make([]byte, 100)))
		synctest.Wait()
		if !hoarder.closed.Load() {
			t.Error("unfinished headers are read, though every place is taken")
		}
	})
}

// A record can carry one byte of a frame, or none: a change of keys costs more than a ping.
func TestRecordsOfTLSArePaidFor(t *testing.T) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	synctest.Test(t, func(t *testing.T) {
		l := Listen(nil, &tls.Config{Certificates: donor.TLS.Certificates}).(*listener)
		l.work.Charge("", costBurst)
		near, far := net.Pipe()
		c := l.newConn(socketFrom{near, 1})
		c.window = ReceiveWindow
		defer c.Close()
		go func() { _, _ = io.Copy(io.Discard, c) }()

		var wire bytes.Buffer
		wire.WriteString(http2.ClientPreface)
		_ = http2.NewFramer(&wire, nil).WriteData(1, false, make([]byte, 16<<10))
		client, began := tls.Client(far, &tls.Config{InsecureSkipVerify: true}), time.Now()
		for piece := range slices.Chunk(wire.Bytes(), 1) {
			must.Get(client.Write(piece))
		}
		if paid := int(time.Since(began).Seconds() * costPerSecond); paid < wire.Len()*MessageCost {
			t.Errorf("%d records cost %d", wire.Len(), paid)
		}
	})
}

// Clients behind one address share its turn, and net/http refuses such a frame unread.
func TestNineBytesCannotStallTheirHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newDoor()
		near, far := net.Pipe()
		c := l.newConn(socketFrom{near, 1})
		defer c.Close()
		go func() { _, _ = io.Copy(io.Discard, c) }()
		must.Get(io.WriteString(far, http2.ClientPreface+"\xff\xff\xff\x04\x00\x00\x00\x00\x00"))
		synctest.Wait()
		began := time.Now()
		if err := Spend(WithConn(t.Context(), l.newConn(socketFrom{host: 1})), callCost); err != nil || time.Since(began) > time.Second/10 {
			t.Errorf("a call from the same host waited %v, and ended with %v", time.Since(began), err)
		}
	})
}

// Each connection comes from a host of its own, so no share but the whole rate holds them back.
func TestHandshakesArePaidForBeforeTheyAreMade(t *testing.T) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	synctest.Test(t, func(t *testing.T) {
		const handshakes, perSecond = 25, 1250
		l := Listen(nil, &tls.Config{Certificates: donor.TLS.Certificates}).(*listener)
		l.work.Charge("", costBurst)
		began := time.Now()
		for host := range byte(handshakes) {
			near, far := net.Pipe()
			c := l.newConn(socketFrom{near, host})
			go func() { _, _ = io.Copy(io.Discard, c) }()
			if err := tls.Client(far, &tls.Config{InsecureSkipVerify: true}).HandshakeContext(t.Context()); err != nil {
				t.Error(err)
			}
			_, _ = far.Close(), c.Close()
		}
		if took := time.Since(began); took < handshakes*time.Second/perSecond {
			t.Errorf("%d handshakes took %v", handshakes, took)
		}
	})
}
