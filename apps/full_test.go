package apps_test

import (
	"fmt"
	"testing"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// Otherwise a network of many accounts would start with less room than its genesis says, or none.
func TestTheFirstStateTakesLittleOfTheRoomToGrow(t *testing.T) {
	const count = 20_000
	accounts := make([]format.Address, count)
	for i := range accounts {
		accounts[i] = format.Address(format.Sum(fmt.Append(nil, i)))
	}
	g := &genesis.Genesis{Network: "test", Time: appkittest.Start, Applications: apps.Genesis(count)}
	g.BlockInterval.Duration = genesis.DefaultBlockInterval
	for _, app := range apps.All() {
		host := must.Get(appkit.Open(app, appkit.Options{Genesis: g, Accounts: accounts}))
		usage := must.Get(host.Info(t.Context())).Usage
		if room := usage.Limit - usage.Bytes; room < genesis.DefaultMaxGrowth-300_000 || room > genesis.DefaultMaxGrowth+64*count {
			t.Errorf("%s starts with %d bytes of %d", app.Name, usage.Bytes, usage.Limit)
		}
		must.Get(0, host.Close())
	}
}

func TestMoneyStillMovesAmongExistingRecordsWhenTheStateIsFull(t *testing.T) {
	sections := apps.Genesis(len(funded))
	for i := range sections {
		sections[i].MaxGrowth = 320_000
	}
	network := must.Get(appkittest.New(appkittest.Config{Apps: apps.All(), Sections: sections, Accounts: funded}))
	defer network.Close()
	usd, one := format.Text("USD"), format.Uint(1)
	leg := func(app, method string, args ...format.Value) format.Leg {
		return format.Leg{App: app, Call: format.EncodeCall(method, args...)}
	}
	fill := func(sender string, add func(i uint64) format.Leg) {
		for i := range uint64(5000) {
			if outcome, _ := network.Run(sender, add(i)); outcome.Code == appkit.CodeFull {
				return
			}
		}
		t.Fatalf("%s never fills", add(0).App)
	}
	stranger := func(i uint64) format.Value { return format.Address(format.Sum(fmt.Append(nil, i))).Value() }
	fill("alice", func(i uint64) format.Leg { return leg("ledger", "transfer", stranger(i), usd, one) })
	fill("dave", func(i uint64) format.Leg {
		return leg("auction", "list", format.Uint(i), format.Uint(1<<40), format.Uint(0))
	})

	// Each of these makes a number longer.
	much := format.Uint(1 << 35)
	for _, legs := range [][]format.Leg{
		{leg("ledger", "transfer", stranger(0), usd, much)},
		{leg("ledger", "withdraw", usd, much), leg("auction", "bid", network.Address("dave").Value(), one, much)},
	} {
		if outcome, _ := network.Run("bob", legs...); outcome.Status != format.Applied {
			t.Errorf("a payment to %s is %s", legs[len(legs)-1].App, outcome)
		}
	}
}
