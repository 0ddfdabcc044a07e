package apps_test

import "testing"

// The checker's model, in cmd/trial, compares every value and event. These were worked out from the rules.
func TestLegsSayWhatTheirCallsDoNot(t *testing.T) {
	start(t).Play(t, `
		alice: ledger transfer @bob USD 100
		output 0
		alice: ledger withdraw EUR 5000; exchange swap 0 EUR all 1; ledger deposit @bob USD 996; ledger deposit @bob USD all
		output 0
		output 1 => returned USD 4996; emitted took EUR 5000
		output 2
		output 3 => emitted took USD 4000
		bob: ledger withdraw USD 7; auction bid @alice 0 7
		carol: ledger withdraw USD 9; auction bid @alice 0 all
		output 1 => emitted took USD 9, overtook @bob 7
		alice: ledger withdraw EUR 5000; exchange swap 0 EUR all 1 => purse_not_empty at 1
		output 1
	`)
}
