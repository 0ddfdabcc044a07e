package door

import (
	"bytes"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"tidewater.example/megablock/internal/base/fair"
	"tidewater.example/megablock/internal/base/must"
)

// paidFor returns what a new connection pays while a client acts on it. The door has nothing saved.
func paidFor(t *testing.T, act func(c *conn, far net.Conn)) (paid int) {
	synctest.Test(t, func(*testing.T) {
		l := newDoor()
		l.work.Charge("", costBurst)
		near, far := net.Pipe()
		c := l.newConn(socketFrom{near, 1})
		defer c.Close()
		c.window = 1 << 30 // as if handlers took every body
		began := time.Now()
		act(c, far)
		paid = int(time.Since(began) * costPerSecond / time.Second)
	})
	return paid
}

// sending has a client write some bytes in pieces, and the server read them all.
func sending(wire []byte, pieceBytes int) func(*conn, net.Conn) {
	return func(c *conn, far net.Conn) {
		go func() {
			defer far.Close()
			for piece := range slices.Chunk(wire, pieceBytes) {
				_, _ = far.Write(piece)
			}
		}()
		for buffer := make([]byte, MaxFrameBytes); ; c.takeNewest() {
			if _, err := c.Read(buffer); err != nil {
				return
			}
		}
	}
}

func TestAllThatIsReadIsPaidFor(t *testing.T) {
	const count = 100
	frames := func(kind http2.FrameType, payloadBytes int) func(*conn, net.Conn) {
		wire := bytes.NewBufferString(http2.ClientPreface)
		for i := range uint32(count) {
			_ = http2.NewFramer(wire, nil).WriteRawFrame(kind, http2.FlagHeadersEndHeaders, 2*i+1, make([]byte, payloadBytes))
		}
		return sending(wire.Bytes(), wire.Len())
	}
	calling := func(call func(*conn) error) func(*conn, net.Conn) {
		return func(c *conn, _ net.Conn) {
			for i := 0; i < count && call(c) == nil; i++ {
			}
		}
	}
	for name, test := range map[string]struct {
		act   func(*conn, net.Conn)
		least int
	}{
		"a connection":       {sending(nil, 1), callCost},
		"reads of HTTP/1.1":  {sending([]byte(strings.Repeat("a", count)), 1), count * MessageCost},
		"bytes of HTTP/1.1":  {sending(make([]byte, count*MaxFrameBytes), MaxFrameBytes), count * MaxFrameBytes / bodyBytesPerCost},
		"requests":           {frames(http2.FrameHeaders, 0), count * callCost},
		"bytes of headers":   {frames(http2.FrameHeaders, 4096), count * 4096 / headerBytesPerCost},
		"their continuation": {frames(http2.FrameContinuation, 4096), count * 4096 / headerBytesPerCost},
		"bytes of bodies":    {frames(http2.FrameData, 4096), count * 4096 / bodyBytesPerCost},
		"settings":           {frames(http2.FrameSettings, 60), count * 10 * settingCost},
		"messages": {
			calling(func(c *conn) error { return Spend(WithConn(c.ctx, c), MessageCost) }), count * MessageCost,
		},
		"requests of HTTP/1.1": {
			calling(func(c *conn) error { _, err := Begin(WithConn(c.ctx, c)); return err }), count * callCost,
		},
	} {
		if paid := paidFor(t, test.act); paid < test.least {
			t.Errorf("%s: %d was paid, of %d", name, paid, test.least)
		}
	}
}

// A request has no handler until all of its headers have been read.
func TestTheRestOfARequestsHeadersDoesNotWaitForItsHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		visitFrom(t, newDoor(), 1, func(f *http2.Framer) {
			_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x82}})
			_ = f.WriteContinuation(1, true, []byte{0x84})
		}, nil).wantRead(t, 2)
	})
}

// A client that is taking a long reply must still be heard.
func TestAClientThatReadsALongWriteIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writing := make(chan struct{})
		v := visitFrom(t, newDoor(), 1, func(f *http2.Framer) {
			<-writing
			for f.WritePing(false, [8]byte{}) == nil {
			}
		}, nil)
		synctest.Wait()
		go func() { _ = v.server.WriteData(1, false, make([]byte, 3*writeBytes)) }()
		synctest.Wait()
		close(writing)
		v.wantRead(t, maxUnanswered)
		must.Get(io.CopyN(io.Discard, v.far, writeBytes))
		time.Sleep(time.Minute)
		if v.read.Load() < 2*maxUnanswered {
			t.Errorf("the server has read %d frames", v.read.Load())
		}
	})
}

func TestAConnectionThatIsBilledToAnotherLeavesItsHostsDebtBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newDoor()
		l.work.Charge("192.0.2.1", 3600*costPerSecond)
		ctx, began := WithConn(t.Context(), l.newConn(socketFrom{host: 1})), time.Now()
		Bill(ctx, "a member", true)
		if err := Spend(ctx, callCost); err != nil || time.Since(began) > time.Second {
			t.Errorf("it waited %v, and ended with %v", time.Since(began), err)
		}
	})
}

func TestStrangersOfManyAddressesNeitherCloseNorSlowAMembersConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const strangers, calls = 250, 1000
		l := newDoor()
		member := visitFrom(t, l, 0, requests(calls, false), func(v *visit) {
			must.Get(Begin(v.ctx))
			Bill(v.ctx, "a member", true)
		})
		member.wantRead(t, calls)
		for host := range byte(strangers) {
			visitFrom(t, l, 1+host, requests(MaxCalls/strangers+10, false), func(v *visit) { _, _ = Begin(v.ctx) })
		}
		time.Sleep(time.Minute)
		if member.closed.Load() {
			t.Fatal("strangers have closed it")
		}

		for host := range 1000 {
			l.work.Charge(strconv.Itoa(host), costPerSecond)
		}
		began := time.Now()
		for range calls {
			if err := Spend(member.ctx, callCost); err != nil {
				t.Fatal(err)
			}
		}
		if waited := time.Since(began); waited > time.Second {
			t.Errorf("its calls waited %v for the debts of strangers", waited)
		}
	})
}

func TestAMembersConnectionOfHTTP1LeavesItsPlacesAmongStrangers(t *testing.T) {
	l := newDoor()
	near, far := net.Pipe()
	defer far.Close()
	c := l.newConn(socketFrom{near, 1})
	defer c.Close()
	go func() { _, _ = io.WriteString(far, "GET") }()
	must.Get(c.Read(make([]byte, 3)))
	Bill(WithConn(t.Context(), c), "a member", true)
	if _, err := l.calls.Take(t.Context(), fair.Holder{Host: "a stranger", Connection: 9}, MaxCalls, func() {}); err != nil || c.ctx.Err() != nil {
		t.Errorf("taking every place of strangers: %v, and the member's connection: %v", err, c.ctx.Err())
	}
}
