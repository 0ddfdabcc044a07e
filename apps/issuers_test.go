package apps_test

import (
	"fmt"
	"strings"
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

// Networks keep those rules until their councils pass the next, and replay their history under them for good.
func TestIssuersKeepTheirResultsFromBeforeRules5(t *testing.T) {
	const release = "bob: escrow release @bob 7 1\n"
	earlier := strings.NewReplacer(
		release, "", "bob: lending repay EUR 1000\n", "bob: lending repay EUR 1000\n"+release,
		"borrow EUR 19000000000 => barred", "borrow EUR 1000 => barred",
		"seized @bob USD 500", "seized @dave USD 500",
		"SEK USD 30 0 0 0 1", "SEK USD 30 0 0 0",
	)
	for _, name := range []string{"issuers", "creation"} {
		startWith(t, underRules4()).Play(t, earlier.Replace(script(t, name)))
	}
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

// Whatever a holder has done, it must not be able to make its own freeze fail.
func TestProvidersToTheMostPoolsCanBeFrozen(t *testing.T) {
	const most = 64
	var script strings.Builder
	name := func(i int) string { return fmt.Sprintf("%s%02d", strings.Repeat("X", 30), i) }
	providers := []string{"bob", "carol", "dave"}
	for i := range most + 1 {
		fmt.Fprintf(&script, "alice: ledger create %s @alice; exchange create %[1]s %s 30\n", name(i), name(99))
		if i == 0 {
			fmt.Fprintf(&script, "alice: ledger create %s @alice\n", name(99))
		}
		for _, who := range providers {
			for _, asset := range []string{name(i), name(99)} {
				fmt.Fprintf(&script, "alice: ledger issue @alice %s 1000000000000000; ledger withdraw %[1]s 1000000000000000; exchange deposit @%s %[1]s all\n", asset, who)
			}
			fmt.Fprintf(&script, "%s: exchange add %d 1000000000000000 1000000000000000 1000000000000000%s\n", who, 6+i, map[bool]string{true: " => limit"}[i == most])
		}
	}
	fmt.Fprintf(&script, "alice: ledger freeze %s @bob; ledger freeze %[1]s @carol; ledger freeze %[1]s @dave; exchange heed; ledger heed\n", name(99))
	fmt.Fprintf(&script, "read exchange holding @dave %s => %d\nread exchange pool 69 => %s %[1]s 30 0 0 0 1\n", name(99), (most+1)*1000000000000000, name(63))
	start(t).Play(t, script.String())
}
