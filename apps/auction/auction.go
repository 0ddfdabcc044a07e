// Package auction runs all-pay auctions, as charities do: the seller keeps every
// bid, and the highest wins the lot. No bid is refunded, so a lot is one record
// however many bid on it. Once it has a bid it stays for good, to say who won.
package auction

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/owned"
	"tidewater.example/megablock/apps/internal/registry"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/apps/internal/till"
)

// issuerRules are the first under which issuers control their assets here.
const issuerRules = 4

// App is the auction house.
var App = appkit.App{
	Name: "auction", Version: "6", Rules: rule.Mended, KitRules: 2, SecondKitRules: rule.Mended,
	PolicyRules: issuerRules, Genesis: till.Genesis(genesis),
	Run: till.With(issuerRules, appkit.Methods{
		"list":    appkit.Returning(list),
		"bid":     owned.Method(lots, bid),
		"collect": owned.Returning(lots, collect),
		"tidy":    appkit.Method(lots.Tidy),
		"seize":   appkit.Since(issuerRules, owned.Method(lots, seize)),
	}).Run,
	Schema: appkit.Schema{lots.Schema(), overtook, till.Schema},
}

type lot struct {
	seller     appkit.Address
	end        uint64 `unit:"time"`
	leader     appkit.Address
	best, held uint64 `decimals:"6" unit:"USD"`
}

var lots = owned.NewTable[lot]("lot")

// overtook names the leader whom a bid has put behind it, and that leader's bid.
var overtook = appkit.NewEvent[lead]("overtook")

type lead struct {
	leader appkit.Address
	best   uint64 `decimals:"6" unit:"USD"`
}

func genesis(g *appkit.Genesis, operator appkit.Address) {
	lots.Fill(g, operator, lot{seller: operator, end: registry.Far, leader: operator})
}

func list(leg *appkit.Leg, a struct {
	reference uint64
	seconds   uint64
	tip       uint64 `decimals:"6" unit:"USD"`
}) (created owned.Created, err error) {
	end, err := owned.After(leg, a.seconds)
	if err != nil {
		return created, err
	}
	if created, err = lots.Create(leg, a.reference, end, lot{seller: leg.Sender, end: end, leader: leg.Sender}); err != nil {
		return created, err
	}
	return created, till.Tip(leg, a.tip)
}

func bid(leg *appkit.Leg, o *owned.Object[lot], portion appkit.Portion) error {
	l := &o.Value
	if err := rule.Before(leg, l.end); err != nil {
		return err
	}
	amount, err := o.Take(leg, till.Asset, portion)
	if err != nil {
		return err
	}
	rule.Credit(&l.held, amount)
	leg.Moves(till.Asset, l.seller)
	if amount > l.best {
		overtook.Emit(leg, lead{l.leader, l.best})
		l.leader, l.best = leg.Sender, amount
	}
	return nil
}

func collect(leg *appkit.Leg, o *owned.Object[lot], _ struct{}) (till.Paid, error) {
	l := &o.Value
	if leg.Now < l.end {
		return till.Paid{}, appkit.Reject(rule.Early, "bidding goes on until %d", l.end)
	}
	if err := rule.Only(leg, "seller", l.seller); err != nil {
		return till.Paid{}, err
	}
	if l.held == 0 {
		return till.Paid{}, appkit.Reject(rule.Funds, "there is nothing to collect")
	}
	paid := till.Pay(leg, l.held)
	l.held = 0
	return paid, nil
}

func seize(leg *appkit.Leg, o *owned.Object[lot], _ struct{}) error {
	return till.Seize(leg, o.Value.seller, &o.Value.held)
}
