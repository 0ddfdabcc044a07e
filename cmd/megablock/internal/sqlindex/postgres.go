package sqlindex

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
)

// hostTimeout is how long each of a URL's hosts may take to answer, unless the URL has a connect_timeout.
// Without one, a silent host would use up every attempt, and the next would never be tried.
const hostTimeout = 5 * time.Second

type postgres struct{}

func openPostgres(url string, writes bool) (*sql.DB, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["client_encoding"] = "UTF8"    // whatever the role's or the database's default is
	config.RuntimeParams["DateStyle"] = "ISO"           // likewise, since results come as text
	config.DefaultQueryExecMode = pgx.QueryExecModeExec // A named statement would outlive its transaction, and so clash behind a pooler.
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, hostTimeout)
	if writes && config.ValidateConnect == nil { // Among several hosts, it takes the primary.
		config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
	return stdlib.OpenDB(*config), nil
}

// tableNames goes by the whole search path, as every other statement does.
func (postgres) tableNames() string {
	return "SELECT relname AS name FROM pg_class WHERE pg_table_is_visible(oid)"
}

// check lets SQL_ASCII pass, which converts nothing.
func (postgres) check(ctx context.Context, db *sql.DB) error {
	var encoding string
	err := db.QueryRowContext(ctx, "SHOW server_encoding").Scan(&encoding)
	if err == nil && encoding != "UTF8" && encoding != "SQL_ASCII" {
		return fatal{fmt.Errorf("the database's encoding is %s, which cannot hold every memo: name one that was made with ENCODING 'UTF8'", encoding)}
	}
	return err
}

// checkNames looks for tables beside progress that the search path does not reach.
func (postgres) checkNames(ctx context.Context, q querier) error {
	const query = `
		SELECT coalesce(string_agg(relname, ', '), '') FROM pg_class
		WHERE relname = ANY (CAST($1 AS name[])) AND NOT pg_table_is_visible(oid)
			AND relnamespace = (SELECT relnamespace FROM pg_class WHERE oid = to_regclass('progress'))`
	var names []string
	for _, t := range tables {
		names = append(names, t.name)
	}
	var hidden string
	err := q.QueryRowContext(ctx, query, "{"+strings.Join(names, ",")+"}").Scan(&hidden)
	if err == nil && hidden != "" {
		return fatal{fmt.Errorf("a table or view earlier on the search path hides the index's %s: rename it", hidden)}
	}
	return err
}

// passes takes these classes of the server's own errors for an outage: of the connection, of resources, and of a start or shutdown.
func (postgres) passes(err error) bool {
	said, ok := errors.AsType[*pgconn.PgError](err)
	return !ok || slices.ContainsFunc([]string{"08", "53", "57"}, func(class string) bool { return strings.HasPrefix(said.Code, class) })
}

// limit sets nothing that outlasts the transaction, which a pooler would hand on.
func (postgres) limit(ctx context.Context, tx *sql.Tx, patience time.Duration) error {
	_, err := tx.ExecContext(ctx, fmt.Sprintf("SET LOCAL idle_in_transaction_session_timeout = %d; SET LOCAL statement_timeout = %[1]d", min(patience.Milliseconds(), math.MaxInt32)))
	return err
}

func (postgres) typeOf(k kind) string { return k.postgres }

func (postgres) create(t table) string {
	return t.create(postgres{}.typeOf, "")
}

func (postgres) insert(ctx context.Context, conn *sql.Conn, _ *sql.Tx, t table, rows [][]any) error {
	return conn.Raw(func(driver any) error {
		_, err := driver.(*stdlib.Conn).Conn().CopyFrom(ctx, pgx.Identifier{t.name}, t.names(), pgx.CopyFromRows(rows))
		return err
	})
}
