package sqlindex

import (
	"context"
	"database/sql"
	"fmt"
)

// addedColumns is how many of the last columns of transactions layout 2 has added, and keyIndex its index.
const (
	addedColumns = 4
	keyIndex     = "transactions_by_key ON transactions (reference_account, idempotency_key) WHERE idempotency_key IS NOT NULL"
)

// migrate brings an index of layout 1 to the newest. Its rows keep NULL in the new columns: no release that wrote them knew idempotency keys.
func (d *Database) migrate(ctx context.Context) error {
	return d.transact(ctx, func(_ *sql.Conn, tx *sql.Tx) error {
		result, err := tx.ExecContext(ctx, "UPDATE progress SET layout = $1 WHERE layout = 1", layout)
		if err != nil {
			return err
		}
		if changed, err := result.RowsAffected(); changed == 0 {
			return err
		}
		columns := tables[transactions].columns
		for _, c := range columns[len(columns)-addedColumns:] {
			if _, err := tx.ExecContext(ctx, fmt.Sprintf("ALTER TABLE transactions ADD COLUMN %s %s", c.name, d.dialect.typeOf(c.kind))); err != nil {
				return fmt.Errorf("add the column %s: %w", c.name, err)
			}
		}
		_, err = tx.ExecContext(ctx, "CREATE INDEX "+keyIndex)
		return err
	})
}
