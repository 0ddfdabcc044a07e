package sqlindex

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

func TestASilentDatabaseHostDoesNotKeepTheNextFromBeingTried(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	silent, second := must.Get(net.Listen("tcp", "127.0.0.1:0")), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	defer second.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	go func() {
		if conn, err := second.Accept(); err == nil {
			cancel()
			conn.Close()
		}
	}()
	db := must.Get(openPostgres(fmt.Sprintf("postgres://books@%s,%s/books", silent.Addr(), second.Addr()), true))
	defer db.Close()
	if err := db.PingContext(ctx); context.Cause(ctx) != context.Canceled { //nolint:errorlint // Nothing wraps it.
		t.Errorf("the second host was not tried: %v", err)
	}
}
