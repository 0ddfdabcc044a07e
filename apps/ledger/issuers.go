package ledger

// This file has what issuers do beyond issuing and burning. The kit adds their orders, such as freeze.

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/format"
)

// issuerRules are the first under which assets can be created, and their issuers control them.
const issuerRules = 3

// registrar may create assets, on a network with real money whose genesis has format 4 or a later one.
var registrar = appkit.NewCell[appkit.Address]("registrar")

// registrarOf returns who may create assets. An earlier genesis with real money left the ledger no
// record of the operator, so there it is the issuer of the first of the four currencies that has one.
func registrarOf(state appkit.Reader) (found appkit.Address) {
	found = registrar.Get(state)
	for id := 0; found == (appkit.Address{}) && id < len(asset.Names); id++ {
		found = unitOf(asset.Names[id]).issuer(state)
	}
	return found
}

// create adds an asset, which nobody holds yet.
func create(leg *appkit.Leg, a struct {
	asset  asset.Name
	issuer appkit.Address
}) error {
	name := string(a.asset)
	if !format.ValidName(name) || leg.IssuerOf(name) != leg.Application() || a.issuer == (appkit.Address{}) {
		return appkit.Reject(rule.Invalid, "a new asset needs an issuer, and a name that is not another application's")
	}
	if err := rule.Only(leg, "registrar", registrarOf(leg)); err != nil {
		return err
	}
	if u, err := find(leg, name); err == nil && u.issuer(leg) != (appkit.Address{}) {
		return appkit.Reject(rule.Taken, "there is an asset %s", name)
	}
	issuers.Set(leg, a.asset, a.issuer)
	return nil
}

// controls is the ledger's [appkit.App.Controls].
func controls(leg *appkit.Leg, name string) error {
	u, err := findOwn(leg, asset.Sum{Asset: name, Amount: 1})
	if err != nil {
		return err
	}
	return rule.Only(leg, "issuer", u.issuer(leg))
}

func seize(leg *appkit.Leg, a struct {
	from appkit.Address
	asset.Sum
}) error {
	u, err := findSum(leg, a.Sum)
	if err == nil {
		err = leg.Seize(a.from, a.Asset, a.Amount)
	}
	if err != nil {
		return err
	}
	return u.post(leg, debitOf(leg.Sender, a.from, a.Asset, a.Amount))
}
