package sqlindex

import (
	"context"
	"database/sql"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/pgtest"
	"tidewater.example/megablock/internal/base/slowtest"
)

func TestPostgreSQLAsPeopleSetItUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	url := pgtest.Start(t).URL
	d := create(t, url)
	open := func(url string) *Database {
		d := must.Get(Open(url, format.Hash{1}, true))
		t.Cleanup(func() { d.Close() })
		return d
	}
	t.Run("a schema of the user's name", func(t *testing.T) {
		must.Get(d.db.Exec("CREATE SCHEMA test"))
		if _, err := open(url).Progress(t.Context()); err != nil {
			t.Error(err)
		}
	})
	t.Run("another encoding of the database", func(t *testing.T) {
		must.Get(d.db.Exec("CREATE DATABASE latin ENCODING 'LATIN1' TEMPLATE template0"))
		if _, err := open(strings.Replace(url, "/postgres?", "/latin?", 1)).AwaitProgress(t.Context()); err == nil || !strings.Contains(err.Error(), "LATIN1") {
			t.Errorf("got %v", err)
		}
	})
	t.Run("another encoding of the role", func(t *testing.T) {
		must.Get(d.db.Exec("ALTER ROLE test SET client_encoding = 'LATIN1'"))
		must.Do(open(url).write(t.Context(), batchOf(1, settled("Zürich", issue(1)))))
		wantCell(t, d, "SELECT length(memo) FROM transactions", "6")
	})
	t.Run("another style of dates", func(t *testing.T) {
		must.Get(d.db.Exec("ALTER ROLE test SET DateStyle = 'German'"))
		var at time.Time
		if err := open(url).db.QueryRow("SELECT time FROM megablocks").Scan(timeScanner{&at}); err != nil {
			t.Error(err)
		}
	})
	t.Run("a server that has yet to start", func(t *testing.T) {
		var dials atomic.Int64
		config := must.Get(pgx.ParseConfig(url))
		config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			if dials.Add(1) <= 2 {
				return nil, syscall.ECONNREFUSED
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		late := Database{db: stdlib.OpenDB(*config), dialect: postgres{}, genesis: d.genesis}
		defer late.Close()
		if _, err := late.AwaitProgress(t.Context()); err != nil {
			t.Error(err)
		}
	})
	t.Run("a pooler, which hands the connection on", func(t *testing.T) {
		must.Get(d.Progress(t.Context()))
		wantCell(t, d, "SELECT count(*) FROM pg_prepared_statements", "0")
	})
	t.Run("no such database", func(t *testing.T) {
		if _, err := open(strings.Replace(url, "/postgres?", "/typo?", 1)).AwaitProgress(t.Context()); err == nil || !strings.Contains(err.Error(), "typo") {
			t.Errorf("got %v", err)
		}
	})
}

func TestNoTableOfTheUsersPassesForOneOfTheIndex(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	d := create(t, pgtest.Start(t).URL)
	must.Get(d.db.Exec("CREATE SCHEMA test; CREATE TABLE test.legs AS SELECT * FROM public.legs"))
	b := batchOf(1, settled("", issue(1)))
	_, unread := d.Progress(t.Context())
	for _, err := range []error{unread, d.write(t.Context(), b)} {
		if err == nil || !strings.Contains(err.Error(), "hides the index's legs") {
			t.Fatalf("got %v", err)
		}
	}
	wantCell(t, d, "SELECT count(*) FROM test.legs", "0")
	must.Get(d.db.Exec("ALTER TABLE test.legs RENAME TO extract"))
	must.Do(d.write(t.Context(), b))
	wantCell(t, d, "SELECT count(*) FROM public.legs", "1")
}

func TestAnIndexerGoesOnWithAStandbyThatLacksItsLastCommits(t *testing.T) {
	slowtest.SkipIfShort(t)
	server := pgtest.Start(t)
	d, chain := create(t, server.URL), new(deskChain)
	must.Do(d.Follow(t.Context(), chain, 2, quiet))
	failOver := server.Standby()
	reached, failed := make(chan struct{}), make(chan struct{})
	chain.before = func(height format.Height) error {
		if height == 5 {
			chain.before = nil
			close(reached)
			<-failed
		}
		return nil
	}
	ended := make(chan error, 1)
	go func() { ended <- d.Follow(t.Context(), chain, 6, quiet) }()
	awaitProgress := func(height format.Height) {
		for p, _ := d.Progress(t.Context()); p.Last != height; p, _ = d.Progress(t.Context()) {
			time.Sleep(10 * time.Millisecond)
		}
	}
	<-reached
	awaitProgress(4)
	failOver()
	awaitProgress(2) // so that the pool has a live connection, and the indexer sees no error
	close(failed)
	if err := <-ended; err != nil {
		t.Fatal(err)
	}
	wantCell(t, d, "SELECT count(*) FROM legs", "6")
}

func TestAnIndexerLeavesAConnectionThatCannotWrite(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	d := create(t, pgtest.Start(t).URL)
	must.Get(d.db.Exec("SET default_transaction_read_only = on")) // as on a standby
	if d.write(t.Context(), batchOf(1)) == nil {
		t.Fatal("the connection is not read-only")
	}
	if err := d.write(t.Context(), batchOf(1)); err != nil {
		t.Error(err)
	}
}

// The server hears no more of the first write, and must end it by itself.
func TestAWriteThatIsCutOffDoesNotLockTheNextOut(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	d := create(t, pgtest.Start(t).URL)
	lost := must.Get(d.db.Begin())
	defer func() { _ = lost.Rollback() }()
	must.Get(lost.Exec("UPDATE progress SET height = 1"))
	must.Do(d.dialect.limit(t.Context(), lost, time.Second))
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	must.Do(d.write(ctx, batchOf(1)))
	must.Do(d.transact(ctx, func(_ *sql.Conn, tx *sql.Tx) error {
		var limit string
		if must.Do(tx.QueryRow("SHOW idle_in_transaction_session_timeout").Scan(&limit)); limit == "0" {
			t.Error("a write has no limit on the server")
		}
		return nil
	}))
}
