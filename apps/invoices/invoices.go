// Package invoices bills buyers. Anyone may pay an invoice, in parts, up to what
// is due.
package invoices

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/registry"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/apps/internal/till"
)

// App is the invoicing service.
var App = appkit.App{
	Name: "invoices", Version: "1", Genesis: till.Genesis(genesis),
	Run: till.With(appkit.Methods{
		"issue":   appkit.Method(issue),
		"pay":     registry.Method(invoices, pay),
		"waive":   registry.Method(invoices, waive),
		"collect": appkit.Method(collect),
	}).Run,
}

type invoice struct {
	seller, buyer appkit.Address
	due, held     uint64
}

var invoices = registry.New[invoice]("invoice")

const standingDue = 1_000_000_000_000_000

func genesis(g *appkit.Genesis, operator appkit.Address) {
	invoices.Open(g, invoice{seller: operator, buyer: operator, due: standingDue})
}

func issue(leg *appkit.Leg, a struct {
	buyer       appkit.Address
	amount, tip uint64
}) error {
	if err := rule.Positive("the amount", a.amount); err != nil {
		return err
	}
	invoices.Draft(leg, invoice{seller: leg.Sender, buyer: a.buyer, due: a.amount}, func(i invoice) bool { return i.held == 0 })
	return till.Tip(leg, a.tip)
}

func pay(leg *appkit.Leg, i *invoice, portion appkit.Portion) error {
	amount, err := leg.Take(till.Asset, portion)
	if err != nil {
		return err
	}
	if err := i.lower(amount); err != nil {
		return err
	}
	rule.Credit(&i.held, amount)
	return nil
}

func waive(leg *appkit.Leg, i *invoice, a struct{ amount uint64 }) error {
	if err := rule.Only(leg, "seller", i.seller); err != nil {
		return err
	}
	if err := rule.Positive("the amount", a.amount); err != nil {
		return err
	}
	return i.lower(a.amount)
}

func (i *invoice) lower(amount uint64) error {
	if amount > i.due {
		return appkit.Reject(rule.Limit, "only %d is due", i.due)
	}
	i.due -= amount
	return nil
}

func collect(leg *appkit.Leg, id uint64) error {
	i, err := invoices.Find(leg, id)
	if err != nil {
		return err
	}
	if err := rule.Only(leg, "seller", i.seller); err != nil {
		return err
	}
	if i.held == 0 {
		return appkit.Reject(rule.Funds, "there is nothing to collect")
	}
	leg.Give(till.Asset, i.held)
	if i.held = 0; i.due == 0 {
		invoices.Delete(leg, id)
	} else {
		invoices.Set(leg, id, i)
	}
	return nil
}
