package apps_test

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
)

func TestAPaymentForASettledInvoiceReachesNoNewOne(t *testing.T) {
	bug := knownbug.Expect(t, "a payment that is under way reaches a new invoice with the same reference")
	network := start(t)
	network.Play(t, `
		dave: invoices issue 7 @bob 500 60 0
		alice: ledger withdraw USD 500; invoices pay @dave 7 all
		dave: invoices collect @dave 7; ledger deposit @dave USD all`)
	leg := func(app, method string, args ...format.Value) format.Leg {
		return format.Leg{App: app, Call: format.EncodeCall(method, args...)}
	}
	reference, amount := format.Uint(7), format.Uint(500)
	network.Run("dave", leg("invoices", "issue", reference, network.Address("erin").Value(), amount, format.Uint(60), format.Uint(0)))
	outcome, _ := network.Run("bob", leg("ledger", "withdraw", format.Text("USD"), amount), leg("invoices", "pay", network.Address("dave").Value(), reference, amount))
	if outcome.Status == format.Applied {
		bug.Errorf("Bob has paid Erin's invoice")
	}
}
