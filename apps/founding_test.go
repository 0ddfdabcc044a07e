package apps_test

import (
	"testing"

	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/internal/base/must"
)

func TestAFoundedNetworkHasOnlyTheMoneyThatWasPaidIn(t *testing.T) {
	address := start(t).Address
	alice, bob, carol := address("alice"), address("bob"), address("carol")
	sections := must.Get(apps.Found([]ledger.Asset{
		{Name: "USD", Issuer: alice, Balances: []ledger.Balance{{Account: bob, Amount: 100_000_000}}},
		{Name: "EUR", Issuer: carol, Balances: []ledger.Balance{{Account: bob, Amount: 9_007_199_254_740_993}}},
		{Name: "JPY", Issuer: carol, Balances: []ledger.Balance{{Account: bob, Amount: 70}}},
	}, 0))
	network := must.Get(appkittest.New(appkittest.Config{Apps: apps.All(), Sections: sections, Accounts: []string{"alice"}}))
	t.Cleanup(network.Close)
	network.Play(t, script(t, "founding"))
	audit(t, network)
}
