package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	maxConnections     = 4096
	maxHostConnections = 1024

	// maxQueueWait is how long a call waits for its turn before it is refused.
	maxQueueWait = time.Second
	// maxSendWait is how long a stream's reader may leave a message untaken.
	maxSendWait = 10 * time.Second
)

// limits bound what clients may use.
type limits struct {
	// pace is in calls a second. Calls beyond it are delayed, which keeps polling
	// from taking the cores that consensus needs.
	pace int
	// calls counts those under way, streams included. Most of them are waiting
	// for a height or a receipt.
	calls   int64
	streams int64 // submit streams
	reads   int64 // of history, each of which uses a core while it lasts
	// queries counts dry runs too, and applies to each application, so that one
	// which hangs holds up no other.
	queries int64
	// megablocks counts those being built or sent, at tens of megabytes each.
	megablocks int64
}

// A connection may use only a part of what the node has, so that one client
// cannot take it all.
var (
	nodeLimits       = limits{pace: 20_000, calls: 8192, streams: 1024, reads: 8, queries: 32, megablocks: 16}
	connectionLimits = limits{pace: 10_000, calls: 1024, streams: 8, reads: 4, queries: 16, megablocks: 4}
)

// quotas enforce the limits of the node, or of one connection.
type quotas struct {
	pace                              *rate.Limiter
	calls, streams, reads, megablocks *semaphore.Weighted
	queries                           []*semaphore.Weighted // by application
}

func newQuotas(l limits, applications int) *quotas {
	q := &quotas{
		pace:       rate.NewLimiter(rate.Limit(l.pace), int(l.calls)),
		calls:      semaphore.NewWeighted(l.calls),
		streams:    semaphore.NewWeighted(l.streams),
		reads:      semaphore.NewWeighted(l.reads),
		megablocks: semaphore.NewWeighted(l.megablocks),
	}
	for range applications {
		q.queries = append(q.queries, semaphore.NewWeighted(l.queries))
	}
	return q
}

func (s *Server) newConnectionQuotas() *quotas {
	return newQuotas(connectionLimits, len(s.genesis.Applications))
}

// A resource picks one semaphore out of quotas.
type resource func(*quotas) *semaphore.Weighted

func calls(q *quotas) *semaphore.Weighted      { return q.calls }
func streams(q *quotas) *semaphore.Weighted    { return q.streams }
func reads(q *quotas) *semaphore.Weighted      { return q.reads }
func megablocks(q *quotas) *semaphore.Weighted { return q.megablocks }

// take claims one of a resource, from the connection's quota and then from the
// node's, waiting its turn for up to patience. A flood therefore queues behind
// itself, and holds few places in the queue that all share.
func (s *Server) take(ctx context.Context, r resource, patience time.Duration) (release func(), err error) {
	own, shared := r(callOf(ctx).quotas), r(s.quotas)
	if !acquire(ctx, own, patience) {
		return nil, errBusyConnection
	}
	if !acquire(ctx, shared, patience) {
		own.Release(1)
		return nil, errBusy
	}
	return func() { shared.Release(1); own.Release(1) }, nil
}

func acquire(ctx context.Context, s *semaphore.Weighted, patience time.Duration) bool {
	if s.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.Acquire(ctx, 1) == nil
}

type (
	connectionKey struct{}
	callKey       struct{}
)

// A call is the HTTP side of an RPC, which Connect hides.
type call struct {
	quotas     *quotas // its connection's
	body       io.Closer
	controller *http.ResponseController
	after      func() // unless nil, runs once the reply is written
}

func callOf(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// send runs a stream's send, and breaks the stream if its reader is too slow.
func (c *call) send(send func() error) error {
	broken := make(chan struct{})
	timer := time.AfterFunc(maxSendWait, func() {
		defer close(broken)
		_ = c.controller.SetWriteDeadline(time.Now()) // fails only if a decorator hides the connection
	})
	err := send()
	if !timer.Stop() {
		<-broken // the controller must not outlive the handler
	}
	return err
}

// A doorman closes the connections that exceed the node's or a host's bound.
type doorman struct {
	mu    sync.Mutex
	total int
	hosts map[string]int
}

func (d *doorman) observe(conn net.Conn, state http.ConnState) {
	if state != http.StateNew && state != http.StateClosed {
		return
	}
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	d.mu.Lock()
	defer d.mu.Unlock()
	if state == http.StateClosed {
		d.total--
		if d.hosts[host]--; d.hosts[host] == 0 {
			delete(d.hosts, host)
		}
		return
	}
	d.total++
	if d.hosts[host]++; d.total > maxConnections || d.hosts[host] > maxHostConnections {
		conn.Close()
	}
}
