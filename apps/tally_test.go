package apps_test

import (
	"testing"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/internal/base/must"
)

func TestTheLedgerTalliesEveryKindOfPosting(t *testing.T) {
	network := start(t)
	network.Play(t, `
		alice: ledger transfer @dave USD 9
		alice: ledger issue @dave EUR 8
		dave: ledger transfer @bob USD 10 => funds
		dave: ledger transfer @bob USD 1; ledger burn GBP 1 => funds at 1
		dave: ledger burn EUR 2
		dave: ledger withdraw USD 3; ledger deposit @dave USD all`)
	alice, dave := network.Address("alice"), network.Address("dave")
	var want ledger.Tally
	for _, p := range []ledger.Posting{
		{Asset: "USD", Amount: 9, Counterparty: alice}, {Asset: "EUR", Amount: 8, Counterparty: alice},
		{Asset: "EUR", Amount: 2, Debit: true}, {Asset: "USD", Amount: 3, Debit: true}, {Asset: "USD", Amount: 3},
	} {
		want = want.After(p)
	}
	key, read := ledger.TallyKey(dave)
	if got := must.Get(read(network.Get("ledger", key))); got != want {
		t.Errorf("the tally is %v, and not %v", got, want)
	}
}
