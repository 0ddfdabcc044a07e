package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater.example/megablock/format"
)

// An Agreement is how many stand behind what has no proof.
type Agreement int

// The agreements, from the weakest.
const (
	// OfEndpoints is all that answered, where the endpoints hold too little power to be sure of more.
	OfEndpoints Agreement = iota
	// OfAThird is over a third of the power, and so at least one honest validator.
	OfAThird
)

var errDiffer = fmt.Errorf("%w: the answers differ", ErrGaveUp)

// agree asks endpoints until over a third of the power gives answers of one gist, and returns those. If the endpoints hold so little
// that a faulty third could prevent that, it settles for those that answer within 3 seconds of the first, unless they differ.
func agree[T any, G comparable](ctx context.Context, c *Client, o ReadOptions, do call[T], gistOf func(T) G) ([]T, Agreement, error) {
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var gist G
	owed, heard, answers := c.isOwedAThird(), map[G]*testimony{}, map[G][]T{}
	err := gather(asking, c, o, do, func(r reply[T]) bool {
		if r.err != nil {
			return false
		}
		if len(heard) == 0 && !owed {
			time.AfterFunc(defaultAfter, giveUp)
		}
		if gist = gistOf(r.result); heard[gist] == nil {
			heard[gist] = new(testimony)
		}
		heard[gist].add(c.router, r.endpoint)
		answers[gist] = append(answers[gist], r.result)
		return heard[gist].convincing(c.router)
	})
	switch {
	case len(heard) > 0 && heard[gist].convincing(c.router):
		return answers[gist], OfAThird, nil
	case len(heard) == 1 && !owed && ctx.Err() == nil:
		return answers[gist], OfEndpoints, nil
	case len(heard) > 1 && ctx.Err() == nil:
		err = errDiffer
	}
	return nil, 0, fmt.Errorf("too few validators give the same answer: %w", cmp.Or(err, ErrGaveUp))
}

// vouch asks further endpoints until those whose results back a source's, or none's, hold over a third of the power. It settles for less
// once it has heard all that it can reach, since some may have pruned what only an archive keeps. Without [Client.isOwedAThird] it waits 3 seconds.
func vouch[T any](ctx context.Context, c *Client, o ReadOptions, source int, do call[T], backs func(T) bool) (_ Agreement, err error) {
	var heard, backing testimony
	if source != none {
		heard.add(c.router, source)
		backing.add(c.router, source)
	}
	asking, owed := ctx, c.isOwedAThird()
	if !owed {
		var cancel context.CancelFunc
		asking, cancel = context.WithTimeout(ctx, defaultAfter)
		defer cancel()
	}
	mayEnd := func() bool { return !owed || heard.convincing(c.router) }
	enough := func() bool {
		unheard := func(endpoint int) bool { return !heard.includes(endpoint) }
		return backing.convincing(c.router) || mayEnd() && len(c.router.reachable(time.Now(), unheard)) == 0
	}
	if !enough() {
		err = gather(asking, c, ReadOptions{Route: Route{Retry: o.Route.Retry}}, func(ctx context.Context, l *link) (result T, _ error) {
			if l.index == source {
				return result, nil
			}
			return do(ctx, l)
		}, func(r reply[T]) bool {
			if heard.add(c.router, r.endpoint); r.endpoint != source && r.err == nil && backs(r.result) {
				backing.add(c.router, r.endpoint)
			}
			return enough()
		})
	}
	switch {
	case backing.convincing(c.router):
		return OfAThird, nil
	case mayEnd() && ctx.Err() == nil:
		return OfEndpoints, nil
	}
	return 0, fmt.Errorf("too few validators confirm the answer: %w", cmp.Or(err, ErrGaveUp))
}

// isOwedAThird reports whether over a third of the power is sure to answer, since less than a third is faulty.
func (c *Client) isOwedAThird() bool {
	var all testimony
	for endpoint := range c.links() {
		all.add(c.router, endpoint)
	}
	return all.power > c.router.total()*2/3
}

// agreeOnAccount is [agree] for what the nodes say of an account, and returns the newest of the answers. Honest nodes
// differ on a busy account if they answer at different heights, so it then asks again from the highest.
func agreeOnAccount[G comparable](ctx context.Context, c *Client, subject format.Subject, o ReadOptions, gistOf func(rowAnswer) G) (rowAnswer, Agreement, error) {
	o.Height = 0
	for tries := 1; ; tries++ {
		floor := c.Height()
		answers, agreement, err := agree(ctx, c, o, c.askRow(subject, o), gistOf)
		if err == nil {
			return slices.MaxFunc(answers, func(a, b rowAnswer) int { return cmp.Compare(a.height, b.height) }), agreement, nil
		}
		if !errors.Is(err, errDiffer) || c.Height() == floor || tries >= o.Route.Retry.or(c.retry).Tries {
			return rowAnswer{}, 0, err
		}
	}
}
