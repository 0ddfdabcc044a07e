package sqlindex

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	_ "modernc.org/sqlite" // the driver

	"tidewater.example/megablock/internal/base/usertext"
)

// sqliteTime is a form that SQLite's own functions read, and that sorts.
const sqliteTime = "2006-01-02T15:04:05.000Z"

// settings matches what was meant for PostgreSQL, such as "host=db dbname=books".
var settings = regexp.MustCompile(`^\w+=`)

type sqlite struct{}

func openSQLite(path string, create bool) (*sql.DB, error) {
	if settings.MatchString(path) {
		return nil, errors.New("write PostgreSQL's settings as a URL, such as postgres://USER@HOST/DATABASE")
	}
	if err := usertext.CheckPath(path); err != nil {
		return nil, err
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && !create {
		return nil, ErrNoIndex
	}
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return nil, err
	}
	// With a log, readers never block the writer. A power cut can then lose the last commits, which are fetched again.
	options := url.Values{"_pragma": {"busy_timeout(60000)", "journal_mode(WAL)", "synchronous(NORMAL)", "cache_size(-262144)", "wal_autocheckpoint(65536)"}}
	return sql.Open("sqlite", (&url.URL{Scheme: "file", Path: path, RawQuery: options.Encode()}).String())
}

func (sqlite) tableNames() string { return "SELECT name FROM sqlite_schema" }

func (sqlite) check(context.Context, *sql.DB) error { return nil }

func (sqlite) checkNames(context.Context, querier) error { return nil }

func (sqlite) passes(error) bool { return false }

func (sqlite) typeOf(k kind) string { return k.sqlite }

func (sqlite) create(t table) string {
	return t.create(sqlite{}.typeOf, "WITHOUT ROWID")
}

func (sqlite) insert(ctx context.Context, _ *sql.Conn, tx *sql.Tx, t table, rows [][]any) error {
	statement, err := tx.PrepareContext(ctx, fmt.Sprintf("INSERT INTO %s VALUES (?%s)", t.name, strings.Repeat(", ?", len(t.columns)-1)))
	if err != nil {
		return err
	}
	defer statement.Close()
	brief := context.WithoutCancel(ctx) // or the driver would start a goroutine for each row
	for _, row := range rows {
		for i, value := range row {
			if at, ok := value.(time.Time); ok {
				row[i] = at.Format(sqliteTime)
			}
		}
		if _, err := statement.ExecContext(brief, row...); err != nil {
			return err
		}
	}
	return nil
}

func (sqlite) limit(context.Context, *sql.Tx, time.Duration) error { return nil }
