package api

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/megablock/internal/api/door"
	"tidewater.example/megablock/internal/base/must"
)

// A starvedWriter is a stream whose reset waits for a core, and not for the socket.
type starvedWriter struct {
	http.ResponseWriter
	wait time.Duration
}

func (w starvedWriter) Write([]byte) (int, error) {
	time.Sleep(farewellWait + w.wait)
	return 0, os.ErrDeadlineExceeded
}

// A listenerOf accepts one socket.
type listenerOf struct {
	net.Listener
	socket net.Conn
}

func (l listenerOf) Accept() (net.Conn, error) { return l.socket, nil }

// kernelSocket returns a connection that has come through a door, whose client has read all or nothing.
func kernelSocket(t *testing.T, full bool) net.Conn {
	ends := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
	t.Cleanup(func() { unix.Close(ends[1]) })
	for full {
		_, err := unix.Write(ends[0], make([]byte, smallWriteBytes))
		full = err == nil
	}
	near := os.NewFile(uintptr(ends[0]), "socket")
	defer near.Close()
	socket := must.Get(door.Listen(listenerOf{socket: must.Get(net.FileConn(near))}, nil).Accept())
	t.Cleanup(func() { socket.Close() })
	return socket
}

// survivesReset reports whether a connection is open after a call on it has taken so long to end.
func survivesReset(t *testing.T, full bool, wait time.Duration) (open bool) {
	synctest.Test(t, func(t *testing.T) {
		c, socket := silentCall(t), kernelSocket(t, full)
		c.connection.socket, c.ResponseWriter = socket, starvedWriter{httptest.NewRecorder(), wait}
		c.cancel(errEvicted)
		_, _ = c.Write([]byte("refusal"))
		time.Sleep(2 * maxClientWait)
		open = socket.SetDeadline(time.Time{}) == nil
	})
	return open
}

func TestAStarvedNodeKeepsTheConnectionOfAClientThatReads(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{2 * resetWait, maxClientWait - resetWait/2} {
		if !survivesReset(t, false, wait) {
			t.Errorf("within %v it has closed a socket on which no write was blocked", wait)
		}
	}
}

func TestAResetWaitsBrieflyForAFullSocketAndNeverForGood(t *testing.T) {
	t.Parallel()
	if survivesReset(t, true, resetWait+resetWait/2) {
		t.Error("a client that reads nothing has kept its connection")
	}
	if survivesReset(t, false, maxClientWait+resetWait/2) {
		t.Error("a reset has outlasted the longest wait")
	}
}
