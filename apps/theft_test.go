package apps_test

import (
	"fmt"
	"testing"

	"tidewater.example/megablock/internal/base/slowtest"
)

// In these tests erin, who has no money, is the thief. She sees every transaction
// before it runs, and can have her own run first.

func TestAPaymentCannotReachAStrangersObject(t *testing.T) {
	network := start(t)
	network.Play(t, `
		erin: escrow open 7 @erin @erin 60 0
		bob: escrow open 7 @dave @carol 60 0; ledger withdraw USD 500; escrow fund @bob 7 @dave @carol all 2
		read escrow deal @bob 7 => 0 @bob @dave @carol 0 500 2
		erin: escrow release @bob 7 2 => denied

		erin: invoices issue 7 @bob 500 60 0
		dave: invoices issue 7 @bob 500 60 0
		bob: ledger withdraw USD 500; invoices pay @dave 7 all 2
		read invoices invoice @dave 7 => 0 @dave @bob 0 500 2

		erin: auction list 7 60 0
		dave: auction list 7 60 0
		bob: ledger withdraw USD 500; auction bid @dave 7 all 2
		read auction lot @dave 7 => 0 @dave 1893456060 @bob 500 500 2

		erin: loyalty visit 0 1; vesting grant 7 @erin 1 all
		bob: ledger withdraw USD 500; vesting grant 7 @dave 1 100; vesting fund @bob 7 all
		read vesting grant @bob 7 => 0 @dave 1893456000 1 500 0 0 0`)
	audit(t, network)
}

func TestADealCannotBeSwappedUnderWhoeverFundsIt(t *testing.T) {
	// Later rules tell the second deal from the first in other ways.
	startWith(t, underRules1()).Play(t, `
		erin: escrow open 7 @dave @carol 60 0
		wait 60s
		erin: escrow open 7 @erin @carol 60 0
		bob: ledger withdraw USD 500; escrow fund @erin 7 @dave @carol all => changed at 1
		wait 60s
		erin: escrow open 7 @dave @erin 60 0
		bob: ledger withdraw USD 500; escrow fund @erin 7 @dave @carol all => changed at 1`)
}

// Erin has the arbiter refund one deal. While that is on its way she ends the deal herself,
// and tries to put another under its ID, which the refund would hand to her.
func TestAVerdictCannotReachALaterDeal(t *testing.T) {
	network := start(t)
	network.Play(t, `
		erin: escrow open 7 @erin @carol 60 1; escrow fund @erin 7 @erin @carol all 1
		erin: escrow release @erin 7 1; escrow collect @erin 7 1; escrow sponsor all
		wait 60s
		erin: escrow open 7 @dave @carol 60 0 => taken
		bob: ledger withdraw USD 500; escrow fund @erin 7 @dave @carol all 1 => changed at 1
		carol: escrow refund @erin 7 1 => closed
		erin: escrow collect @erin 7 1; ledger deposit @erin USD all => funds at 0`)
	audit(t, network)
}

func TestStrangersEraseNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	network := start(t)
	network.Play(t, `
		dave: invoices issue 1 @bob 10000 60 0
		bob: ledger withdraw USD 2000; invoices pay @dave 1 all 1
		dave: invoices collect @dave 1 1; ledger deposit @dave USD all
		dave: invoices issue 2 @bob 10000 86400 0
		dave: invoices issue 3 @bob 10000 60 0

		dave: auction list 1 60 0
		bob: ledger withdraw USD 70; auction bid @dave 1 all 1
		dave: auction list 2 86400 0

		dave: escrow open 1 @bob @carol 60 0
		bob: ledger withdraw USD 5; escrow fund @dave 1 @bob @carol all 1
		dave: escrow open 2 @bob @carol 86400 0

		wait 60s
		dave: auction collect @dave 1 1; ledger deposit @dave USD all`)
	for i := range 5000 {
		network.Play(t, fmt.Sprintf("erin: invoices issue %d @erin 1 1 0; auction list %[1]d 1 0; escrow open %[1]d @erin @erin 1 0\nwait 1s", i))
	}
	network.Play(t, `
		read invoices invoice @dave 1 => 0 @dave @bob 8000 0 1
		read invoices invoice @dave 2 => 1893542400 @dave @bob 10000 0 2
		read auction lot @dave 1 => 0 @dave 1893456060 @bob 70 0 1
		read auction lot @dave 2 => 1893542400 @dave 1893542400 @dave 0 0 2
		read escrow deal @dave 1 => 0 @dave @bob @carol 0 5 1
		read escrow deal @dave 2 => 1893542400 @dave @bob @carol 0 0 2
		# What had lapsed is gone.
		read invoices invoice @dave 3 => absent
		read invoices invoice @erin 4900 => absent`)
	audit(t, network)
}

func TestRentIsNotPaidForWhoeverTookTheName(t *testing.T) {
	start(t).Play(t, `
		bob: names register shop 60 0
		wait 60s
		erin: names register shop 60 0
		bob: ledger withdraw USD 1000000; names extend shop @bob all => changed at 1`)
}

func TestPaidVotesCountInTheirOwnRound(t *testing.T) {
	start(t).Play(t, `
		alice: voting restart 3 60
		bob: ledger withdraw USD 30; voting vote 3 1 2 all
		alice: voting restart 3 60 => early
		wait 60s
		alice: voting restart 3 60
		bob: ledger withdraw USD 30; voting vote 3 1 2 all => changed at 1`)
}

func TestALiquidatorWhoComesSecondPaysNothing(t *testing.T) {
	start(t).Play(t, `
		bob: ledger withdraw USD 1000000; lending deposit @dave USD all
		dave: lending supply USD 1000000; lending borrow EUR 750000
		alice: lending price EUR 3000000
		carol: lending liquidate @dave EUR 317000 USD
		bob: lending liquidate @dave EUR 200000 USD => funds`)
}

func TestFlashLoansTogetherStayWithinTheMarketsCash(t *testing.T) {
	start(t).Play(t, `
		query lending market USD => 1000000 1027000000000 3000000000 205
		bob: lending flash USD 1027000000000; lending flash USD 1; lending settle USD 0 => liquidity at 1
		bob: lending flash USD 1026999999999; lending flash USD 1; lending settle USD 0`)
}
