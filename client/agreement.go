package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"tidewater.example/megablock/format"
)

// An Agreement is how many stand behind what has no proof.
type Agreement int

// The agreements, from the weakest.
const (
	// OfEndpoints is the word of endpoints that the client's user has named: of all that answered, where they hold too little
	// power to be sure of more, or of an archive, for heights that the validators have pruned. Anything less is an error.
	OfEndpoints Agreement = iota
	// OfAThird is over a third of the power, and so at least one honest validator.
	OfAThird
)

var errDiffer = fmt.Errorf("%w: the answers differ", ErrGaveUp)

// consult is [gather] for as long as hear says that it is worth asking. It returns nil if its patience ends that.
func consult[T any](ctx context.Context, c *Client, o ReadOptions, patience func() time.Duration, do call[T], hear func(reply[T]) persistence) error {
	asking, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var impatience *time.Timer
	err := gather(asking, c, o, do, func(r reply[T]) bool {
		next := hear(r)
		if next == askBriefly && impatience == nil {
			impatience = time.AfterFunc(patience(), giveUp)
		}
		return next == askNoMore
	})
	if impatience != nil && !impatience.Stop() && ctx.Err() == nil {
		return nil
	}
	return err
}

func usualPatience() time.Duration { return defaultAfter }

// agree asks endpoints until those whose answers have one gist can be believed, and returns those.
func agree[T any, G comparable](ctx context.Context, c *Client, o ReadOptions, do call[T], gistOf func(T) G) ([]T, basis, error) {
	var (
		gist    G
		heard   testimony
		last    hearing
		refused error
	)
	barred := objections{router: c.router}
	sides, answers := map[G]*testimony{}, map[G][]T{}
	err := consult(ctx, c, o, usualPatience, do, func(r reply[T]) persistence {
		if refusal, ok := errors.AsType[*Error](r.err); ok {
			if IsOutOfScope(refusal) && barred.add(r.endpoint, refusal) {
				refused = refusal
				return askNoMore
			}
			return askOn
		}
		gist = gistOf(r.result)
		sides[gist], answers[gist] = cmp.Or(sides[gist], new(testimony)), append(answers[gist], r.result)
		sides[gist].add(c.router, r.endpoint)
		heard.add(c.router, r.endpoint)
		last = c.hearingOf(sides[gist], &heard)
		last.opposed = len(sides) > 1
		return last.persistence()
	})
	switch b := last.basis(); {
	case refused != nil:
		return nil, 0, refused
	case b == overAThird, b != unconfirmed && ctx.Err() == nil:
		return answers[gist], b, nil
	case len(sides) > 1 && ctx.Err() == nil:
		err = errDiffer
	}
	return nil, 0, fmt.Errorf("too few validators give the same answer: %w", cmp.Or(err, ErrGaveUp))
}

// A depth is the first height from which on an endpoint says that it has shown all of a history.
type depth struct {
	endpoint int
	since    format.Height
}

type depths []depth

// bottomless is the depth of an endpoint that vouches for no height.
const bottomless = format.Height(math.MaxUint64)

// hearingFrom weighs the claim that all of a history has been shown from some height on.
func (c *Client) hearingFrom(ds depths, height format.Height) hearing {
	var backing, heard testimony
	for _, d := range ds {
		if heard.add(c.router, d.endpoint); d.since <= height {
			backing.add(c.router, d.endpoint)
		}
	}
	return c.hearingOf(&backing, &heard)
}

// confirmedSince returns the first height from which on that claim has at least some basis, or zero.
func (c *Client) confirmedSince(ds depths, least basis) format.Height {
	heights := make([]format.Height, len(ds))
	for i, d := range ds {
		heights[i] = d.since
	}
	slices.Sort(heights)
	first := sort.Search(len(heights), func(i int) bool { return c.hearingFrom(ds, heights[i]).basis() >= least })
	if first == len(heights) || heights[first] == bottomless {
		return 0
	}
	return heights[first]
}

// agreeOnAccount is [agree] for what the nodes say of an account, and returns the newest of the answers. Honest nodes
// differ on a busy account if they answer at different heights, so it then asks again from the highest.
func agreeOnAccount[G comparable](ctx context.Context, c *Client, subject format.Subject, o ReadOptions, gistOf func(rowAnswer) G) (rowAnswer, basis, error) {
	o.Height = 0
	for tries := 1; ; tries++ {
		floor := c.Height()
		answers, ground, err := agree(ctx, c, o, c.askRow(subject, o), gistOf)
		if err == nil {
			return slices.MaxFunc(answers, func(a, b rowAnswer) int { return cmp.Compare(a.height, b.height) }), ground, nil
		}
		if !errors.Is(err, errDiffer) || c.Height() == floor || tries >= o.Route.Retry.or(c.retry).Tries {
			return rowAnswer{}, 0, err
		}
	}
}
