package api

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"tidewater.example/megablock/internal/base/fair"
)

// There are two kinds of bound. What a client can hold for as long as it likes
// is in [pools], which take it back when others need it. What the node itself
// soon finishes with is in [quotas], at which calls wait their turn.

const (
	maxConnectionCalls = 1024
	maxSubmitStreams   = 1024
	maxUnreadBytes     = 256 << 20

	// maxQueueWait is how long a call waits for its turn before it is refused.
	maxQueueWait = time.Second
	// maxPacing is how many calls may have been promised a turn by one limiter. The
	// others queue for that. It is a few milliseconds' worth, more than a timer's grain.
	maxPacing = 128
)

// pools bound the calls under way, each kind apart, and the bytes that they hold.
type pools struct {
	// Each call has a place in one of these.
	submissions, receiptWaits       *fair.Pool // Submit, before and after admission
	submitStreams, megablockStreams *fair.Pool
	reads                           *fair.Pool // the web page's too
	probes                          *fair.Pool // of health
	refusals                        *fair.Pool // being told to calls that got no other place

	// These count encoded bytes. With its copies and its decoded form, a message
	// takes about four times as many.
	requestBytes *fair.Pool // from before a request is read until its call ends
	batchBytes   *fair.Pool // of submit streams, from before a message is read until it is in the inbox
	unreadBytes  *fair.Pool // of replies that are growing, or that the client has yet to take
}

func newPools() pools {
	shared := func(capacity int64) *fair.Pool { return fair.NewPool(capacity, capacity) }
	return pools{
		submissions:      shared(2048),
		receiptWaits:     shared(8192),
		submitStreams:    fair.NewPool(maxSubmitStreams, 8),
		megablockStreams: fair.NewPool(512, 16),
		reads:            shared(4096),
		probes:           shared(256),
		refusals:         shared(2048),
		requestBytes:     shared(64 << 20),
		batchBytes:       shared(128 << 20),
		unreadBytes:      shared(maxUnreadBytes),
	}
}

// limits bound the work that clients may ask for.
type limits struct {
	// pace is in calls a second. Calls beyond it, and beyond a burst, are delayed,
	// which keeps polling from taking the cores that consensus needs.
	pace, burst int
	reads       int64 // of history, each of which uses a core while it lasts
	// queries counts dry runs too, and applies to each application, so that one
	// which hangs holds up no other.
	queries int64
	// megablocks counts those being built and encoded, at tens of megabytes each.
	megablocks int64
}

// A host has the node's limits. It may use everything, but however many connections
// it opens, it has few places in the queues that all share.
var (
	nodeLimits       = limits{pace: 20_000, burst: 8192, reads: 8, queries: 32, megablocks: 8}
	connectionLimits = limits{pace: 10_000, burst: maxConnectionCalls, reads: 4, queries: 16, megablocks: 4}
)

// quotas enforce the limits of the node, of a host or of a connection.
type quotas struct {
	above             *quotas // a connection's host's, or a host's node's
	pace              *rate.Limiter
	pacing            *semaphore.Weighted
	reads, megablocks *semaphore.Weighted
	queries           []*semaphore.Weighted // by application
}

func newQuotas(l limits, applications int) *quotas {
	q := &quotas{
		pace:       rate.NewLimiter(rate.Limit(l.pace), l.burst),
		pacing:     semaphore.NewWeighted(maxPacing),
		reads:      semaphore.NewWeighted(l.reads),
		megablocks: semaphore.NewWeighted(l.megablocks),
	}
	for range applications {
		q.queries = append(q.queries, semaphore.NewWeighted(l.queries))
	}
	return q
}

// below returns quotas whose users count against q as well.
func (q *quotas) below(l limits) *quotas {
	own := newQuotas(l, len(q.queries))
	own.above = q
	return own
}

// keepPace delays a call until its connection, its host and the node allow another.
//
// A limiter cannot take back a turn that it has promised, so calls that are abandoned
// would push everyone's turns ever further off. Therefore a call waits in a queue,
// which it may leave, and is promised a turn only when that is near.
func (q *quotas) keepPace(ctx context.Context) error {
	for ; q != nil; q = q.above {
		if q.pacing.Acquire(ctx, 1) != nil {
			return errBusy
		}
		time.Sleep(q.pace.Reserve().Delay())
		q.pacing.Release(1)
	}
	return nil
}

// A resource picks one semaphore out of quotas.
type resource func(*quotas) *semaphore.Weighted

func reads(q *quotas) *semaphore.Weighted      { return q.reads }
func megablocks(q *quotas) *semaphore.Weighted { return q.megablocks }

// take claims one of a resource, from the connection's quota, the host's and the
// node's, waiting its turn at each for up to patience. A flood therefore queues
// behind itself.
func (s *Server) take(ctx context.Context, r resource, patience time.Duration) (release func(), err error) {
	own := callOf(ctx).connection.quotas
	releaseBelow := func(end *quotas) {
		for q := own; q != end; q = q.above {
			r(q).Release(1)
		}
	}
	for q := own; q != nil; q = q.above {
		if !acquire(ctx, r(q), patience) {
			releaseBelow(q)
			return nil, errBusy
		}
	}
	return func() { releaseBelow(nil) }, nil
}

func acquire(ctx context.Context, s *semaphore.Weighted, patience time.Duration) bool {
	if s.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.Acquire(ctx, 1) == nil
}
