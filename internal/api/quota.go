package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// Bounds on what clients may hold at once. Each resource has one for the node
// and a smaller one for a connection, so that one client cannot take it all.
const (
	maxConnections     = 4096
	maxHostConnections = 1024

	// Calls, streams included. Most of them are waiting for a height or a receipt.
	maxCalls           = 8192
	maxConnectionCalls = 1024

	maxSubmitStreams           = 1024
	maxConnectionSubmitStreams = 8

	// Reads of history, which use a core while they last.
	maxReads           = 8
	maxConnectionReads = 4

	// Queries and dry runs, counted for each application so that one which hangs
	// holds up no other.
	maxQueries           = 32
	maxConnectionQueries = 16

	// Megablocks being built or sent, each of which may take tens of megabytes.
	maxMegablocks           = 16
	maxConnectionMegablocks = 4

	// maxQueueWait is how long a call waits for its turn before it is refused.
	maxQueueWait = time.Second
	// maxSendWait is how long a stream's reader may leave a message untaken.
	maxSendWait = 10 * time.Second
)

// quotas are the semaphores of the node, or of one connection.
type quotas struct {
	calls, streams, reads, megablocks *semaphore.Weighted
	queries                           []*semaphore.Weighted // by application
}

func newQuotas(applications int, calls, streams, reads, megablocks, queries int64) *quotas {
	q := &quotas{
		calls:      semaphore.NewWeighted(calls),
		streams:    semaphore.NewWeighted(streams),
		reads:      semaphore.NewWeighted(reads),
		megablocks: semaphore.NewWeighted(megablocks),
	}
	for range applications {
		q.queries = append(q.queries, semaphore.NewWeighted(queries))
	}
	return q
}

func (s *Server) newConnectionQuotas() *quotas {
	return newQuotas(len(s.genesis.Applications),
		maxConnectionCalls, maxConnectionSubmitStreams, maxConnectionReads, maxConnectionMegablocks, maxConnectionQueries)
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
