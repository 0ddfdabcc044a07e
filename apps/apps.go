// Package apps lists Tidewater's twelve applications. They are written on appkit
// alone, and docs/reference/applications.md gives their exact rules.
package apps

import (
	"slices"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/auction"
	"tidewater.example/megablock/apps/escrow"
	"tidewater.example/megablock/apps/exchange"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/apps/internal/till"
	"tidewater.example/megablock/apps/invoices"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/apps/lending"
	"tidewater.example/megablock/apps/loyalty"
	"tidewater.example/megablock/apps/names"
	"tidewater.example/megablock/apps/notary"
	"tidewater.example/megablock/apps/oracle"
	"tidewater.example/megablock/apps/vesting"
	"tidewater.example/megablock/apps/voting"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// All returns the twelve in genesis order.
func All() []appkit.App {
	return []appkit.App{
		ledger.App, exchange.App, lending.App, names.App,
		escrow.App, auction.App, invoices.App, vesting.App, oracle.App, voting.App, notary.App, loyalty.App,
	}
}

// Names returns their names in genesis order.
func Names() []string {
	var list []string
	for _, app := range All() {
		list = append(list, app.Name)
	}
	return list
}

// Lookup returns the application called name, and whether there is one.
func Lookup(name string) (appkit.App, bool) {
	if i := slices.Index(Names(), name); i >= 0 {
		return All()[i], true
	}
	return appkit.App{}, false
}

// Assets returns the names of the assets that the ledger issues.
func Assets() []string { return slices.Clone(asset.Names[:]) }

// MaxAccounts is the most accounts that a genesis can fund. Beyond 50 million each gets less than [Funding].
const MaxAccounts = 500_000_000

// Genesis returns the twelve's sections of a genesis with demonstration money, on which anyone can
// draw. It must list 1 to [MaxAccounts] distinct accounts. All are funded, and the first is the
// operator. For real money, see [Found].
func Genesis(accounts int) []genesis.Application {
	var sections []genesis.Application
	for _, name := range Names() {
		section := newSection(name)
		switch name {
		case ledger.App.Name:
			section.Issues = Assets()
		case exchange.App.Name:
			section.Holdings = byName(exchange.Holdings(accounts))
		case lending.App.Name:
			section.Holdings = byName(lending.Holdings(accounts))
		default:
			section.Holdings = map[string]uint64{till.Asset: till.Opening}
		}
		sections = append(sections, section)
	}
	return sections
}

// accountGrowth is the max_growth of the applications that keep a record for each account. It is room for 190 million
// new accounts, which take up to 21 GB of a validator's disk and 2.1 GB of its memory in each of them.
const accountGrowth = 32 << 30

// newSection returns an application's section of a genesis, without its money and its config.
func newSection(name string) genesis.Application {
	if name == ledger.App.Name || name == exchange.App.Name || name == lending.App.Name {
		return genesis.Application{Name: name, MaxGrowth: accountGrowth}
	}
	return genesis.Application{Name: name}
}

func byName(amounts asset.Amounts) map[string]uint64 {
	holdings := map[string]uint64{}
	for id, name := range asset.Names {
		holdings[name] = amounts[id]
	}
	return holdings
}

// BorrowSwapRepay returns the legs of a bundle that takes a flash loan of amount
// USD, buys EUR in one pool and sells them in another, and repays the loan with
// whatever that yields. The sender's lending balance gets the profit or bears
// the loss. If the swap yields under least, the last leg is rejected and neither
// the loan nor the swap happened.
//
// The pools start 1% apart, so a loan of up to about 1,000,000,000 makes a profit.
func BorrowSwapRepay(amount, least uint64) []format.Leg {
	usd := format.Text(asset.USD.String())
	return []format.Leg{
		{App: lending.App.Name, Call: format.EncodeCall("flash", usd, format.Uint(amount))},
		{App: exchange.App.Name, Call: format.EncodeCall("route", format.Uint(1), format.Uint(0), usd, appkit.All().Value(), format.Uint(0))},
		{App: lending.App.Name, Call: format.EncodeCall("settle", usd, format.Uint(least))},
	}
}
