package harness

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"
)

// SlowRelay forwards connections to an address, and holds every byte back for a while in each
// direction. It does not slow the opening of a connection, as a real link would.
func SlowRelay(t *testing.T, address string, delay time.Duration) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Check(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	t.Cleanup(func() { cancel(); listener.Close(); tasks.Wait() })
	forward := func(from, to net.Conn) {
		type chunk struct {
			due   time.Time
			bytes []byte
		}
		queue := make(chan chunk, 1<<14)
		tasks.Go(func() {
			defer close(queue)
			defer context.AfterFunc(ctx, func() { from.Close() })()
			for buffer := make([]byte, 32<<10); ; {
				size, err := from.Read(buffer)
				queue <- chunk{time.Now().Add(delay), append([]byte(nil), buffer[:size]...)}
				if err != nil {
					return
				}
			}
		})
		tasks.Go(func() {
			defer to.Close()
			for c := range queue {
				time.Sleep(time.Until(c.due))
				_, _ = to.Write(c.bytes)
			}
		})
	}
	tasks.Go(func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", address)
			if err != nil {
				near.Close()
				continue
			}
			forward(near, far)
			forward(far, near)
		}
	})
	return listener.Addr().String()
}
