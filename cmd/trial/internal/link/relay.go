package link

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"tidewater.example/megablock/internal/base/wait"
)

const (
	// windowBytes bounds what one direction of a connection has in flight. It
	// is Linux's greatest send buffer, and allows 100 MB/s over 40 ms.
	windowBytes = 4 << 20
	// Reads start small, because most of thousands of connections carry only
	// small messages, and under a cap they stay small so that it is shared fairly.
	minReadBytes = 8 << 10
	maxReadBytes = 256 << 10
	dialTimeout  = 5 * time.Second
)

// A Relay forwards the connections that it accepts to one address.
type Relay struct {
	Listener net.Listener
	Target   string
	Forth    Route // toward the target
	Back     Route
}

// Run relays until ctx ends, and then closes the listener and every connection.
func (r Relay) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var connections sync.WaitGroup
	defer connections.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { _ = r.Listener.Close() })
	for {
		near, err := r.Listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return err
		}
		connections.Go(func() { r.forward(ctx, near) })
	}
}

func (r Relay) forward(ctx context.Context, near net.Conn) {
	defer func() { _ = near.Close() }()
	far, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", r.Target)
	if err != nil {
		return
	}
	// When either direction has delivered its end, the whole connection is over.
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	var pumps sync.WaitGroup
	for _, p := range []*pipe{newPipe(near, far, r.Forth), newPipe(far, near, r.Back)} {
		pumps.Go(func() { p.fill(ctx) })
		pumps.Go(func() {
			p.drain(ctx)
			hangUp()
		})
	}
	<-ctx.Done()
	_, _ = near.Close(), far.Close()
	pumps.Wait()
}

// A chunk is one read on its way. One without data is the end of the stream.
type chunk struct {
	data []byte
	due  time.Time
}

// A pipe is one direction of one connection.
type pipe struct {
	from, to        net.Conn
	route           Route
	filled, drained wait.Bell

	mu     sync.Mutex
	queue  []chunk
	queued int // bytes
}

func newPipe(from, to net.Conn, route Route) *pipe {
	return &pipe{from: from, to: to, route: route, filled: wait.NewBell(), drained: wait.NewBell()}
}

func (p *pipe) fill(ctx context.Context) {
	buffer := make([]byte, minReadBytes)
	for {
		limit := len(buffer)
		if p.route.capped() {
			limit = minReadBytes
		}
		n, _ := p.from.Read(buffer[:limit]) // an error comes again with n == 0
		leaves, arrives := p.route.admit(n, time.Now())
		p.mu.Lock()
		p.queue = append(p.queue, chunk{bytes.Clone(buffer[:n]), arrives})
		p.queued += n
		p.mu.Unlock()
		p.filled.Ring()
		if n == 0 || !sleepUntil(ctx, leaves) {
			return
		}
		for p.full() {
			if !await(ctx, p.drained) {
				return
			}
		}
		if n == len(buffer) && n < maxReadBytes {
			buffer = make([]byte, 2*n)
		}
	}
}

func (p *pipe) full() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.queued >= windowBytes
}

func (p *pipe) drain(ctx context.Context) {
	for {
		for mended := p.route.cut(); mended != nil; mended = p.route.cut() {
			if !await(ctx, mended) {
				return
			}
		}
		ready, next, ended := p.take(time.Now())
		switch {
		case len(ready) > 0:
			p.drained.Ring()
			if _, err := ready.WriteTo(p.to); err != nil {
				return
			}
		case ended, next.IsZero() && !await(ctx, p.filled), !sleepUntil(ctx, next):
			return
		}
	}
}

// take removes the data that is due. It also returns when the next chunk is
// due, if there is one, and whether the end of the stream is.
func (p *pipe) take(now time.Time) (ready net.Buffers, next time.Time, ended bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.queue) > 0 {
		head := p.queue[0]
		if head.due.After(now) {
			return ready, head.due, false
		}
		if len(head.data) == 0 {
			return ready, time.Time{}, true
		}
		ready = append(ready, head.data)
		p.queue[0] = chunk{}
		p.queue, p.queued = p.queue[1:], p.queued-len(head.data)
	}
	return ready, time.Time{}, false
}

func await(ctx context.Context, c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	case <-ctx.Done():
		return false
	}
}

func sleepUntil(ctx context.Context, until time.Time) bool {
	d := time.Until(until)
	return d <= 0 || wait.Sleep(ctx, d)
}
