package apps_test

import (
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/internal/base/must"
)

func TestAnIssuerControlsItsMoney(t *testing.T) {
	network := start(t)
	network.Play(t, script(t, "issuers"))
	audit(t, network)
}

func TestACurrencyAndItsPoolAreMadeWhileTheNetworkRuns(t *testing.T) {
	address := start(t).Address
	sections := must.Get(apps.Found([]ledger.Asset{
		{Name: "USD", Issuer: address("alice"), Balances: []ledger.Balance{{Account: address("bob"), Amount: 1000}}},
	}, 0))
	founded := must.Get(appkittest.New(appkittest.Config{Apps: apps.All(), Sections: sections, Accounts: []string{"alice"}}))
	t.Cleanup(founded.Close)
	for _, network := range []*appkittest.Network{start(t), founded} {
		network.Play(t, script(t, "creation"))
	}
}

// Anyone may use this application's Controls, and it even tries them on the ledger's dollars.
func TestAnotherApplicationControlsOnlyItsOwnAssets(t *testing.T) {
	deposits := appkit.App{
		Name: "deposits", PolicyRules: 1, Controls: func(*appkit.Leg, string) error { return nil },
		Run: appkit.Methods{"mint": func(leg *appkit.Leg) error { leg.Give("deposits-TD", 100); return nil }}.Run,
	}
	startWith(t, append(apps.All(), deposits)).Play(t, `
		bob: deposits mint; ledger deposit @bob deposits-TD all
		erin: deposits freeze USD @bob; ledger heed; deposits heed => no_warrant at 0
		erin: deposits freeze deposits-TD @bob; ledger heed => unpaid_obligation at 1
		erin: deposits freeze deposits-TD @bob; ledger heed; deposits heed
		bob: ledger transfer @carol deposits-TD 1 => barred
		bob: deposits mint; ledger deposit @carol deposits-TD all => barred at 0
		erin: deposits warrant deposits-TD; ledger seize @bob USD 1; ledger deposit @erin USD all; deposits heed => no_warrant at 1
		erin: deposits warrant deposits-TD; ledger seize @bob deposits-TD 100; ledger deposit @erin deposits-TD all; deposits heed`)
}
