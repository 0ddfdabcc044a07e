package client

import (
	"context"
	"errors"
	"time"

	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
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
		c.SeekLinks(ctx, own)
		if err := c.checkRivals(ctx); err != nil {
			return err
		}
		c.linksSought.Store(ctx.Err() == nil)
		return nil
	})
}

// SeekLinks asks over a third of the power for the newest charter. It asks nobody twice and blames nobody, and takes at most
// one try's time, or half of what the read has. Unlike [Client.Terms] it needs no chain that goes on, and proves nothing complete.
func (c *Client) SeekLinks(ctx context.Context, o ReadOptions) {
	c.learning.Store(true)
	patience := max(o.Route.Retry.or(c.retry).timeout(), defaultAfter)
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var backing, heard testimony
	_ = consult(ctx, c, ReadOptions{Route: Route{Retry: o.Route.Retry}}, usualPatience, func(ctx context.Context, l *link) (shown bool, _ error) {
		for {
			newest := c.verifier.book.Newest()
			reply, err := c.getLinks(ctx, l, 0)
			if err != nil && c.verifier.book.Newest() != newest {
				// Its links may have displaced a fork's. Only its certificate shows that they are in force.
				if _, err = c.newReading(o).terms(reply); err == nil {
					return true, nil
				}
				continue
			}
			if err != nil { // A node that is not current refuses once it has shown all its links.
				return hasCode(callError(err), apiv1.ErrorCode_ERROR_CODE_CATCHING_UP), nil
			}
			_, err = c.newReading(o).terms(reply)
			if len(reply.GetLinks()) == 0 || len(reply.GetCertificate()) > 0 && !errors.Is(err, errLinkMissing) {
				return true, nil
			}
		}
	}, func(r reply[bool]) persistence {
		if heard.add(c.router, r.endpoint); r.result {
			backing.add(c.router, r.endpoint)
		}
		return c.hearingOf(&backing, &heard).persistence()
	})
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
		return ended(ctx)
	}
	if done() {
		return nil
	}
	return work()
}
