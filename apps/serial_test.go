package apps_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/format"
)

// playWithDemoMoney is [playBeforeAndAfter] on the usual network.
func playWithDemoMoney(t *testing.T, script string) {
	t.Helper()
	playBeforeAndAfter(t, func() *appkittest.Network { return start(t) }, script)
}

// Each of these was signed for the first object, and comes once there is a second with the same ID.
func TestNoLateCallReachesALaterObject(t *testing.T) {
	const pay = "bob: ledger withdraw USD 5; "
	for create, calls := range map[string][]string{
		"invoices issue 7 @bob 500 60 0": {pay + "invoices pay @dave 7 all%s => changed at 1 | not_found at 1", "dave: invoices waive @dave 7 1%s => changed"},
		"auction list 7 60 0":            {pay + "auction bid @dave 7 all%s => changed at 1 | not_found at 1"},
		"escrow open 7 @bob @carol 60 0": {
			pay + "escrow fund @dave 7 @bob @carol all%s => changed at 1 | not_found at 1", pay + "escrow pledge @dave 7 @bob @carol USD all%s => changed at 1 | not_found at 1",
			"carol: escrow release @dave 7%s => changed | not_found", "carol: escrow refund @dave 7%s => changed | not_found",
		},
	} {
		lines := fmt.Sprintf("dave: %s\noutput 0 => returned 1\nwait 1000h\ndave: %[1]s\noutput 0 => returned 2\n", create)
		for _, call := range calls {
			lines += fmt.Sprintf(call+"\n", " 1") + fmt.Sprintf(call+"\n", "") // The second is as for an object of earlier rules.
		}
		playWithDemoMoney(t, lines)
	}
}

// The state has room for some 3,000 of the fingerprints that rules 3 kept.
func TestLapsedObjectsNeverFillAState(t *testing.T) {
	t.Parallel()
	churn(t, startCramped(t), 0, 10_000)
}

func TestTidyGivesBackTheRoomOfEarlierRules(t *testing.T) {
	t.Parallel()
	network := startCramped(t)
	network.SetRules("invoices", 3)
	network.Play(t, "dave: invoices issue 7 @bob 500 100000000 0")
	issued := 0
	for ; network.Send("erin", fmt.Sprintf("invoices issue %d @bob 1 1 0", issued)).Code != appkit.CodeFull; issued++ {
		network.Wait(time.Second)
	}
	network.SetRules("invoices", 4)
	for range 5 {
		network.Play(t, "erin: invoices tidy")
	}
	network.Play(t, `
		read invoices gone 1 => absent
		bob: ledger withdraw USD 5; invoices pay @dave 7 all`)
	wantEmptyFormerQueue(t, network)
	churn(t, network, 0, issued)
}

func wantEmptyFormerQueue(t *testing.T, network *appkittest.Network) {
	if ends := record(network, "invoices", "queue"); ends[0] != ends[1] || ends[0] == format.Uint(0) {
		t.Errorf("the former queue has the ends %v", ends)
	}
}
