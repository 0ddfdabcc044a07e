// Package escrow holds a payment until the payer or an arbiter releases it, or
// the payee or the arbiter sends it back.
package escrow

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/registry"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/apps/internal/till"
)

// App is the escrow service.
var App = appkit.App{
	Name: "escrow", Version: "1", Genesis: till.Genesis(genesis),
	Run: till.With(appkit.Methods{
		"open":    appkit.Method(open),
		"fund":    registry.Method(deals, fund),
		"release": registry.Method(deals, release),
		"refund":  registry.Method(deals, refund),
		"collect": appkit.Method(collect),
	}).Run,
}

const (
	undecided = iota
	released
	refunded
)

type deal struct {
	payer, payee, arbiter appkit.Address
	state, held           uint64
}

var deals = registry.New[deal]("deal")

func genesis(g *appkit.Genesis, operator appkit.Address) {
	deals.Open(g, deal{payer: operator, payee: operator, arbiter: operator})
}

func open(leg *appkit.Leg, a struct {
	payee, arbiter appkit.Address
	tip            uint64
}) error {
	deals.Draft(leg, deal{payer: leg.Sender, payee: a.payee, arbiter: a.arbiter}, func(d deal) bool { return d.held == 0 })
	return till.Tip(leg, a.tip)
}

var errDecided = appkit.Reject(rule.Closed, "the deal is decided")

func fund(leg *appkit.Leg, d *deal, portion appkit.Portion) error {
	if d.state != undecided {
		return errDecided
	}
	amount, err := leg.Take(till.Asset, portion)
	rule.Credit(&d.held, amount)
	return err
}

func release(leg *appkit.Leg, d *deal, _ struct{}) error {
	if d.state != undecided {
		return errDecided
	}
	d.state = released
	return rule.Only(leg, "payer or the arbiter", d.payer, d.arbiter)
}

func refund(leg *appkit.Leg, d *deal, _ struct{}) error {
	if d.state != undecided {
		return errDecided
	}
	d.state = refunded
	return rule.Only(leg, "payee or the arbiter", d.payee, d.arbiter)
}

func collect(leg *appkit.Leg, id uint64) error {
	d, err := deals.Find(leg, id)
	switch {
	case err != nil:
	case d.state == released:
		err = rule.Only(leg, "payee", d.payee)
	case d.state == refunded:
		err = rule.Only(leg, "payer", d.payer)
	default:
		err = appkit.Reject(rule.Early, "the deal is not decided")
	}
	if err != nil {
		return err
	}
	deals.Delete(leg, id)
	leg.Give(till.Asset, d.held)
	return nil
}
