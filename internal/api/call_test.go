package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/fair"
)

// A deafWriter is a stream of HTTP/2 whose client reads nothing from the socket.
// Its writes outlast their deadline, because the reset queues behind them.
type deafWriter struct {
	http.ResponseWriter
	socket net.Conn
}

func (w deafWriter) Write(b []byte) (int, error)       { return w.socket.Write(b) }
func (w deafWriter) SetReadDeadline(t time.Time) error { return w.socket.SetReadDeadline(t) }

// silentCall returns a call whose client neither sends nor reads.
func silentCall(t *testing.T) *call {
	socket, far := net.Pipe()
	t.Cleanup(func() { far.Close() })
	s := &Server{pools: newPools()}
	ctx := context.WithValue(t.Context(), connectionKey{}, &connection{socket: socket, holder: fair.Holder{Connection: 1}})
	r := httptest.NewRequest(http.MethodPost, "/", io.NopCloser(socket))
	return s.newCall(ctx, deafWriter{httptest.NewRecorder(), socket}, r, terms{maxBytes: 100})
}

func TestNoWaitForAClientIsEndless(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := silentCall(t).readRequest(); !errors.Is(err, errSlowSender) {
			t.Errorf("a request that never comes: %v", err)
		}
		if _, err := silentCall(t).Write([]byte("reply")); err == nil {
			t.Error("a reply that is never read was written")
		}

		stream := silentCall(t)
		stream.request.Body = io.NopCloser(io.MultiReader(strings.NewReader("\x00\x00\x00\x00\x01"), stream.request.Body))
		context.AfterFunc(stream.ctx, stream.connection.close)
		if err := stream.readBatch(); err == nil || !errors.Is(context.Cause(stream.ctx), errSlowSender) {
			t.Errorf("a batch that is begun and never comes: %v", err)
		}

		evicted := silentCall(t)
		start := time.Now()
		evicted.cancel(errEvicted)
		if _, err := evicted.Write([]byte("refusal")); err == nil || time.Since(start) > farewellWait+resetWait {
			t.Errorf("an evicted call stayed for %v, and ended with %v", time.Since(start), err)
		}
	})
}

// A socketFrom is a connection of which only the address matters.
type socketFrom struct {
	net.Conn
	address string
}

func (s *socketFrom) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(s.address))
}

func TestAHostQueuesBehindItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{connections: connectionTable{node: newQuotas(nodeLimits), open: map[net.Conn]*connection{}, hosts: map[string]*host{}}}
		read := func(address string) error {
			c := &call{quotas: s.connections.add(&socketFrom{address: address}).quotas}
			release, err := s.take(context.WithValue(t.Context(), callKey{}, c), reads, maxQueueWait)
			if err != nil {
				return err
			}
			defer release()
			time.Sleep(maxQueueWait / 4)
			return nil
		}
		// Each comes from an address of its own, all within one IPv6 network.
		flooder := netip.MustParseAddr("2001:db8::1")
		for range 1000 {
			flooder = flooder.Next()
			address := netip.AddrPortFrom(flooder, 1).String()
			go func() { _ = read(address) }()
		}
		synctest.Wait()
		time.Sleep(time.Millisecond)
		start := time.Now()
		if err := read("192.0.2.1:1"); err != nil || time.Since(start) > maxQueueWait*3/4 {
			t.Errorf("another host's read took %v, and ended with %v", time.Since(start), err)
		}
		time.Sleep(3 * maxQueueWait) // lets the flood end
	})
}
