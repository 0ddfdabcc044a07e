package api

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/knownbug"
)

// A starvedWriter is a stream whose reset waits for a core, and not for the socket.
type starvedWriter struct{ http.ResponseWriter }

func (starvedWriter) Write([]byte) (int, error) {
	time.Sleep(farewellWait + 2*resetWait)
	return 0, os.ErrDeadlineExceeded
}

type watchedSocket struct {
	net.Conn
	closed atomic.Bool
}

func (s *watchedSocket) Close() error {
	s.closed.Store(true)
	return s.Conn.Close()
}

func TestAStarvedNodeKeepsTheConnectionOfAClientThatReads(t *testing.T) {
	bug := knownbug.Expect(t, "a node that is starved of CPU can drop a sound connection")
	synctest.Test(t, func(t *testing.T) {
		c := silentCall(t)
		socket := &watchedSocket{Conn: c.connection.socket}
		c.connection.socket, c.ResponseWriter = socket, starvedWriter{httptest.NewRecorder()}
		c.cancel(errEvicted)
		if _, _ = c.Write([]byte("refusal")); socket.closed.Load() {
			bug.Errorf("it has closed a socket on which no write was blocked")
		}
	})
}
