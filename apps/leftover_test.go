package apps_test

import (
	"testing"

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
