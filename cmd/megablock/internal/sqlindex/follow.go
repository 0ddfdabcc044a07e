package sqlindex

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// aheadHeights bounds the heights that wait for the database, and batchTransactions what one commit gathers of those.
	aheadHeights      = 16
	batchTransactions = 50_000
	retryAfter        = 2 * time.Second
	logEvery          = 10 * time.Second
)

// A Chain gives verified answers. See [client.Client].
type Chain interface {
	Megablocks(ctx context.Context, transactions bool, o client.ReadOptions) iter.Seq2[*client.Megablock, error]
	Schema(ctx context.Context, application string, o client.ReadOptions) (*client.Schema, error)
	Query(ctx context.Context, q client.Query, o client.ReadOptions) (*client.Answer, error)
	Charters() []*genesis.Charter
}

// A fatal error is one that waiting does not mend.
type fatal struct{ error }

// Follow indexes every height after the progress, and outlasts outages of the nodes and of the database.
// It returns nil once the index has the height until, unless that is zero.
func (d *Database) Follow(ctx context.Context, chain Chain, until format.Height, log *slog.Logger) error {
	for {
		err := d.follow(ctx, chain, until, log)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == apiv1.ErrorCode_ERROR_CODE_PRUNED {
			return fmt.Errorf("%w: name an archive with --node, or begin a new index at a later --first-height", err)
		}
		if _, ends := errors.AsType[fatal](err); ends || err == nil || errors.Is(err, errOvertaken) || ctx.Err() != nil {
			return err
		}
		log.Warn("indexing is held up", "error", err)
		if !wait.Sleep(ctx, retryAfter) {
			return context.Cause(ctx)
		}
	}
}

func (d *Database) follow(ctx context.Context, chain Chain, until format.Height, log *slog.Logger) error {
	progress, err := d.Progress(ctx)
	if err != nil || until != 0 && progress.Last >= until {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	ready := make(chan *batch, aheadHeights)
	var unread error // is kept from the group, so that what was read before it is still written
	group.Go(func() error {
		defer close(ready)
		unread = read(ctx, chain, progress.Last+1, until, ready)
		return nil
	})
	group.Go(func() error {
		var logged time.Time
		for b := range ready {
			for len(ready) > 0 && len(b.rows[transactions]) < batchTransactions {
				b.extend(<-ready)
			}
			if err := d.write(ctx, b); err != nil {
				return err
			}
			if time.Since(logged) >= logEvery {
				log.Info("indexed", "height", b.last)
				logged = time.Now()
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return unread
}

func read(ctx context.Context, chain Chain, from, until format.Height, ready chan<- *batch) error {
	book := schemaBook{chain: chain}
	for block, err := range chain.Megablocks(ctx, true, client.ReadOptions{Height: from}) {
		if err != nil {
			return err
		}
		b, err := book.rowsOf(ctx, block)
		if err != nil {
			return err
		}
		select {
		case ready <- b:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if block.Height == until {
			break
		}
	}
	return nil
}

// A schemaBook keeps the schemas that the newest charter names. One that is only a node's word names nothing.
type schemaBook struct {
	chain    Chain
	charters int
	known    map[string]*schema.Schema
}

func (s *schemaBook) rowsOf(ctx context.Context, block *client.Megablock) (*batch, error) {
	if charters := len(s.chain.Charters()); s.known == nil || charters != s.charters {
		s.charters, s.known = charters, map[string]*schema.Schema{}
	}
	var unfetched error
	b, err := rowsOf(block, func(application string) (*schema.Schema, error) {
		if s.known[application] == nil {
			var fetched *client.Schema
			if fetched, unfetched = s.chain.Schema(ctx, application, client.ReadOptions{}); unfetched != nil {
				return nil, unfetched
			}
			s.known[application] = new(schema.Schema)
			if fetched != nil && fetched.Certificate != nil {
				s.known[application] = fetched.Schema
			}
		}
		return s.known[application], nil
	})
	if err != nil && unfetched == nil {
		err = fatal{err}
	}
	return b, err
}
