package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
)

// maxHops bounds how many endpoints in a row a read on a fixed timetable tries, without
// waiting, when they lack a height or an application.
const maxHops = 3

// A reply is what came of one attempt at a read.
type reply[T any] struct {
	endpoint int
	result   T
	err      error
}

// ask makes attempts until call succeeds, as [Retry] describes. Several calls may run at
// once. A refusal that blames the request is returned once enough power, or every
// endpoint, or the last try has repeated it.
func ask[T any](ctx context.Context, c *Client, o ReadOptions, call func(context.Context, *link) (T, error)) (T, error) {
	var zero T
	calls, cancel := context.WithCancel(ctx)
	defer cancel()
	e := c.newErrand(o, time.Now())
	replies := make(chan reply[T])
	next := time.NewTimer(0)
	defer next.Stop()
	for {
		select {
		case <-c.life.Done():
			return zero, ErrClosed
		case <-ctx.Done():
			return zero, errors.Join(context.Cause(ctx), e.lastErr)
		case <-next.C:
			endpoint, pause := e.attempt(time.Now())
			next.Reset(pause)
			if endpoint != none {
				go deliver(calls, c.links[endpoint], e.Route.Retry.timeout(), call, replies)
			}
		case r := <-replies:
			if r.err == nil {
				e.succeed(r.endpoint, time.Now())
				return r.result, nil
			}
			if ctx.Err() != nil {
				continue
			}
			pause, err := e.setBack(r.endpoint, r.err, time.Now())
			if err != nil {
				return zero, err
			}
			next.Reset(pause)
		}
	}
}

// deliver makes one call, and sends what came of it unless ctx ends first.
func deliver[T any](ctx context.Context, l *link, timeout time.Duration, call func(context.Context, *link) (T, error), replies chan<- reply[T]) {
	limited, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	result, err := call(limited, l)
	if connect.CodeOf(err) == connect.CodeDeadlineExceeded {
		err = ErrSilent
	}
	select {
	case replies <- reply[T]{l.index, result, callError(err)}:
	case <-ctx.Done():
	}
}

// An errand decides when and where one read is sent. It never reads the clock.
type errand struct {
	*Client
	ReadOptions
	began    time.Time
	tries    int
	hops     int
	latest   outing   // the latest attempt
	open     []outing // the attempts that await a reply
	refusers []int
	accusers testimony
	lastErr  error
}

type outing struct {
	endpoint int
	sent     time.Time
}

func (c *Client) newErrand(o ReadOptions, now time.Time) *errand {
	o.Route.Retry = o.Route.Retry.or(c.retry)
	c.hedger.begin(answering, now)
	return &errand{Client: c, ReadOptions: o, began: now, latest: outing{endpoint: none}}
}

func (e *errand) awaits(endpoint int) bool {
	return slices.ContainsFunc(e.open, func(o outing) bool { return o.endpoint == endpoint })
}

// attempt returns the endpoint to call now, or none, and how long to wait for a reply
// before asking again.
func (e *errand) attempt(now time.Time) (endpoint int, pause time.Duration) {
	retry := e.Route.Retry
	c := choice{duty: answering, route: e.Route, previous: e.latest.endpoint, tries: e.tries}
	c.spent = func(other int) bool {
		return e.awaits(other) || e.accusers.includes(other) || slices.Contains(e.refusers, other)
	}
	switch {
	case len(e.open) == 0:
		endpoint = e.roster.choose(c, now)
	case !retry.fixed() && e.tries < retry.Tries && e.hedger.allow(answering, unheard, e.tries, now):
		endpoint = e.roster.another(c, now)
	default:
		endpoint = none
	}
	if endpoint == none {
		return none, retry.rest(now.Sub(e.began))
	}
	e.tries++
	e.latest = outing{endpoint, now}
	e.open = append(e.open, e.latest)
	e.noteAttempt(endpoint)
	if retry.fixed() {
		return endpoint, retry.After
	}
	return endpoint, readPatience(e.roster.trip(endpoint), e.tries)
}

// setBack handles a failed attempt. It returns how long to wait before the next, or the
// error with which the read ends.
func (e *errand) setBack(endpoint int, err error, now time.Time) (time.Duration, error) {
	retry := e.Route.Retry
	e.open = slices.DeleteFunc(e.open, func(o outing) bool { return o.endpoint == endpoint })
	e.lastErr = err
	if !slices.Contains(e.refusers, endpoint) {
		e.refusers = append(e.refusers, endpoint)
	}
	exhausted := e.tries >= retry.Tries && len(e.open) == 0
	blame := e.noteSetback(e.ReadOptions, endpoint, err, now)
	if blame == blameRequest {
		e.accusers.add(e.roster, endpoint)
		if e.accusers.convincing(e.roster) || e.accusers.unanimous(e.roster) || exhausted {
			return 0, err
		}
	}
	if exhausted {
		return 0, fmt.Errorf("%w after %d attempts: %w", ErrGaveUp, e.tries, err)
	}
	return e.pauseFor(blame, now), nil
}

func (e *errand) pauseFor(b blame, now time.Time) time.Duration {
	retry := e.Route.Retry
	rest := e.latest.sent.Add(retry.timeout()).Sub(now)
	switch {
	case b == blameEndpoint || b == blameRequest || len(e.open) > 0:
		return 0
	case !retry.fixed() && e.hedger.allow(answering, dropped, e.tries, now):
		return e.latest.sent.Add(pauseAfter(e.tries)).Sub(now)
	case retry.fixed() && b == blameData && e.hops+1 < maxHops:
		e.hops++
		return 0
	}
	e.hops = 0
	return rest
}

// succeed credits the endpoint that answered. Only now is it known that those asked
// before it could have done better.
func (e *errand) succeed(endpoint int, now time.Time) {
	for _, refuser := range e.refusers {
		if refuser != endpoint {
			e.roster.missed(refuser, answering)
		}
	}
	for _, o := range e.open {
		if o.endpoint == endpoint {
			break
		}
		e.roster.missed(o.endpoint, answering)
		e.roster.unheard(o.endpoint, o.sent, now)
	}
	e.roster.served(endpoint, answering)
}

func (o ReadOptions) noteAttempt(endpoint int) {
	if o.Attempt != nil {
		o.Attempt(endpoint)
	}
}

func (c *Client) noteSetback(o ReadOptions, endpoint int, err error, now time.Time) blame {
	if o.Setback != nil {
		o.Setback(Setback{Endpoint: endpoint, Err: err})
	}
	blame := blameFor(err)
	if blame == blameEndpoint {
		c.roster.failed(endpoint, errors.Is(err, ErrUnverifiable), now)
	}
	return blame
}
