// Package invoices bills buyers. Anyone may pay an invoice, in parts, up to what
// is due.
package invoices

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/owned"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/apps/internal/till"
)

// issuerRules are the first under which issuers control their assets here.
const issuerRules = 4

// App is the invoicing service.
var App = appkit.App{
	Name: "invoices", Version: "6", Rules: rule.Mended, KitRules: 2, SecondKitRules: rule.Mended,
	PolicyRules: issuerRules, Genesis: till.Genesis(genesis),
	Run: till.With(issuerRules, appkit.Methods{
		"issue":   appkit.Returning(issue),
		"pay":     owned.Returning(invoices, pay),
		"waive":   owned.Method(invoices, waive),
		"collect": owned.Returning(invoices, collect),
		"tidy":    appkit.Method(invoices.Tidy),
		"seize":   appkit.Since(issuerRules, owned.Method(invoices, seize)),
	}).Run,
	Schema: appkit.Schema{invoices.Schema(), till.Schema},
}

type invoice struct {
	seller, buyer appkit.Address
	due, held     uint64 `decimals:"6" unit:"USD"`
}

var invoices = owned.NewTable[invoice]("invoice")

const standingDue = 1_000_000_000_000_000

func genesis(g *appkit.Genesis, operator appkit.Address) {
	invoices.Fill(g, operator, invoice{seller: operator, buyer: operator, due: standingDue})
}

func issue(leg *appkit.Leg, a struct {
	reference uint64
	buyer     appkit.Address
	amount    uint64 `decimals:"6" unit:"USD"`
	seconds   uint64
	tip       uint64 `decimals:"6" unit:"USD"`
}) (created owned.Created, err error) {
	if err := rule.Positive("the amount", a.amount); err != nil {
		return created, err
	}
	lapses, err := owned.After(leg, a.seconds)
	if err != nil {
		return created, err
	}
	if created, err = invoices.Create(leg, a.reference, lapses, invoice{seller: leg.Sender, buyer: a.buyer, due: a.amount}); err != nil {
		return created, err
	}
	return created, till.Tip(leg, a.tip)
}

type remainder struct {
	due uint64 `decimals:"6" unit:"USD"`
}

func pay(leg *appkit.Leg, o *owned.Object[invoice], portion appkit.Portion) (remainder, error) {
	i := &o.Value
	amount, err := o.Take(leg, till.Asset, portion)
	if err != nil {
		return remainder{}, err
	}
	if err := i.lower(amount); err != nil {
		return remainder{}, err
	}
	rule.Credit(&i.held, amount)
	leg.Moves(till.Asset, i.seller)
	return remainder{i.due}, nil
}

func waive(leg *appkit.Leg, o *owned.Object[invoice], a struct {
	amount uint64 `decimals:"6" unit:"USD"`
}) error {
	i := &o.Value
	if err := rule.Only(leg, "seller", i.seller); err != nil {
		return err
	}
	if err := rule.Positive("the amount", a.amount); err != nil {
		return err
	}
	if err := i.lower(a.amount); err != nil {
		return err
	}
	deleteIfSettled(o)
	return nil
}

func (i *invoice) lower(amount uint64) error {
	if amount > i.due {
		return appkit.Reject(rule.Limit, "only %d is due", i.due)
	}
	i.due -= amount
	return nil
}

func collect(leg *appkit.Leg, o *owned.Object[invoice], _ struct{}) (till.Paid, error) {
	i := &o.Value
	if err := rule.Only(leg, "seller", i.seller); err != nil {
		return till.Paid{}, err
	}
	if i.held == 0 {
		return till.Paid{}, appkit.Reject(rule.Funds, "there is nothing to collect")
	}
	paid := till.Pay(leg, i.held)
	i.held = 0
	deleteIfSettled(o)
	return paid, nil
}

func seize(leg *appkit.Leg, o *owned.Object[invoice], _ struct{}) error {
	err := till.Seize(leg, o.Value.seller, &o.Value.held)
	deleteIfSettled(o)
	return err
}

func deleteIfSettled(o *owned.Object[invoice]) {
	if o.Value.due == 0 && o.Value.held == 0 {
		o.Delete()
	}
}
