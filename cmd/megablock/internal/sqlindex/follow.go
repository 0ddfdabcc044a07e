package sqlindex

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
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
	Watch(ctx context.Context, accounts []format.Address, from format.Height, o client.ReadOptions) iter.Seq2[*client.Activity, error]
	Roots(ctx context.Context, o client.ReadOptions) (*client.Certificate, error)
	TimeOf(ctx context.Context, r *client.Receipt, o client.ReadOptions) (time.Time, error)
	Terms(ctx context.Context, o client.ReadOptions) (*client.Terms, error)
	Schema(ctx context.Context, application string, o client.ReadOptions) (*client.Schema, error)
	Query(ctx context.Context, q client.Query, o client.ReadOptions) (*client.Answer, error)
	History(ctx context.Context, q client.HistoryQuery, o client.ReadOptions) (*client.HistoryPage, error)
	Charters() []*genesis.Charter
}

// A fatal error is one that waiting does not mend.
type fatal struct{ error }

func (f fatal) Unwrap() error { return f.error }

// errVoid means that the index has a height which the chain has replaced.
var errVoid = errors.New("the network has voided heights that the index holds, or its tables have been changed: build a new index in another database")

// refusalOf returns the refusal in an error, or a zero one.
func refusalOf(err error) client.Error {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return *refusal
	}
	return client.Error{}
}

// An indexer is one call of [Database.Follow].
type indexer struct {
	*Database
	chain   Chain
	schemas *schemaBook
	until   format.Height
	log     *slog.Logger
	// patience is the time that a write has. No fixed one suits a megablock of any size, so it doubles each time that it runs out.
	patience time.Duration
	// sent is the highest height that it may have committed. One that seems to have failed can still do so.
	sent format.Height
}

// Follow indexes every height after the progress, and outlasts outages of the nodes and of the database.
// It returns nil once the index has the height until, unless that is zero.
func (d *Database) Follow(ctx context.Context, chain Chain, until format.Height, log *slog.Logger) error {
	x := indexer{Database: d, chain: chain, schemas: newSchemaBook(chain, log), until: until, log: log, patience: databasePatience}
	for {
		err := x.follow(ctx)
		if refusal := refusalOf(err); refusal.Code == apiv1.ErrorCode_ERROR_CODE_PRUNED && refusal.Unheard == 0 {
			return fmt.Errorf("%w: name an archive with --node, or begin a new index at a later --first-height", err)
		}
		if _, ends := errors.AsType[fatal](err); ends || err == nil || ctx.Err() != nil || client.IsOutOfScope(err) {
			return err
		}
		log.Warn("indexing is held up", "error", err)
		if !wait.Sleep(ctx, retryAfter) {
			return context.Cause(ctx)
		}
	}
}

func (x *indexer) follow(ctx context.Context) error {
	progress, err := x.Progress(ctx)
	if err == nil && x.isOld.Load() {
		err = x.migrate(ctx)
	}
	if err != nil {
		return err
	}
	var below *client.Certificate
	if last := min(progress.Last, cmp.Or(x.until, progress.Last)); last >= progress.First {
		if below, err = x.confirm(ctx, x.chain, last); err != nil {
			return err
		}
	}
	if x.until != 0 && progress.Last >= x.until {
		return nil
	}
	accounts, err := x.Accounts(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	ready := make(chan *batch, aheadHeights)
	var unread error // is kept from the group, so that what was read before it is still written
	group.Go(func() error {
		defer close(ready)
		if accounts != nil {
			unread = x.watch(ctx, &trail{first: progress.First, below: below, noted: time.Now()}, accounts, ready)
		} else {
			unread = x.read(ctx, progress.Last+1, below, ready)
		}
		return nil
	})
	group.Go(func() error {
		var logged time.Time
		for b := range ready {
			for len(ready) > 0 && len(b.rows[transactions]) < batchTransactions {
				b.extend(<-ready)
			}
			if err := x.commit(ctx, b); err != nil {
				return err
			}
			if time.Since(logged) >= logEvery {
				x.log.Info("indexed", "height", b.last)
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

// commit writes a batch, and tells another indexer from a database that has lost commits, as in a failover.
func (x *indexer) commit(ctx context.Context, b *batch) error {
	writing, cancel := context.WithTimeout(ctx, x.patience)
	defer cancel()
	err := x.write(writing, b)
	if writing.Err() != nil {
		x.patience *= 2
	} else if err == nil {
		x.patience = databasePatience
	}
	if !errors.Is(err, errOvertaken) {
		x.sent = max(x.sent, b.last)
		return err
	}
	progress, err := x.Progress(ctx)
	if err != nil {
		return err
	} else if x.sent == 0 && progress.Last >= b.first { // The last commit of an earlier run may have been under way.
		x.sent = progress.Last
	} else if progress.Last > max(x.sent, b.first-1) {
		return fatal{errOvertaken}
	}
	return fmt.Errorf("the database has come back with height %d, and not %d", progress.Last, b.first-1)
}

// confirm returns the certificate of the index's last row at or below a height. It fails if the chain has another megablock there.
func (d *Database) confirm(ctx context.Context, chain Chain, height format.Height) (*client.Certificate, error) {
	var (
		root string
		at   time.Time
	)
	reading, cancel := context.WithTimeout(ctx, databasePatience)
	defer cancel()
	// Only an index of accounts leaves out heights, and never its last.
	const query = `SELECT m.height, m.root, m.time FROM megablocks m, progress p
		WHERE m.height = (SELECT max(height) FROM megablocks WHERE height <= $1) AND (m.height = $1 OR p.layout = $2 AND $1 < p.height)`
	err := d.db.QueryRowContext(reading, query, int64(height), layoutOfAccounts).Scan(&height, &root, timeScanner{&at})
	if err != nil && !errors.Is(err, sql.ErrNoRows) {
		return nil, err
	}
	return stillHas(ctx, chain, height, root, at.UnixMilli())
}

// stillHas returns the certificate of a height, and fails unless it has that root and time.
func stillHas(ctx context.Context, chain Chain, height format.Height, root string, milliseconds int64) (*client.Certificate, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c, err := chain.Roots(ctx, client.ReadOptions{Height: height, Setback: func(s client.Setback) {
		if errors.Is(s.Err, client.ErrReplaced) { // The client would wait for a node with the void height.
			cancel(client.ErrReplaced)
		}
	}})
	if errors.Is(context.Cause(ctx), client.ErrReplaced) || err == nil && (c.Manifest.Root.String() != root || c.Manifest.Time != milliseconds) {
		err = fatal{fmt.Errorf("the index's height %d is not the chain's: %w", height, errVoid)}
	}
	return c, err
}

// read makes the rows of each height from one on, given the certificate below that if the index has its height.
func (x *indexer) read(ctx context.Context, from format.Height, below *client.Certificate, ready chan<- *batch) error {
	for block, err := range x.chain.Megablocks(ctx, true, client.ReadOptions{Height: from}) {
		if err != nil {
			return err
		}
		// A manifest has the time of the header below it, which a height that replaces a void one cannot share.
		if below != nil && block.Certificate.Manifest.Time != below.HeaderTime {
			return fatal{fmt.Errorf("height %d does not follow the index's last: %w", block.Height, errVoid)}
		}
		below = block.Certificate
		b, err := x.schemas.rowsOf(ctx, block)
		if err != nil {
			return err
		}
		select {
		case ready <- b:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if block.Height == x.until {
			break
		}
	}
	return nil
}
