package execute_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"time"

	"pgregory.net/rapid"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
)

// The tests' network has four copies of one application, the vault. All of a
// vault's state is one hot record, and what a leg gives or refuses depends on
// every leg that applied before it.
var (
	vaults = []string{"mint", "a", "b", "c"}
	assets = []string{"X", "Y"}
)

const openingBalance = 50

func vaultGenesis(validators int) *genesis.Genesis {
	g := &genesis.Genesis{Network: "test", Time: time.Unix(1_800_000_000, 0), BlockInterval: genesis.Duration{Duration: time.Second}, Window: 60}
	for range validators {
		g.Validators = append(g.Validators, genesis.Validator{Power: 1})
	}
	g.Applications = []genesis.Application{{Name: "mint", Issues: assets}}
	for _, name := range vaults[1:] {
		g.Applications = append(g.Applications, genesis.Application{Name: name, Holdings: map[string]uint64{"X": openingBalance, "Y": openingBalance}})
	}
	return g
}

// A book counts what a vault has given and taken, and never refuses to give: that
// is left to the node.
type book struct {
	Mood         uint64
	Given, Taken [2]uint64
}

var books = appkit.NewCell[book]("book")

type vaultArgs struct{ Asset, N uint64 }

func vaultMethod(run func(leg *appkit.Leg, b *book, args vaultArgs) error) func(*appkit.Leg) error {
	return appkit.Method(func(leg *appkit.Leg, args vaultArgs) error {
		b := books.Get(leg)
		b.Mood = (31*b.Mood + args.N + leg.Now + uint64(leg.Height)) % 1009
		books.Set(leg, b) // so that a rejection has something to undo
		err := run(leg, &b, args)
		books.Set(leg, b)
		return err
	})
}

func give(leg *appkit.Leg, b *book, asset, amount uint64) {
	leg.Give(assets[asset], amount)
	b.Given[asset] += amount
}

func takeAll(leg *appkit.Leg, b *book) (total uint64) {
	for i, asset := range assets {
		n, _ := leg.Take(asset, appkit.All())
		b.Taken[i], total = b.Taken[i]+n, total+n
	}
	return total
}

var vault = appkit.App{Name: "vault", Run: appkit.Methods{
	"touch": vaultMethod(func(*appkit.Leg, *book, vaultArgs) error { return nil }),
	"give": vaultMethod(func(leg *appkit.Leg, b *book, args vaultArgs) error {
		give(leg, b, args.Asset, args.N+b.Mood%3)
		return nil
	}),
	"take": vaultMethod(func(leg *appkit.Leg, b *book, _ vaultArgs) error {
		takeAll(leg, b)
		return nil
	}),
	"swap": vaultMethod(func(leg *appkit.Leg, b *book, args vaultArgs) error {
		give(leg, b, args.Asset, takeAll(leg, b)+b.Mood%2)
		return nil
	}),
	"lend": vaultMethod(func(leg *appkit.Leg, b *book, args vaultArgs) error {
		give(leg, b, args.Asset, args.N)
		leg.Oblige("loan", args.N)
		return nil
	}),
	"repay": vaultMethod(func(leg *appkit.Leg, b *book, _ vaultArgs) error {
		if loan, _ := leg.Discharge("loan"); takeAll(leg, b) < loan {
			return appkit.Reject("short", "%d is owed", loan)
		}
		return nil
	}),
	"moody": vaultMethod(func(leg *appkit.Leg, b *book, _ vaultArgs) error {
		if b.Mood += takeAll(leg, b); b.Mood%3 == 0 {
			return appkit.Reject("mood", "the mood is %d", b.Mood)
		}
		return nil
	}),
	// After spend and save, what the next spend gives turns on what this one gave.
	"spend": vaultMethod(func(leg *appkit.Leg, b *book, args vaultArgs) error {
		give(leg, b, args.Asset, b.Mood+1)
		return nil
	}),
	"save": vaultMethod(func(leg *appkit.Leg, b *book, _ vaultArgs) error {
		b.Mood += takeAll(leg, b)
		return nil
	}),
	"work": vaultMethod(func(_ *appkit.Leg, _ *book, args vaultArgs) error {
		time.Sleep(time.Duration(args.N) * time.Millisecond)
		return nil
	}),
	"toil": vaultMethod(func(_ *appkit.Leg, _ *book, args vaultArgs) error {
		time.Sleep(time.Duration(args.N) * time.Microsecond)
		return nil
	}),
	"panic": vaultMethod(func(*appkit.Leg, *book, vaultArgs) error { panic("on purpose") }),
	"burn": vaultMethod(func(leg *appkit.Leg, _ *book, _ vaultArgs) error {
		leg.Charge(appkit.MeterLimit)
		return nil
	}),
	"sleep": vaultMethod(func(_ *appkit.Leg, _ *book, args vaultArgs) error {
		time.Sleep(time.Duration(args.N) * time.Second)
		return nil
	}),
}.Run}

func leg(app, method string, asset, n uint64) format.Leg {
	return format.Leg{App: app, Call: format.EncodeCall(method, format.Uint(asset), format.Uint(n))}
}

var clientKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// someLegs draws a single or a bundle. Most bundles end in a leg that empties the
// purse, so that many apply, and any leg may be one that fails.
func someLegs() *rapid.Generator[[]format.Leg] {
	return rapid.Custom(func(t *rapid.T) (legs []format.Leg) {
		draw := func(methods ...string) format.Leg {
			return leg(rapid.SampledFrom(vaults).Draw(t, "app"), rapid.SampledFrom(methods).Draw(t, "method"),
				rapid.Uint64Range(0, 1).Draw(t, "asset"), rapid.Uint64Range(1, 30).Draw(t, "n"))
		}
		for range rapid.IntRange(0, 4).Draw(t, "legs") {
			legs = append(legs, draw("give", "swap", "lend", "touch", "moody", "take", "repay", "give", "swap", "panic", "burn", "unknown"))
		}
		last := draw("take", "moody", "repay", "give")
		if len(legs) > 0 && rapid.Bool().Draw(t, "revisit") {
			last.App = legs[0].App
		}
		return append(legs, last)
	})
}

// A serial is the oracle: it runs one leg at a time, and goes back to the old
// versions if a transaction fails. It shares no code with the executor.
type serial struct {
	apps     map[string]*appkit.Host
	versions map[string]protocol.Version
	holdings map[[2]string]uint64
}

func newSerial(t testingT, g *genesis.Genesis) *serial {
	s := &serial{apps: map[string]*appkit.Host{}, versions: map[string]protocol.Version{}, holdings: map[[2]string]uint64{}}
	for _, app := range g.Applications {
		s.apps[app.Name] = openVault(t, g, app.Name, vault)
		s.versions[app.Name] = must.Get(s.apps[app.Name].Info(context.Background())).Version
		for asset, amount := range app.Holdings {
			s.holdings[[2]string{app.Name, asset}] = amount
		}
	}
	return s
}

// run returns "applied", or the failing leg and its code.
func (s *serial) run(tx *format.Tx, height format.Height, time int64) string {
	versions, holdings := maps.Clone(s.versions), maps.Clone(s.holdings)
	var purse format.Purse
	for i, leg := range tx.Legs {
		response := must.Get(s.apps[leg.App].Execute(context.Background(), protocol.ExecuteRequest{
			Parent: versions[leg.App], Height: height, Time: time,
			Items: []protocol.Item{{Sender: tx.Actor(i), Legs: []protocol.Leg{{Call: leg.Call, Purse: purse}}, LegGrowth: protocol.Bought(tx)}},
		}))
		result := response.Results[0]
		if result.Code != "" {
			return fmt.Sprint(i, " ", result.Code)
		}
		for _, asset := range assets {
			key := [2]string{leg.App, asset}
			if leg.App != "mint" && tx.IsBundle() && holdings[key]+purse.Amount(asset) < result.Purses[0].Amount(asset) {
				return fmt.Sprint(i, " overdrawn")
			}
			holdings[key] += purse.Amount(asset) - result.Purses[0].Amount(asset)
		}
		versions[leg.App], purse = response.Version, result.Purses[0]
	}
	switch {
	case len(purse.Obligations) > 0:
		return fmt.Sprint(len(tx.Legs)-1, " unpaid_obligation")
	case len(purse.Coins) > 0:
		return fmt.Sprint(len(tx.Legs)-1, " purse_not_empty")
	}
	s.versions, s.holdings = versions, holdings
	return "applied"
}

func (s *serial) root(app string) format.Hash {
	return must.Get(s.apps[app].Seal(context.Background(), s.versions[app]))
}

func brief(o format.Outcome) string {
	if o.Status == format.Applied {
		return "applied"
	}
	return fmt.Sprint(o.Leg, " ", o.Code)
}

// testingT is what the harness needs of a *testing.T or a *rapid.T.
type testingT interface {
	Helper()
	Errorf(format string, args ...any)
	Fatalf(format string, args ...any)
	Cleanup(func())
}

func openVault(t testingT, g *genesis.Genesis, name string, app appkit.App) *appkit.Host {
	host := must.Get(appkit.Open(app, appkit.Options{Genesis: g, Name: name}))
	t.Cleanup(func() { _ = host.Close() })
	return host
}

func partOf(app string) format.Part { return format.Part(slices.Index(vaults, app)) }
