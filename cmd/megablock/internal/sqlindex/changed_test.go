package sqlindex

import (
	"path/filepath"
	"testing"

	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

func TestAStatementWithAChangedMemoIsNotReconciled(t *testing.T) {
	bug := knownbug.Expect(t, "a statement is reconciled although a row's details were changed in the database")
	payment, d := settled("", issue(1)), create(t, filepath.Join(t.TempDir(), "index.db"))
	must.Do(d.write(t.Context(), batchOf(1, payment)))
	must.Get(d.db.Exec("UPDATE transactions SET memo = 'changed'"))
	s, err := d.Statement(t.Context(), balanceChain{usd: 1, tally: tallyOf(payment)}, tallying, payee, Period{})
	if err != nil || s.Unreconciled != nil {
		return
	}
	for line, err := range d.Lines(t.Context(), s) {
		if err == nil && line.Memo == "changed" {
			bug.Errorf("it shows the memo %q", line.Memo)
		}
	}
}
