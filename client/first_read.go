package client

import (
	"context"
	"errors"
)

// orient comes before a read. One node can show a new client any past height as the newest, and hide that the validators have changed.
// So the first read of the newest state syncs. One of a given height only looks for links, since it needs no chain that goes on.
func (c *Client) orient(ctx context.Context, o ReadOptions) error {
	done := func() bool {
		return len(c.links()) == 1 || c.oriented.Load() || o.Height != 0 && c.linksSought.Load()
	}
	return c.unlessDone(ctx, done, func() error {
		own := ReadOptions{Route: Route{Retry: o.Route.Retry}}
		if o.Height == 0 {
			return c.sync(ctx, own)
		}
		c.seekLinks(ctx, own)
		c.linksSought.Store(ctx.Err() == nil)
		return nil
	})
}

// seekLinks asks over a third of the power for the newest charter, or those who answer within 3 seconds.
func (c *Client) seekLinks(ctx context.Context, o ReadOptions) {
	ctx, cancel := context.WithTimeout(ctx, max(o.Route.Retry.or(c.retry).timeout(), defaultAfter))
	defer cancel()
	_, _ = vouch(ctx, c, o, none, func(ctx context.Context, l *link) (*Terms, error) {
		for {
			reply, err := c.getLinks(ctx, l, 0)
			if err != nil {
				return nil, err
			}
			terms, err := c.newReading(o).terms(reply)
			if len(reply.GetLinks()) == 0 || len(reply.GetCertificate()) > 0 && !errors.Is(err, errLinkMissing) {
				return terms, nil // A node that is behind has still shown its links.
			}
		}
	}, func(*Terms) bool { return true })
}

// unlessDone has one caller do some work for all who need it at once.
func (c *Client) unlessDone(ctx context.Context, done func() bool, work func() error) error {
	if done() {
		return nil
	}
	select {
	case c.syncing <- struct{}{}:
		defer func() { <-c.syncing }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if done() {
		return nil
	}
	return work()
}
