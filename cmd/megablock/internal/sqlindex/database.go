package sqlindex

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
)

// databasePatience is when a database that does not answer is taken to have frozen, and its connection is dropped.
const databasePatience = 30 * time.Second

// A dialect is what differs between the two databases.
type dialect interface {
	// tableNames is a query for the tables that there are.
	tableNames() string
	create(t table) string
	typeOf(k kind) string
	// check fails if the database cannot keep any text as it is.
	check(ctx context.Context, db *sql.DB) error
	// checkNames fails if the name of one of the index's tables leads to another.
	checkNames(ctx context.Context, q querier) error
	// passes reports whether an error may be that of an outage.
	passes(err error) bool
	// limit has the server end a transaction that stands still for so long, since it may never hear that the connection is lost.
	limit(ctx context.Context, tx *sql.Tx, patience time.Duration) error
	// insert adds rows within a transaction on conn.
	insert(ctx context.Context, conn *sql.Conn, tx *sql.Tx, t table, rows [][]any) error
}

// A querier is a database or a transaction.
type querier interface {
	QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row
}

// A Database is the index of one network.
type Database struct {
	db      *sql.DB
	dialect dialect
	genesis format.Hash
	// isOld says that [Database.Progress] has last found layout 1, which only an indexer migrates.
	isOld atomic.Bool
}

// Progress says which heights an index has. Last is First-1 while it has none.
type Progress struct{ First, Last format.Height }

// ErrNoIndex means that a database has not been given to [Database.Create].
var ErrNoIndex = errors.New("the database holds no index")

// errOvertaken ends one of two indexers that write to the same database.
var errOvertaken = errors.New("another indexer is writing to this database")

// Open connects to a PostgreSQL URL, or else opens a file of SQLite, which it creates only if asked.
func Open(place string, genesis format.Hash, create bool) (d *Database, err error) {
	d = &Database{genesis: genesis}
	switch scheme, _, isURL := strings.Cut(place, "://"); {
	case !isURL:
		d.dialect = sqlite{}
		d.db, err = openSQLite(place, create)
	case scheme == "postgres" || scheme == "postgresql":
		d.dialect = postgres{}
		d.db, err = openPostgres(place, create)
	default:
		err = fmt.Errorf("want a file's name or a postgres:// URL, not %s://", scheme)
	}
	return d, err
}

// Close ends the connections.
func (d *Database) Close() error { return d.db.Close() }

// Progress returns which heights the index has. It fails for that of another network or a later release.
func (d *Database) Progress(ctx context.Context) (p Progress, err error) {
	ctx, cancel := context.WithTimeout(ctx, databasePatience)
	defer cancel()
	if err := d.dialect.check(ctx, d.db); err != nil {
		return p, err
	}
	var found int
	if err := d.db.QueryRowContext(ctx, "SELECT count(*) FROM ("+d.dialect.tableNames()+") t WHERE name = 'progress'").Scan(&found); err != nil {
		return p, err
	} else if found == 0 {
		return p, ErrNoIndex
	}
	var genesis string
	switch err := d.db.QueryRowContext(ctx, "SELECT genesis, layout, first_height, height FROM progress").Scan(&genesis, &found, &p.First, &p.Last); {
	case err != nil:
		return p, fmt.Errorf("the table progress is not an index's: %w", err)
	case genesis != d.genesis.String():
		return p, fatal{fmt.Errorf("the database holds the index of another network, whose genesis is %.12s: name another database", genesis)}
	case found > layoutOfAccounts:
		return p, fatal{fmt.Errorf("the index has layout %d, which a later release wrote: upgrade this program", found)}
	}
	d.isOld.Store(found < layout)
	return p, d.dialect.checkNames(ctx, d.db)
}

// AwaitProgress is [Database.Progress], but that it waits out an outage until ctx ends.
func (d *Database) AwaitProgress(ctx context.Context) (Progress, error) {
	var before error
	for {
		p, err := d.Progress(ctx)
		if _, ends := errors.AsType[fatal](err); err == nil || ends || errors.Is(err, ErrNoIndex) || !d.dialect.passes(err) {
			return p, err
		}
		if before = cmp.Or(before, err); !wait.Sleep(ctx, retryAfter/4) {
			return p, before
		}
	}
}

// Create makes an empty index that will begin at a height, of some accounts or else of everything. It fails if any of its tables' names is taken.
func (d *Database) Create(ctx context.Context, first format.Height, accounts ...format.Address) error {
	all, version := append(tables[:], progressTable), layout
	if len(accounts) > 0 {
		all, version = append(all, accountsTable), layoutOfAccounts
	}
	return d.transact(ctx, func(_ *sql.Conn, tx *sql.Tx) error {
		var statements []string
		for _, t := range all {
			statements = append(statements, d.dialect.create(t))
		}
		for _, index := range indexes {
			statements = append(statements, "CREATE INDEX "+index)
		}
		for _, statement := range statements {
			if _, err := tx.ExecContext(ctx, statement); err != nil {
				return fmt.Errorf("create the index: %w", err)
			}
		}
		for _, account := range accounts {
			if _, err := tx.ExecContext(ctx, "INSERT INTO indexed_accounts VALUES ($1)", account.String()); err != nil {
				return err
			}
		}
		_, err := tx.ExecContext(ctx, "INSERT INTO progress VALUES ($1, $2, $3, $4)", d.genesis.String(), version, int64(first), int64(first)-1)
		return err
	})
}

// write stores the heights that follow the progress.
func (d *Database) write(ctx context.Context, b *batch) error {
	return d.transact(ctx, func(conn *sql.Conn, tx *sql.Tx) error {
		result, err := tx.ExecContext(ctx, "UPDATE progress SET height = $1 WHERE height = $2", int64(b.last), int64(b.first)-1)
		if err != nil {
			return err
		}
		if changed, err := result.RowsAffected(); err != nil || changed != 1 {
			return errors.Join(errOvertaken, err)
		}
		for i, rows := range b.rows {
			if len(rows) == 0 {
				continue
			}
			if err := d.dialect.insert(ctx, conn, tx, tables[i], rows); err != nil {
				return fmt.Errorf("write to %s: %w", tables[i].name, err)
			}
		}
		return d.dialect.checkNames(ctx, tx) // last, since whatever has taken rows is now locked in place
	})
}

func (d *Database) transact(ctx context.Context, work func(*sql.Conn, *sql.Tx) error) (err error) {
	conn, err := d.db.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer func() {
		if err != nil { // The next connection may lead to a server that can write.
			_ = conn.Raw(func(any) error { return driver.ErrBadConn })
		}
	}()
	tx, err := conn.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }() // which does nothing after a commit
	if deadline, ok := ctx.Deadline(); ok {
		if err := d.dialect.limit(ctx, tx, max(time.Until(deadline), 0)+time.Second); err != nil {
			return err
		}
	}
	if err := work(conn, tx); err != nil {
		return err
	}
	return tx.Commit()
}
