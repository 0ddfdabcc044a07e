package api

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/fair"
)

// Behind the door there are three kinds of bound. What a client can hold for as long
// as it likes is in [pools], which take it back when others need it. What the node
// itself soon finishes with is in [quotas], at which calls wait their turn. The
// processor time of those turns comes out of a budget: see [Server.work].

const (
	maxConnectionCalls = 1024
	maxUnreadBytes     = 256 << 20

	// maxQueueWait is how long a call waits for its turn before it is refused.
	maxQueueWait = time.Second
)

// pools bound the calls under way, each kind apart, and the bytes that they hold.
type pools struct {
	// Each call has a place in one of these.
	submissions, receiptWaits       *fair.Pool // Submit, before and after admission
	submitStreams, megablockStreams *fair.Pool
	watchStreams                    *fair.Pool // each with up to 400 KB of accounts
	reads                           *fair.Pool // the web page's too
	probes                          *fair.Pool // of health

	// These count encoded bytes. With its copies and its decoded form, a message
	// takes about four times as many.
	requestBytes *fair.Pool // from before a request is read until its call ends, or its watch begins
	batchBytes   *fair.Pool // of submit streams, from before a message is read until it is in the inbox
	inboxBytes   *fair.Pool // of those, until they are answered
	refusalBytes *fair.Pool // of their refusals, until those are sent
	unreadBytes  *fair.Pool // of replies that are growing, or that the client has yet to take
}

func newPools() pools {
	shared := func(capacity int64) *fair.Pool { return fair.NewPool(capacity, capacity) }
	return pools{
		submissions:      shared(2048),
		receiptWaits:     shared(8192),
		submitStreams:    fair.NewPool(1024, 8),
		megablockStreams: fair.NewPool(512, 16),
		watchStreams:     fair.NewPool(1024, 128),
		reads:            shared(4096),
		probes:           shared(256),
		requestBytes:     shared(64 << 20),
		batchBytes:       shared(128 << 20),
		inboxBytes:       shared(256 << 20),
		refusalBytes:     shared(64 << 20),
		unreadBytes:      shared(maxUnreadBytes),
	}
}

// limits bound the work that clients may ask for.
type limits struct {
	reads int64 // of history, each of which uses a core while it lasts
	// recalls are the reads that a submission needs, which no other read may hold up.
	recalls int64
	// These apply to each application, so that one which hangs holds up no other. They
	// are small because each may bring a reply of 4 MiB, from every application at once.
	queries, dryRuns int64
	// megablocks counts those being built and encoded, at tens of megabytes each.
	megablocks int64
	// largeMegablocks counts those of them that have come to [largeMegablockBytes].
	largeMegablocks int64
}

// A host has the node's limits. It may use everything, but however many connections
// it opens, it has few places in the queues that all share.
var (
	nodeLimits       = limits{reads: 8, recalls: 8, queries: 8, dryRuns: 8, megablocks: 8, largeMegablocks: 2}
	connectionLimits = limits{reads: 4, recalls: 4, queries: 4, dryRuns: 4, megablocks: 4, largeMegablocks: 1}
)

// quotas enforce the limits of the node, of a host or of a connection.
type quotas struct {
	above                      *quotas // a connection's host's, or a host's node's
	reads, recalls, megablocks *semaphore.Weighted
	largeMegablocks            *semaphore.Weighted
	queries, dryRuns           byApplication
}

// byApplication has a semaphore for each application, which it makes at the first use.
type byApplication struct {
	limit int64
	made  [format.MaxApps]atomic.Pointer[semaphore.Weighted]
}

func (b *byApplication) of(part format.Part) *semaphore.Weighted {
	if b.made[part].Load() == nil {
		b.made[part].CompareAndSwap(nil, semaphore.NewWeighted(b.limit))
	}
	return b.made[part].Load()
}

func newQuotas(l limits) *quotas {
	return &quotas{
		reads:           semaphore.NewWeighted(l.reads),
		recalls:         semaphore.NewWeighted(l.recalls),
		megablocks:      semaphore.NewWeighted(l.megablocks),
		largeMegablocks: semaphore.NewWeighted(l.largeMegablocks),
		queries:         byApplication{limit: l.queries},
		dryRuns:         byApplication{limit: l.dryRuns},
	}
}

// below returns quotas whose users count against q as well.
func (q *quotas) below(l limits) *quotas {
	own := newQuotas(l)
	own.above = q
	return own
}

// A resource picks one semaphore out of quotas.
type resource func(*quotas) *semaphore.Weighted

func reads(q *quotas) *semaphore.Weighted           { return q.reads }
func recalls(q *quotas) *semaphore.Weighted         { return q.recalls }
func megablocks(q *quotas) *semaphore.Weighted      { return q.megablocks }
func largeMegablocks(q *quotas) *semaphore.Weighted { return q.largeMegablocks }

// take claims one of a resource, from the connection's quota, the host's and the
// node's, waiting its turn at each for up to patience. A flood therefore queues
// behind itself.
func (s *Server) take(ctx context.Context, r resource, patience time.Duration) (release func(), err error) {
	return callOf(ctx).quotas.take(ctx, r, nil, patience)
}

// take claims one of a resource from q, and from those above it that are below end.
func (q *quotas) take(ctx context.Context, r resource, end *quotas, patience time.Duration) (release func(), err error) {
	releaseBelow := func(end *quotas) {
		for level := q; level != end; level = level.above {
			r(level).Release(1)
		}
	}
	for level := q; level != end; level = level.above {
		if !acquire(ctx, r(level), patience) {
			releaseBelow(level)
			return nil, errBusy
		}
	}
	return func() { releaseBelow(end) }, nil
}

func acquire(ctx context.Context, s *semaphore.Weighted, patience time.Duration) bool {
	if s.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.Acquire(ctx, 1) == nil
}
