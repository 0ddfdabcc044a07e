package apitest

import (
	"io"
	"math"
	"net"
	"sync"
	"testing"

	"golang.org/x/net/http2"
)

// OverflowWindows serves HTTP/2 until the test ends. It answers each request with one
// frame, which raises the window of its stream beyond what the protocol allows.
func OverflowWindows(t testing.TB, listener net.Listener) {
	var tasks sync.WaitGroup
	t.Cleanup(func() { listener.Close(); tasks.Wait() })
	tasks.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			defer conn.Close() //nolint:gocritic // all stay open until the listener is closed
			tasks.Go(func() { overflowWindows(conn) })
		}
	})
}

func overflowWindows(conn net.Conn) {
	defer conn.Close()
	framer := http2.NewFramer(conn, conn)
	if _, err := io.ReadFull(conn, make([]byte, len(http2.ClientPreface))); err != nil || framer.WriteSettings() != nil {
		return
	}
	for {
		frame, err := framer.ReadFrame()
		if _, isRequest := frame.(*http2.HeadersFrame); isRequest {
			err = framer.WriteWindowUpdate(frame.Header().StreamID, math.MaxInt32)
		}
		if err != nil {
			return
		}
	}
}
