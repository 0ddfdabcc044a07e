package catchup

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

const (
	// pacedRequests bounds the requests in progress for each peer that is asked, which leaves half of what the mesh allows
	// to those that are urgent. A height takes four, and one for each application. Only pacedPeers count.
	pacedRequests, pacedPeers = mesh.MaxSyncCalls / 2, 8
	pacedBurst                = 1 << 20
	// signatureCost is the bytes that are about as much work as checking a signature.
	signatureCost = 4 << 10
	// Work counts busyCost times on a node that is short of CPU. Its peers bear the same load, and so probably are too.
	busyCost = 8
)

// A pace holds back requests that are not urgent, to a rate in bytes. A reply's size
// is known only afterwards, so it delays the requests that follow. Only true replies
// are charged, or one liar could spend it all. A nil pace lets every request enter,
// and charges nothing.
type pace struct {
	bytes    *rate.Limiter
	busy     func() bool   // may be nil
	requests chan struct{} // a token for each in progress
	charged  atomic.Int64  // when work was last counted, in Unix nanoseconds
}

// fork returns a pace of the same rate with tokens of its own, so that requests which hang hold up no other job.
func (p *pace) fork(peers int) *pace {
	return &pace{bytes: p.bytes, busy: p.busy, requests: make(chan struct{}, pacedRequests*min(peers, pacedPeers))}
}

func newPace(bytesPerSecond int) *pace {
	return (&pace{bytes: rate.NewLimiter(rate.Limit(bytesPerSecond), pacedBurst)}).fork(1)
}

// enter waits until a request may start. The caller must leave when it has ended.
func (p *pace) enter(ctx context.Context) (leave func(), err error) {
	if p == nil {
		return func() {}, nil
	}
	select {
	case p.requests <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	leave = func() { <-p.requests }
	if err := p.await(ctx); err != nil {
		leave()
		return nil, err
	}
	return leave, nil
}

// await waits until the rate has allowed for all work so far, and for one request.
func (p *pace) await(ctx context.Context) error {
	if p != nil {
		wait.Sleep(ctx, p.bytes.ReserveN(time.Now(), requestCost).Delay())
	}
	return ctx.Err()
}

// charge counts work that has been done.
func (p *pace) charge(bytes int) {
	if p != nil && p.busy != nil && p.busy() {
		bytes *= busyCost
	}
	for ; p != nil && bytes > 0; bytes -= pacedBurst {
		p.bytes.ReserveN(time.Now(), min(bytes, pacedBurst))
		p.charged.Store(time.Now().UnixNano())
	}
}
