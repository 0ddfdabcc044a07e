package catchup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history/catchup/pull"
	"tidewater.example/megablock/internal/mesh"
)

const (
	attemptTimeout = pull.AttemptTimeout
	replyTimeout   = pull.ReplyTimeout
	lastChance     = pull.LastChance
	// longReplies bounds the replies of several pages that one peer may be sending. They
	// can be checked only once they are whole, so this bounds what a liar's can hold.
	longReplies = 2
)

// Why a peer did not serve a request.
var (
	errNotYet  = errors.New("the peer does not have it yet")
	errGone    = errors.New("the peers no longer have it")
	errLied    = errors.New("the peer's answer is false")
	errStalled = errors.New("the peer stalled")
	errPassed  = errors.New("some peer no longer has it, and no other has it yet")
)

func lied(text string, args ...any) error {
	return fmt.Errorf("%w: %w", errLied, fmt.Errorf(text, args...))
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (p *peers) noteSupplied(peer mesh.Peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.supplied[peer] = time.Now()
}

// replyContext bounds the wait for one page by [replyTimeout]. For a patient request, or one to some members, that begins anew whenever the peer
// supplies another, since the reply may be queued behind those. Its caller has only so many to make, so the wait ends.
func (p *peers) replyContext(ctx context.Context, peer mesh.Peer, q request) (context.Context, context.CancelFunc) {
	if !q.circle.patient && q.circle.members == nil {
		return context.WithTimeout(ctx, replyTimeout)
	}
	ctx, end := context.WithCancelCause(ctx)
	go func() {
		for left := replyTimeout; left > 0 && wait.Sleep(ctx, left); {
			p.mu.Lock()
			left = replyTimeout - time.Since(p.supplied[peer])
			p.mu.Unlock()
		}
		end(context.DeadlineExceeded)
	}()
	return ctx, func() { end(nil) }
}

// track notes a call until it ends.
func (p *peers) track(peer mesh.Peer) (end func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	sent := time.Now()
	p.open[&sent] = peer
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.open, &sent)
	}
}

// overdue returns the peers that have had a call open for [lastChance].
func (p *peers) overdue() map[mesh.Peer]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	who := map[mesh.Peer]bool{}
	for sent, peer := range p.open {
		if time.Since(*sent) >= lastChance {
			who[peer] = true
		}
	}
	return who
}

// mayBeSending reports whether a call is overdue that may only be queued behind other replies, for one who has waited since then.
func (p *peers) mayBeSending(since time.Time) bool {
	overdue := len(p.overdue()) > 0
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, at := range p.supplied {
		since = latest(since, at)
	}
	return overdue && time.Since(since) < 2*replyTimeout
}

// call fetches one page from one peer.
func (p *peers) call(ctx context.Context, peer mesh.Peer, q request) (page, error) {
	ctx, cancel := p.replyContext(ctx, peer, q)
	defer cancel()
	defer p.track(peer)()
	b, err := p.network.Call(ctx, peer, q.kind.topic(), q.encode())
	if err != nil && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		return page{}, context.DeadlineExceeded
	} else if err != nil {
		return page{}, err
	}
	reply, err := parsePage(b)
	if err != nil {
		return page{}, lied("%w", err)
	}
	p.metrics.fetchedBytes.Add(float64(len(reply.payload)))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.oldest[peer] = reply.oldest
	return reply, [...]error{served: nil, notYet: errNotYet, gone: errGone}[reply.verdict]
}

// pages fetches every page of something from one peer, maxBytes at most. Once ctx has ended it
// asks for no further page, but awaits the present one for as long as calling lasts.
func (p *peers) pages(ctx, calling context.Context, peer mesh.Peer, q request, maxBytes int) (payloads [][]byte, err error) {
	for {
		reply, err := p.call(calling, peer, q)
		if err != nil {
			return nil, err
		}
		if maxBytes -= len(reply.payload); maxBytes < 0 {
			return nil, lied("too many bytes of %s", q.kind)
		}
		payloads = append(payloads, reply.payload)
		if reply.next == 0 {
			return payloads, nil
		} else if len(reply.payload) < pageBytes/2 {
			return nil, lied("a short page of %s that is not the last", q.kind)
		}
		if len(payloads) == 1 {
			done, err := p.long.Take(ctx, peer, longReplies)
			if err != nil {
				return nil, context.Canceled // The caller's deadline is no fault of the peer's.
			}
			defer done()
		}
		if ctx.Err() != nil {
			return nil, context.Canceled
		}
		q.cursor = reply.next
	}
}
