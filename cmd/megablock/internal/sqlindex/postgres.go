package sqlindex

import (
	"context"
	"database/sql"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"
)

type postgres struct{}

func (postgres) tableNames() string {
	return "SELECT tablename AS name FROM pg_tables WHERE schemaname = current_schema()"
}

func (postgres) create(t table) string {
	return t.create(func(k kind) string { return k.postgres }, "")
}

func (postgres) insert(ctx context.Context, conn *sql.Conn, _ *sql.Tx, t table, rows [][]any) error {
	return conn.Raw(func(driver any) error {
		_, err := driver.(*stdlib.Conn).Conn().CopyFrom(ctx, pgx.Identifier{t.name}, t.names(), pgx.CopyFromRows(rows))
		return err
	})
}
