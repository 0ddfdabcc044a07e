package apps_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/apps/notary"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

// startReal returns a network with real money, of which Bob and Erin have plenty. Carol issues the francs.
func startReal(t *testing.T, change func(*genesis.Application)) *appkittest.Network {
	address := start(t).Address
	plenty := []ledger.Balance{{Account: address("bob"), Amount: 1e13}, {Account: address("erin"), Amount: 1e13}}
	sections := must.Get(apps.Found([]ledger.Asset{
		{Name: "USD", Issuer: address("alice"), Balances: plenty}, {Name: "EUR", Issuer: address("alice"), Balances: plenty}, {Name: "CHF", Issuer: address("carol")},
	}, 0))
	for i := 0; i < len(sections) && change != nil; i++ {
		change(&sections[i])
	}
	network := must.Get(appkittest.New(appkittest.Config{Apps: apps.All(), Sections: sections, Accounts: []string{"alice"}}))
	t.Cleanup(network.Close)
	return network
}

// playBeforeAndAfter plays a script under the rules before [rule.Mended], whose results must stay, and then on another
// network under those. A line that differs has both results, as in "=> overflow | limit", where "applied" stands for none.
func playBeforeAndAfter(t *testing.T, open func() *appkittest.Network, script string) {
	t.Helper()
	for side, all := range [][]appkit.App{underRules4(), apps.All()} {
		network := open()
		for _, app := range all {
			network.SetRules(app.Name, app.Rules)
		}
		var chosen strings.Builder
		for line := range strings.SplitSeq(script, "\n") {
			command, results, _ := strings.Cut(line, " => ")
			if both := strings.Split(results, " | "); len(both) == 2 {
				line = strings.TrimSuffix(command+" => "+both[side], " => applied")
			}
			fmt.Fprintln(&chosen, line)
		}
		network.Play(t, chosen.String())
	}
}

func playWithRealMoney(t *testing.T, script string) {
	t.Helper()
	playBeforeAndAfter(t, func() *appkittest.Network { return startReal(t, nil) }, script)
}

const fundExchange = `
	bob: ledger withdraw USD 9000000000; exchange deposit @bob USD all; ledger withdraw EUR 9000000000; exchange deposit @bob EUR all
	erin: ledger withdraw USD 9000000000; exchange deposit @erin USD all; ledger withdraw EUR 9000000000; exchange deposit @erin EUR all`

func TestNoStrangerSetsTheFirstProvidersPrice(t *testing.T) {
	playWithRealMoney(t, fundExchange+`
		erin: exchange add 0 1000000 1000000 1
		bob: exchange add 0 1000000000 1000000000 920000000 => applied | changed
		erin: exchange add 1 1000000 1000000 900000
		bob: exchange add 1 1000000000 1000000000 920000000`)
}

// Bob has read the pool, and his bounds are 1% above its costs.
func TestNoProviderOpensAPoolAnewAtAnotherPrice(t *testing.T) {
	playWithRealMoney(t, fundExchange+`
		erin: exchange add 0 1000000 1000000 920000
		erin: exchange remove 0 1000000 0 0; exchange add 0 1000000 1000000 1
		bob: exchange add 0 1000000000 1010000000 929200000 => applied | changed
		erin: exchange add 1 1000000 1000000 920000; exchange remove 1 1000000 0 0; exchange add 1 1000000 1000000 920000
		bob: exchange add 1 1000000000 1010000000 929200000`)
}

const supplyDollars = `
	alice: lending price USD 1000000; lending price EUR 1000000; lending price CHF 1000000
	bob: ledger withdraw USD 1000000000000; lending deposit @bob USD all; lending supply USD 1000000000000`

func supplyFrancs(amount uint64) string {
	return fmt.Sprintf("\ncarol: ledger issue @carol CHF %d; ledger withdraw CHF %[1]d; lending deposit @carol CHF all; lending supply CHF %[1]d; lending borrow CHF %d", amount, amount/2)
}

func TestNoIssuerLocksTheLendingMarkets(t *testing.T) {
	playWithRealMoney(t, supplyDollars+supplyFrancs(1<<64-1000)+` => applied | limit at 3
		wait 1s
		bob: lending withdraw USD 1000000 => overflow | applied`)
	network := startReal(t, nil)
	network.Play(t, supplyDollars+supplyFrancs(1<<62-1))
	for range 100 {
		network.Play(t, "wait 8760h\nbob: lending withdraw USD 1000000")
	}
	if market := strings.Fields(must.Get(network.Query("lending market CHF"))); len(market[2]) != len(fmt.Sprint(uint64(1<<62))) {
		t.Errorf("after a century the market is %v", market)
	}
}

func TestTheNextRulesFreeMarketsThatAreLocked(t *testing.T) {
	network := startReal(t, nil)
	network.SetRules("lending", 3)
	network.Play(t, supplyDollars+`
		carol: ledger issue @dave CHF 5000000
		dave: ledger withdraw CHF 5000000; lending deposit @dave CHF all; lending supply CHF 5000000`+supplyFrancs(1<<64-6_000_000)+`
		wait 1s
		alice: lending price CHF 2000000
		wait 1s
		alice: lending price CHF 1000000 => overflow`)
	network.SetRules("lending", rule.Mended)
	network.Play(t, `
		bob: lending withdraw USD 999999000000
		dave: lending withdraw CHF 4000000
		carol: lending repay CHF 1000000
		carol: lending supply CHF 1000000 => limit`)
}

func TestAFreezeLeavesTheCollateralThatNoDebtNeeds(t *testing.T) {
	playWithRealMoney(t, supplyDollars+`
		erin: ledger withdraw EUR 100000000; lending deposit @erin EUR all; lending supply EUR 100000000
		erin: ledger withdraw USD 9000000; lending deposit @erin USD all; lending supply USD 9000000; lending borrow USD 3000000
		alice: ledger freeze USD @erin; lending heed; ledger heed
		erin: lending withdraw EUR 96000000 => barred
		erin: lending withdraw EUR 95000000 => barred | applied`)
}

func TestATillThatOpenedEmptyPaysNoTipsUnlessItsConfigSaysSo(t *testing.T) {
	playBeforeAndAfter(t, func() *appkittest.Network {
		return startReal(t, func(a *genesis.Application) {
			if a.Name == "loyalty" {
				a.Config = nil
			}
		})
	}, `bob: ledger withdraw USD 5000; loyalty sponsor all
		dave: loyalty visit 0 1000; ledger deposit @dave USD all => applied | limit at 0`)
}

// The council may install an application under rules 1.
func TestATillThatOpensEmptyUnderFormat5PaysNoTipsUnderAnyRules(t *testing.T) {
	for version, want := range map[uint64]bool{genesis.Format4: false, genesis.Format5: true} {
		g := &genesis.Genesis{Format: version, Network: "test", Time: appkittest.Start, Applications: []genesis.Application{{Name: notary.App.Name}}}
		g.BlockInterval.Duration = genesis.DefaultBlockInterval
		host := must.Get(appkit.Open(notary.App, appkit.Options{Genesis: g, Accounts: []format.Address{{1}}}))
		bound := must.Get(host.Query(t.Context(), protocol.QueryRequest{Key: format.EncodeCall("max_tip", format.Text("USD"))})).Value
		if must.Get(0, host.Close()); bytes.Equal(bound, format.Uint(0).Append(nil)) != want {
			t.Errorf("under format %d its bound on tips is %x", version, bound)
		}
	}
}

func TestAFrozenPayerCannotReleaseItsMoney(t *testing.T) {
	playBeforeAndAfter(t, func() *appkittest.Network { return start(t) }, `
		bob: escrow open 7 @dave @carol 600 0; ledger withdraw USD 500; escrow fund @bob 7 @dave @carol all %0.0
		alice: ledger freeze USD @bob; escrow heed; ledger heed
		bob: escrow release @bob 7 1 => applied | barred
		bob: escrow open 8 @dave @carol 600 0; ledger withdraw EUR 500; escrow pledge @bob 8 @dave @carol EUR all %0.0
		alice: ledger freeze EUR @bob; escrow heed; ledger heed
		bob: escrow release @bob 8 2
		alice: ledger warrant EUR; escrow seize @bob 8 EUR 2; ledger deposit @alice EUR all; ledger heed
		output 1 => emitted seized @dave EUR 500 | emitted seized @bob EUR 500`)
}

func TestADollarDoesNotVetoTheReleaseOfEuros(t *testing.T) {
	playBeforeAndAfter(t, func() *appkittest.Network { return start(t) }, `
		bob: escrow open 7 @dave @carol 600 0; ledger withdraw EUR 500; escrow pledge @bob 7 @dave @carol EUR all %0.0
		bob: ledger withdraw USD 1; escrow fund @bob 7 @dave @carol all 1
		alice: ledger freeze USD @bob; ledger freeze USD @dave; escrow heed; ledger heed
		carol: escrow release @bob 7 1
		dave: escrow claim @bob 7 EUR 1; ledger deposit @dave EUR all
		bob: escrow release @bob 7 1 => closed | closed`)
}

func TestNoFriendBuysOutAProviderThatIsTakenOffTheList(t *testing.T) {
	playWithRealMoney(t, fundExchange+`
		bob: exchange add 0 1000000 1000000 1000000
		alice: ledger restrict EUR; ledger allow EUR @bob; ledger allow EUR @erin; exchange heed; ledger heed
		alice: ledger disallow EUR @bob; exchange heed; ledger heed
		erin: exchange trade 0 USD 9000000000 1 => applied | limit`)
}

func TestAFullApplicationHeedsAFreeze(t *testing.T) {
	playBeforeAndAfter(t, func() *appkittest.Network {
		network := startCramped(t, "alice", "bob")
		for i := 0; network.Send("bob", fmt.Sprintf("names register n%d 86400 0", i)).Code != appkit.CodeFull; {
			i++
		}
		return network
	}, `alice: ledger allow USD @bob; ledger allow USD @carol; ledger allow USD @dave; names heed; ledger heed => full at 3
		alice: ledger freeze USD @bob; ledger freeze USD @carol; ledger freeze USD @dave; names heed; ledger heed => full at 3 | applied`)
}

// Each provides to the most pools, and the assets have the longest names.
func TestOneOrderFreezesEightProviders(t *testing.T) {
	var script, order strings.Builder
	name := func(i int) string { return fmt.Sprintf("%s%02d", strings.Repeat("X", 30), i) }
	fmt.Fprintf(&script, "alice: ledger create %s @alice; ledger create %s @alice\n", name(0), name(1))
	script.WriteString(strings.Repeat(fmt.Sprintf("alice: exchange create %s %s 30\n", name(0), name(1)), 64))
	for who := range 8 {
		for asset := range 2 {
			fmt.Fprintf(&script, "alice: ledger issue @alice %s 64000; ledger withdraw %[1]s 64000; exchange deposit @p%d %[1]s all\n", name(asset), who)
		}
		for pool := range 64 {
			fmt.Fprintf(&script, "p%d: exchange add %d 1000 1000 1000\n", who, 6+pool)
		}
		fmt.Fprintf(&order, "ledger freeze %s @p%d; ", name(0), who)
	}
	fmt.Fprintf(&script, "alice: %s exchange heed; ledger heed => meter at 8 | applied\nread exchange holding @p7 %s => 0 | 64000", &order, name(0))
	playWithRealMoney(t, script.String())
}

func TestOnlyTheOperatorReportsToAFeedOfRealMoneyUntilItAppointsOthers(t *testing.T) {
	playWithRealMoney(t, `
		dave: oracle report 3 5 0 => applied | denied
		alice: oracle report 3 5 0
		alice: oracle restrict 3 7; oracle appoint 3 @dave
		dave: oracle report 3 5 0`)
}

// Two networks differ in whether Bob has an object. Erin tries the serial numbers that hers suggests.
func TestAStrangerLearnsNothingOfAnObjectWithoutItsSerialNumber(t *testing.T) {
	for create, calls := range map[string][]string{
		"invoices issue 4 @carol 500 60 0": {"invoices pay @bob 4 all", "invoices waive @bob 4 1", "invoices collect @bob 4", "invoices seize @bob 4"},
		"auction list 4 60 0":              {"auction bid @bob 4 all", "auction collect @bob 4"},
		"escrow open 4 @dave @carol 60 0":  {"escrow fund @bob 4 @dave @carol all", "escrow release @bob 4", "escrow claim @bob 4 USD"},
	} {
		with, without := startReal(t, nil), startReal(t, nil)
		with.Play(t, "bob: "+create)
		serial := serialOf(with)
		with.Play(t, "erin: "+create)
		guesses := []uint64{0, 1, 2, serialOf(with) - 1}
		for _, call := range calls {
			for _, guess := range guesses {
				legs := []string{"ledger withdraw USD 1", fmt.Sprint(call, " ", guess)}
				if got, want := with.Send("erin", legs...), without.Send("erin", legs...); got != want {
					t.Fatalf("%s: %v, and without the object %v", legs[1], got, want)
				}
			}
		}
		with.Play(t, fmt.Sprint("erin: ledger withdraw USD 1; ", calls[0], " ", serial))
	}
}

// serialOf returns the number that the last transaction has returned.
func serialOf(network *appkittest.Network) uint64 {
	values, _ := network.Outputs()[0].Lists()
	return must.Get(format.ParseValues(values[0]))[0].Uint
}

// expectRejected marks a script whose last transaction should not apply, and does.
func expectRejected(t *testing.T, what, script, sender, legs string) {
	bug, network := knownbug.Expect(t, what), startReal(t, nil)
	if network.Play(t, script); network.Send(sender, strings.Split(legs, ";")...).Status == format.Applied {
		bug.Errorf("%s applies", legs)
	}
}

func TestNoFriendBuysOutAProviderThatWasNeverOnTheList(t *testing.T) {
	expectRejected(t, "restrict leaves unlisted providers in the pools", fundExchange+`
		bob: exchange add 0 1000000 1000000 1000000
		alice: ledger restrict EUR; ledger allow EUR @erin; exchange heed; ledger heed`, "erin", "exchange trade 0 USD 9000000000 999000")
}

func TestAnApplicationThatMissedAnOrderIsBoundByIt(t *testing.T) {
	expectRejected(t, "an application that has missed an order is not bound by it", fundExchange+`
		alice: ledger freeze USD @bob; ledger heed`, "bob", "exchange payout USD 5; exchange deposit @erin USD all")
}

func TestTheOperatorCannotEmptyTheLendingMarkets(t *testing.T) {
	expectRejected(t, "the operator can borrow all of lending's cash by raising a price", supplyDollars+`
		alice: ledger issue @alice EUR 2000000; ledger withdraw EUR 2000000; lending deposit @alice EUR all; lending supply EUR 2000000`,
		"alice", "lending price EUR 2000000000000; lending borrow USD 1000000000000; lending price EUR 1000000")
}
