package client

// What an application computes has no proof, and changes from height to height. So over a third of the power must say the same of one height.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/format"
)

// A hearsay is one node's answer without proof.
type hearsay[T any] struct {
	answer T
	gist
}

// A gist is what others must say too.
type gist struct {
	height format.Height
	digest format.Hash
}

// concur returns an answer on which there is an [Agreement]. The first answer sets the height at which others are asked.
// If they cannot read that, as a busy ABCI application and a dry run cannot, it asks all at once for their newest, until enough stand at one height.
func concur[T any](ctx context.Context, c *Client, o ReadOptions, read func(ReadOptions) call[hearsay[T]]) (T, Agreement, error) {
	for tries := 1; ; tries++ {
		p := poll[T]{ReadOptions: o, client: c, router: c.router, owed: c.isOwedAThird(), refusals: objections{router: c.router}, sides: map[gist]*side[T]{}}
		p.everyone = tries > 1
		if ahead := lead(tries, c.interval()); ahead > 0 {
			p.MinHeight = max(o.MinHeight, c.Height()+ahead)
		}
		agreed, agreement, err := p.run(ctx, c, read)
		if !errors.Is(err, errDiffer) || tries >= o.Route.Retry.or(c.retry).Tries {
			return agreed, agreement, err
		}
	}
}

// longestLead is more than a client's news of the newest height can be old.
const longestLead = 2 * time.Second

// lead returns how many heights ahead a poll asks. Nodes at different distances always show different heights, unless each waits for the same.
func lead(tries int, interval time.Duration) format.Height {
	if tries <= 2 {
		return 0
	}
	return format.Height(max(min(doubled(4*slack, tries-2), longestLead)/interval, 1))
}

// A poll asks each endpoint at most once.
type poll[T any] struct {
	ReadOptions
	client   *Client
	router   *router
	owed     bool // see [Client.isOwedAThird]
	heard    testimony
	refusals objections
	sides    map[gist]*side[T]
}

// A side is the endpoints that have said the same.
type side[T any] struct {
	testimony
	answer T
}

func (p *poll[T]) run(ctx context.Context, c *Client, read func(ReadOptions) call[hearsay[T]]) (nothing T, _ Agreement, _ error) {
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var first atomic.Uint64 // the height of the first answer
	err := gather(asking, c, p.ReadOptions, func(ctx context.Context, l *link) (hearsay[T], error) {
		o := p.ReadOptions
		if o.Height == 0 && !o.everyone {
			o.Height = format.Height(first.Load())
		}
		return read(o)(ctx, l)
	}, func(r reply[hearsay[T]]) bool {
		if r.err == nil && first.CompareAndSwap(0, uint64(r.result.height)) && !p.owed {
			time.AfterFunc(defaultAfter, giveUp)
		}
		return p.hear(r, time.Now())
	})
	if ctx.Err() != nil && err != nil || errors.Is(err, ErrClosed) {
		return nothing, 0, err
	}
	return p.verdict(err)
}

// hear records a reply, and reports whether the poll is over.
func (p *poll[T]) hear(r reply[hearsay[T]], now time.Time) bool {
	p.heard.add(p.router, r.endpoint)
	if refusal, ok := errors.AsType[*Error](r.err); ok {
		if p.refusals.add(r.endpoint, refusal) {
			clear(p.sides)
			return true
		}
	} else {
		s := cmp.Or(p.sides[r.result.gist], &side[T]{answer: r.result.answer})
		p.sides[r.result.gist] = s
		if s.add(p.router, r.endpoint); s.convincing(p.router) {
			return true
		}
	}
	switch {
	case len(p.sides) == 0:
		return false
	case p.owed: // The rest may be faulty, and never answer.
		return p.Height == 0 && hearing{total: p.router.total()}.isSureOfAThird(p.heard.power)
	}
	return len(p.router.reachable(now, func(endpoint int) bool { return !p.heard.includes(endpoint) })) == 0
}

// verdict says what has come of a poll that ended with an error, or nil.
func (p *poll[T]) verdict(err error) (nothing T, _ Agreement, _ error) {
	var last *side[T]
	for _, last = range p.sides {
		if last.convincing(p.router) {
			return last.answer, OfAThird, nil
		}
	}
	unopposed := len(p.sides) == 1 && len(p.refusals.others) == 0
	switch pruned := p.refusals.pruned; {
	case last == nil && err == nil:
		return nothing, 0, p.refusals.verdict()
	case last == nil:
		return nothing, 0, err
	case unopposed && (pruned == nil || p.Height != 0) && p.client.hearingOf(&last.testimony, &p.heard).basis() != unconfirmed:
		return last.answer, OfEndpoints, nil
	case unopposed && pruned != nil && p.Height != 0:
		return nothing, 0, fmt.Errorf("too few validators keep the height to confirm the answer, so ask only a node that you trust: %w", pruned)
	case unopposed && pruned == nil && err != nil:
		return nothing, 0, fmt.Errorf("too few validators confirm the answer: %w", err)
	}
	return nothing, 0, fmt.Errorf("too few validators give the same answer: %w", errDiffer)
}
