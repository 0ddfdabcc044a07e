package apps_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/slowtest"
)

func TestAPaymentForASettledInvoiceReachesNoNewOne(t *testing.T) {
	network := start(t)
	network.Play(t, `
		dave: invoices issue 7 @bob 500 60 0
		alice: ledger withdraw USD 500; invoices pay @dave 7 all 1
		dave: invoices collect @dave 7 1; ledger deposit @dave USD all
		wait 1000h`)
	leg := func(app, method string, args ...format.Value) format.Leg {
		return format.Leg{App: app, Call: format.EncodeCall(method, args...)}
	}
	reference, amount := format.Uint(7), format.Uint(500)
	network.Run("dave", leg("invoices", "issue", reference, network.Address("erin").Value(), amount, format.Uint(60), format.Uint(0)))
	outcome, _ := network.Run("bob", leg("ledger", "withdraw", format.Text("USD"), amount), leg("invoices", "pay", network.Address("dave").Value(), reference, amount, format.Uint(1)))
	if outcome.Status == format.Applied {
		t.Errorf("Bob has paid Erin's invoice")
	}
}

func TestTheReferenceOfALapsedObjectStaysTaken(t *testing.T) {
	t.Parallel()
	network := startWith(t, underRules3())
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

// Under rules 2, at one a step, 180 are retired at any time.
func TestRetiredReferencesStopGrowing(t *testing.T) {
	t.Parallel()
	network := startWith(t, underRules2())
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
	t.Parallel()
	playWithDemoMoney(t, `
		dave: invoices issue 7 @bob 500 60 0
		wait 60s
		dave: invoices tidy
		wait 1000h
		dave: invoices issue 7 @erin 500 60 0
		bob: ledger withdraw USD 500; invoices pay @dave 7 all 1 => changed at 1 | not_found at 1`)
}

// churn lets invoices lapse, one a height and a second, under references from the first on.
func churn(t *testing.T, network *appkittest.Network, first, count int) {
	for i := range count {
		if outcome := network.Send("erin", fmt.Sprintf("invoices issue %d @bob 1 1 0", first+i)); outcome.Status != format.Applied {
			t.Fatalf("invoice %d is %v", first+i, outcome)
		}
		network.Wait(time.Second)
	}
}

func startSmall(t *testing.T) *appkittest.Network {
	slowtest.SkipIfShort(t)
	t.Parallel()
	return startLimited(t, 4<<20)
}

func TestAReferenceThatIsGoneTakesAtMostTwelveBytes(t *testing.T) {
	network := startSmall(t)
	network.SetRules("invoices", 3)
	network.Play(t, `
		dave: invoices issue 7 @bob 500 100000 0
		dave: invoices waive @dave 7 500`)
	const count = 30_000
	churn(t, network, 0, count)
	var size int
	for page := range uint64(4096) {
		key := format.EncodeCall("gone", format.Uint(page))
		if value := network.Get("invoices", key); value != nil {
			size += appkit.RecordOverhead + len(key) + len(value)
		}
	}
	if size < 8*count || size > 12*count {
		t.Errorf("they take %d bytes", size)
	}
	t.Log(size)
	network.Play(t, "dave: invoices issue 7 @erin 500 60 0 => taken")
}

// After a halt the time has leapt, and a transaction still has its heights to live.
func TestAReferenceOutlivesTheTransactionsThatAHaltKeptWaiting(t *testing.T) {
	t.Parallel()
	network := startCramped(t)
	network.SetRules("invoices", 3)
	churn(t, network, 0, 1500)
	network.Wait(1000 * time.Hour)
	churn(t, network, 1500, 1500)
	for reference := range 1500 {
		network.Play(t, fmt.Sprintf("erin: invoices issue %d @bob 1 1 0 => taken", reference))
	}
}

func TestAPaymentThatOutlivesItsInvoiceReachesNoNewOneAfterAnyNumberOfOthers(t *testing.T) {
	network := startSmall(t)
	network.Play(t, "dave: invoices issue 7 @bob 500 60 0")
	churn(t, network, 0, 20_000)
	network.Send("dave", "invoices issue 7 @erin 500 60 0")
	if network.Send("bob", "ledger withdraw USD 500", "invoices pay @dave 7 all 1").Status == format.Applied {
		t.Errorf("Bob has paid Erin's invoice")
	}
}
