package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
)

// A call is one attempt at a read.
type call[T any] func(context.Context, *link) (T, error)

// A reply is what came of a call.
type reply[T any] struct {
	endpoint int
	result   T
	err      error
}

// ask makes attempts until a call succeeds, as [Retry] describes.
//
// A refusal that blames the request proves nothing, so it is believed only from more
// than a third of the power, in the same words. That a height is pruned is true of one
// node alone, so no number of nodes can say it for the others.
func ask[T any](ctx context.Context, c *Client, o ReadOptions, do call[T]) (T, error) {
	var (
		result   T
		answered bool
	)
	heard := objections{router: c.router}
	err := gather(ctx, c, o, do, func(r reply[T]) (enough bool) {
		if refusal, ok := errors.AsType[*Error](r.err); ok {
			return heard.add(r.endpoint, refusal)
		}
		result, answered = r.result, true
		return true
	})
	if err == nil && !answered {
		err = heard.verdict()
	}
	return result, err
}

// gather calls endpoints until hear has had enough. It shows hear each endpoint's
// result, or its refusal if that blames the request, and retries all else. Each reply
// that is not enough makes it ask two more endpoints, which uses up no tries.
//
// It also returns nil once nobody is left to ask, if those that it has heard are all
// the endpoints or more than a third of the power.
func gather[T any](ctx context.Context, c *Client, o ReadOptions, do call[T], hear func(reply[T]) (enough bool)) error {
	calls, cancel := context.WithCancel(ctx)
	defer cancel()
	e := c.newErrand(o, time.Now())
	replies := make(chan reply[T])
	send := func(endpoint int) {
		if endpoint != none {
			go deliver(calls, c.links()[endpoint], e.timeout(), do, replies)
		}
	}
	next := time.NewTimer(defaultAfter)
	defer next.Stop()
	attemptAfter := func(pause time.Duration) {
		if pause <= 0 {
			var endpoint int
			endpoint, pause = e.attempt(time.Now())
			send(endpoint)
		}
		next.Reset(pause)
	}
	attemptAfter(0)
	for endpoint := 0; o.everyone && endpoint != none; send(endpoint) {
		endpoint = e.widen(time.Now())
	}
	for {
		select {
		case <-c.life.Done():
			return ErrClosed
		case <-ctx.Done():
			return errors.Join(ended(ctx), e.lastErr)
		case <-next.C:
			attemptAfter(0)
		case r := <-replies:
			if r.err != nil && (ctx.Err() != nil || c.life.Err() != nil) {
				continue
			}
			now := time.Now()
			switch {
			case !e.receive(r.endpoint, r.err, now):
				attemptAfter(e.pause(now))
			case hear(r):
				e.succeed(r.endpoint, r.err == nil, now)
				return nil
			default:
				send(e.widen(now))
				send(e.widen(now))
				attemptAfter(e.patience())
			}
			if over, err := e.over(now); over {
				return err
			}
		}
	}
}

// deliver makes one call, and sends what came of it unless ctx ends first.
func deliver[T any](ctx context.Context, l *link, timeout time.Duration, do call[T], replies chan<- reply[T]) {
	result, err := do.inTurn(ctx, l, timeout)
	select {
	case replies <- reply[T]{l.index, result, callError(err)}:
	case <-ctx.Done():
	}
}

// inTurn makes the call once the endpoint has room for it. The wait and the call have
// the whole timeout each, since the endpoint answers only for the call.
func (do call[T]) inTurn(ctx context.Context, l *link, timeout time.Duration) (result T, _ error) {
	waiting, cancel := context.WithTimeout(ctx, timeout)
	done, err := l.reads.Take(waiting, struct{}{}, maxReads)
	cancel()
	if err != nil {
		return result, ErrQueued
	}
	defer done()
	ctx, cancel = context.WithTimeout(ctx, timeout)
	defer cancel()
	if result, err = do(ctx, l); connect.CodeOf(err) == connect.CodeDeadlineExceeded {
		err = ErrSilent
	}
	return result, err
}

// An errand decides when and where one read is sent. It never reads the clock.
type errand struct {
	*Client
	ReadOptions
	began    time.Time
	tries    int
	silences int      // the calls that ran out of time
	latest   outing   // the latest call
	open     []outing // the calls that await a reply
	refusers []int
	heard    testimony // those that have had their say
	lastErr  error     // never an [*Error] that blames the request, which only ask may confirm
}

type outing struct {
	endpoint int
	sent     time.Time
}

func (c *Client) newErrand(o ReadOptions, now time.Time) *errand {
	o.Route.Retry = o.Route.Retry.or(c.retry)
	c.hedger.begin(reads, now)
	return &errand{Client: c, ReadOptions: o, began: now}
}

// unheard reports whether an endpoint has yet to have its say, and is not being asked.
func (e *errand) unheard(endpoint int) bool {
	return !e.heard.includes(endpoint) && !slices.ContainsFunc(e.open, func(o outing) bool { return o.endpoint == endpoint })
}

func (e *errand) fresh(endpoint int) bool {
	return e.unheard(endpoint) && !slices.Contains(e.refusers, endpoint)
}

// attempt returns the endpoint to call now, or none, and how long to wait before the next.
func (e *errand) attempt(now time.Time) (endpoint int, pause time.Duration) {
	retry := e.Route.Retry
	switch {
	case e.tries >= retry.Tries:
		endpoint = none
	case e.tries == 0:
		endpoint = e.router.first(reads, e.Route.Entry, false, now)
	case len(e.open) == 0 || e.overdue(now):
		other := func(endpoint int) bool { return e.unheard(endpoint) && endpoint != e.latest.endpoint }
		endpoint = e.router.next(reads, now, e.fresh, other, e.unheard)
	case !retry.fixed() && !e.large && e.hedger.allow(reads, late, e.tries, now):
		endpoint = e.router.next(reads, now, e.fresh)
	default:
		endpoint = none
	}
	if endpoint == none {
		return none, retry.rest(now.Sub(e.began))
	}
	e.tries++
	e.start(endpoint, now)
	return endpoint, e.patience()
}

// overdue reports whether the latest call has been open for a whole timeout, as one that waited
// for its turn can be. It may yet succeed, but a node must not hold a read longer by having a queue.
func (e *errand) overdue(now time.Time) bool {
	return !e.large && now.Sub(e.latest.sent) >= e.timeout()
}

// widen returns one more endpoint whose word is wanted, or none.
func (e *errand) widen(now time.Time) int {
	if e.large && len(e.open) > 0 {
		return none
	}
	endpoint := e.router.next(reads, now, e.fresh)
	if endpoint != none {
		e.start(endpoint, now)
	}
	return endpoint
}

func (e *errand) start(endpoint int, now time.Time) {
	e.latest = outing{endpoint, now}
	e.open = append(e.open, e.latest)
	if e.Attempt != nil {
		e.Attempt(endpoint)
	}
}

// patience returns how long the latest call is waited for before the next is made.
func (e *errand) patience() time.Duration {
	if e.Route.Retry.fixed() {
		return e.Route.Retry.After
	}
	m := e.router.view(e.latest.endpoint)
	return readPatience(m.trip(), e.tries)
}

// timeout returns when a call is given up. No fixed time suits a reply of any size,
// so for a large one it doubles each time that it has run out.
func (e *errand) timeout() time.Duration {
	if e.large {
		return doubled(max(e.Route.Retry.timeout(), e.expected), e.silences+1)
	}
	return e.Route.Retry.timeout()
}

// receive ends a call. It reports whether the endpoint has had its say: a result, or a
// refusal that blames the request.
func (e *errand) receive(endpoint int, err error, now time.Time) (said bool) {
	e.open = slices.DeleteFunc(e.open, func(o outing) bool { return o.endpoint == endpoint })
	if err != nil {
		e.lastErr = err
		e.refusers = append(e.refusers, endpoint)
		if e.Setback != nil {
			e.Setback(Setback{Endpoint: endpoint, Err: err})
		}
	}
	switch {
	case culpritOf(err) == theRequest:
		e.lastErr = fmt.Errorf("one node says, and too few confirm: %s", err.Error())
		fallthrough
	case err == nil:
		e.heard.add(e.router, endpoint)
		return true
	case culpritOf(err) == theEndpoint:
		e.router.failed(endpoint, errors.Is(err, ErrUnverifiable), now)
	}
	if errors.Is(err, ErrSilent) {
		e.silences++
	}
	return false
}

// pause returns how long to wait after a failed call.
func (e *errand) pause(now time.Time) time.Duration {
	retry, culprit := e.Route.Retry, culpritOf(e.lastErr)
	pause := retry.timeout()
	switch {
	case culprit == theEndpoint || len(e.open) > 0:
		return 0
	case retry.fixed() && culprit == theData, !retry.fixed() && e.hedger.allow(reads, dropped, e.tries, now):
		pause = min(pause, pauseAfter(e.tries))
	}
	return e.latest.sent.Add(pause).Sub(now)
}

// over reports whether the read ends without having had enough, and with what error.
func (e *errand) over(now time.Time) (bool, error) {
	if errors.Is(e.lastErr, ErrUpgradeNeeded) { // That is proven, so no other endpoint can do better.
		return true, e.lastErr
	}
	if len(e.open) > 0 {
		return false, nil
	}
	exhausted := e.tries >= e.Route.Retry.Tries
	switch {
	case e.heard.unanimous(e.router):
		return true, nil
	case e.heard.convincing(e.router) && (exhausted || len(e.router.reachable(now, e.unheard)) == 0):
		return true, nil
	case exhausted && e.lastErr == nil:
		return true, fmt.Errorf("%w: too few validators can be reached", ErrGaveUp)
	case exhausted:
		return true, fmt.Errorf("%w after %d attempts: %w", ErrGaveUp, e.tries, e.lastErr)
	}
	return false, nil
}

// succeed credits the endpoint whose reply was enough, unless that was a refusal. Only
// now is it known that those asked before it could have done better.
func (e *errand) succeed(endpoint int, answered bool, now time.Time) {
	if !answered {
		return
	}
	for _, refuser := range e.refusers {
		if refuser != endpoint {
			e.router.missed(refuser, reads)
		}
	}
	for _, o := range e.open {
		if m := e.router.view(o.endpoint); now.Sub(o.sent) >= readPatience(m.trip(), 1) {
			e.router.missed(o.endpoint, reads)
		}
	}
	e.router.served(endpoint, reads, now)
}
