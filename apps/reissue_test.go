package apps_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
)

func TestAPaymentForASettledInvoiceReachesNoNewOne(t *testing.T) {
	network := start(t)
	network.Play(t, `
		dave: invoices issue 7 @bob 500 60 0
		alice: ledger withdraw USD 500; invoices pay @dave 7 all
		dave: invoices collect @dave 7; ledger deposit @dave USD all
		wait 1000h`)
	leg := func(app, method string, args ...format.Value) format.Leg {
		return format.Leg{App: app, Call: format.EncodeCall(method, args...)}
	}
	reference, amount := format.Uint(7), format.Uint(500)
	network.Run("dave", leg("invoices", "issue", reference, network.Address("erin").Value(), amount, format.Uint(60), format.Uint(0)))
	outcome, _ := network.Run("bob", leg("ledger", "withdraw", format.Text("USD"), amount), leg("invoices", "pay", network.Address("dave").Value(), reference, amount))
	if outcome.Status == format.Applied {
		t.Errorf("Bob has paid Erin's invoice")
	}
}

func TestTheReferenceOfALapsedObjectStaysTaken(t *testing.T) {
	t.Parallel()
	network := start(t)
	for app, create := range map[string]string{"auction": "list %d 60 0", "invoices": "issue %d @bob 1 60 0", "escrow": "open %d @bob @carol 60 0"} {
		each := func(want string) {
			for i := uint64(1); i <= 40; i++ {
				for _, reference := range []uint64{i - 1, i << 58} {
					if outcome := network.Send("dave", app+" "+fmt.Sprintf(create, reference)); outcome.Code != want {
						t.Fatalf("%s %d is %v, and not %q", app, reference, outcome, want)
					}
				}
			}
		}
		each("")
		network.Wait(time.Minute)
		each("taken")
		for range 40 {
			network.Send("erin", app+" tidy")
		}
		network.Play(t, fmt.Sprintf("dave: %s "+create, app, 99))
		each("taken")
	}
}

// At one a step, 180 are retired at any time.
func TestRetiredReferencesStopGrowing(t *testing.T) {
	t.Parallel()
	network := start(t)
	for reference := range 1000 {
		network.Play(t, fmt.Sprintf("dave: auction list %d 1 0\nwait 10s", reference))
	}
	var size int
	for page := range uint64(64) {
		size += len(network.Get("auction", format.EncodeCall("retired", format.Uint(page))))
	}
	if size < 180*16 || size > 250*16 {
		t.Errorf("they take %d bytes", size)
	}
}

func TestAVeryLatePaymentForALapsedInvoiceReachesNoNewOne(t *testing.T) {
	bug := knownbug.Expect(t, "a payment that comes half an hour after its unpaid invoice has gone reaches a new one with the same reference")
	network := start(t)
	network.Play(t, `
		dave: invoices issue 7 @bob 500 60 0
		wait 60s
		dave: invoices tidy
		wait 1799s
		dave: invoices issue 7 @erin 500 60 0 => taken
		wait 1s`)
	network.Send("dave", "invoices issue 7 @erin 500 60 0")
	if network.Send("bob", "ledger withdraw USD 500", "invoices pay @dave 7 all").Status == format.Applied {
		bug.Errorf("Bob has paid Erin's invoice")
	}
}
