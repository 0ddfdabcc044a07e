package apps_test

import (
	"strings"
	"testing"

	"tidewater.example/megablock/internal/base/knownbug"
)

// Bob makes one call on two networks that differ only in Dave's records. A dry run would show him the same outcomes for free.
func TestACallsOutcomeTellsNothingOfARivalsRecord(t *testing.T) {
	const borrower = `
		alice: ledger transfer @dave USD 1000000
		dave: ledger withdraw USD 1000000; lending deposit @dave USD all; lending supply USD 1000000
		dave: lending borrow EUR `
	for name, c := range map[string]struct{ one, other, call string }{
		"what is due on an invoice": {
			"dave: invoices issue 7 @carol 100 60 0", "dave: invoices issue 7 @carol 200 60 0", "ledger withdraw USD 500; invoices pay @dave 7 all 1",
		},
		"whether an account is frozen": {
			"alice: ledger freeze USD @dave; ledger heed", "alice: ledger freeze USD @carol; ledger heed", "ledger transfer @dave USD 1",
		},
		"whether a borrower is sound": {
			borrower + "1\nalice: lending price EUR 1500000", borrower + "750000\nalice: lending price EUR 1500000", "lending liquidate @dave EUR 1 USD",
		},
	} {
		t.Run(name, func(t *testing.T) {
			bug := knownbug.Expect(t, "a member's own call tells it "+name)
			one, other := start(t), start(t)
			one.Play(t, c.one)
			other.Play(t, c.other)
			legs := strings.Split(c.call, "; ")
			if a, b := one.Send("bob", legs...), other.Send("bob", legs...); a != b {
				bug.Errorf("the outcomes are %v and %v", a, b)
			}
		})
	}
}
