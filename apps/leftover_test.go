package apps_test

import (
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
)

func TestAFrozenPayerCannotReleaseItsPledges(t *testing.T) {
	bug, network := knownbug.Expect(t, "a frozen payer can release a deal that holds only pledges"), start(t)
	network.Play(t, `
		bob: escrow open 8 @dave @carol 600 0; ledger withdraw EUR 500; escrow pledge @bob 8 @dave @carol EUR all %0.0
		alice: ledger freeze EUR @bob; escrow heed; ledger heed`)
	if network.Send("bob", "escrow release @bob 8 1").Status == format.Applied {
		bug.Errorf("the release applies")
	}
}

func TestATillThatIsInstalledUnderEarlierRulesPaysNoTips(t *testing.T) {
	bug := knownbug.Expect(t, "on an older network, an application with an empty config pays tips until it has rules 5")
	network := startReal(t, func(a *genesis.Application) {
		if a.Name == "loyalty" {
			a.Config = nil
		}
	})
	for _, app := range underRules4() {
		network.SetRules(app.Name, app.Rules)
	}
	network.Play(t, "bob: ledger withdraw USD 5000; loyalty sponsor all")
	if network.Send("dave", "loyalty visit 0 1000", "ledger deposit @dave USD all").Status == format.Applied {
		bug.Errorf("a stranger has drawn a tip")
	}
}

// Bob expects his dollars to be frozen, and issues a currency of his own.
func TestAnotherIssuerCannotUseUpTheRoomForAFreeze(t *testing.T) {
	bug, network := knownbug.Expect(t, "one issuer's freezes can leave an application no room for another's"), startCramped(t)
	network.Play(t, "alice: ledger create JPY @bob")
	heed := func(app string) format.Leg { return format.Leg{App: app, Call: format.EncodeCall("heed")} }
	freeze := func(issuer, asset string, holder format.Address) format.Outcome {
		order := format.Leg{App: "ledger", Call: format.EncodeCall("freeze", format.Text(asset), holder.Value())}
		outcome, _ := network.Run(issuer, order, heed("names"), heed("ledger"))
		return outcome
	}
	for i := 0; i < 20_000 && freeze("bob", "JPY", format.Address{1, byte(i), byte(i >> 8)}).Status == format.Applied; {
		i++
	}
	switch outcome := freeze("alice", "USD", network.Address("bob")); {
	case outcome.Code == appkit.CodeFull:
		bug.Errorf("the freeze is %v", outcome)
	case outcome.Status != format.Applied:
		t.Errorf("the freeze is %v", outcome)
	}
}
