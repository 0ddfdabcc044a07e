// Package escrow holds a payment until the payer or an arbiter releases it, or
// the payee or the arbiter sends it back. A deal whose arbiter is the zero
// address has none, since nobody can send from it.
package escrow

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/apps/internal/owned"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/apps/internal/till"
)

// issuerRules are the first under which issuers control their assets here.
const issuerRules = 4

// App is the escrow service.
var App = appkit.App{
	Name: "escrow", Version: "6", Rules: rule.Mended, KitRules: 2, SecondKitRules: rule.Mended,
	PolicyRules: issuerRules, Genesis: till.Genesis(genesis),
	Run: till.With(issuerRules, appkit.Methods{
		"open":    appkit.Returning(open),
		"fund":    owned.Method(deals, fund),
		"release": owned.Method(deals, release),
		"refund":  owned.Method(deals, refund),
		"collect": owned.Returning(deals, collect),
		"pledge":  appkit.Since(1, owned.Method(deals, pledge)),
		"claim":   appkit.Since(1, owned.Returning(deals, claim)),
		"tidy":    appkit.Method(deals.Tidy),
		"seize":   appkit.Since(issuerRules, owned.Method(deals, seize)),
	}).Run,
	Schema: appkit.Schema{deals.Schema(), pledges, till.Schema},
}

const (
	undecided = iota
	released
	refunded
)

type deal struct {
	payer, payee, arbiter appkit.Address
	state                 uint64
	held                  uint64 `decimals:"6" unit:"USD"`
}

// A deal that has been funded stays for good, to say how it was decided.
var deals = owned.NewTable[deal]("deal")

func genesis(g *appkit.Genesis, operator appkit.Address) {
	deals.Fill(g, operator, deal{payer: operator, payee: operator, arbiter: operator})
}

func open(leg *appkit.Leg, a struct {
	reference      uint64
	payee, arbiter appkit.Address
	seconds        uint64
	tip            uint64 `decimals:"6" unit:"USD"`
}) (created owned.Created, err error) {
	lapses, err := owned.After(leg, a.seconds)
	if err != nil {
		return created, err
	}
	if created, err = deals.Create(leg, a.reference, lapses, deal{payer: leg.Sender, payee: a.payee, arbiter: a.arbiter}); err != nil {
		return created, err
	}
	return created, till.Tip(leg, a.tip)
}

var errDecided = appkit.Reject(rule.Closed, "the deal is decided")

// fund names the other parties, or the payer could open another deal under its
// ID the moment that it lapses, just before somebody funds it.
func fund(leg *appkit.Leg, o *owned.Object[deal], a struct {
	payee, arbiter appkit.Address
	portion        appkit.Portion `decimals:"6" unit:"USD"`
}) error {
	d := &o.Value
	if err := d.checkOpen(a.payee, a.arbiter); err != nil {
		return err
	}
	amount, err := o.Take(leg, till.Asset, a.portion)
	rule.Credit(&d.held, amount)
	leg.Moves(till.Asset, d.payer)
	return err
}

func (d *deal) checkOpen(payee, arbiter appkit.Address) error {
	if d.payee != payee || d.arbiter != arbiter {
		return appkit.Reject(rule.Changed, "the deal has another payee or arbiter")
	}
	if d.state != undecided {
		return errDecided
	}
	return nil
}

// pledges has what each deal holds of any asset, beside its dollars.
var pledges = appkit.NewTable[pledged, amount]("pledge")

type pledged struct {
	owned.ID
	asset string
}

type amount struct {
	amount uint64 `decimals:"6" unit_of:"asset"`
}

// pledge is [fund] for any asset.
func pledge(leg *appkit.Leg, o *owned.Object[deal], a struct {
	payee, arbiter appkit.Address
	asset.Draw
}) error {
	if err := o.Value.checkOpen(a.payee, a.arbiter); err != nil {
		return err
	}
	taken, err := o.Take(leg, a.Asset, a.Portion)
	if err == nil {
		leg.Moves(a.Asset, o.Value.payer)
		key := pledged{o.ID, a.Asset}
		pledges.Set(leg, key, amount{appkit.Add(pledges.Get(leg, key).amount, taken)})
	}
	return err
}

// claim is [collect] for what was pledged of one asset.
func claim(leg *appkit.Leg, o *owned.Object[deal], a struct{ asset string }) (amount, error) {
	if err := o.Value.checkWinner(leg); err != nil {
		return amount{}, err
	}
	key := pledged{o.ID, a.asset}
	held, ok := pledges.Lookup(leg, key)
	if !ok {
		return held, appkit.Reject(rule.Funds, "there is nothing to claim")
	}
	pledges.Delete(leg, key)
	leg.Moves(a.asset, o.Value.payer)
	leg.Give(a.asset, held.amount)
	return held, nil
}

// checkWinner rejects a leg unless the deal has been decided for its sender.
func (d *deal) checkWinner(leg *appkit.Leg) error {
	switch d.state {
	case released:
		return rule.Only(leg, "payee", d.payee)
	case refunded:
		return rule.Only(leg, "payer", d.payer)
	}
	return appkit.Reject(rule.Early, "the deal is not decided")
}

func release(leg *appkit.Leg, o *owned.Object[deal], _ struct{}) error {
	d := &o.Value
	if d.state != undecided {
		return errDecided
	}
	// Nothing bars the arbiter, since anybody can add a dollar to a deal in another asset. The payee cannot collect a barred payer's.
	if d.state = released; d.held > 0 && leg.Rules >= rule.Mended && leg.Sender == d.payer {
		leg.Moves(till.Asset, d.payer)
	}
	return rule.Only(leg, "payer or the arbiter", d.payer, d.arbiter)
}

func refund(leg *appkit.Leg, o *owned.Object[deal], _ struct{}) error {
	d := &o.Value
	if d.state != undecided {
		return errDecided
	}
	d.state = refunded
	return rule.Only(leg, "payee or the arbiter", d.payee, d.arbiter)
}

func collect(leg *appkit.Leg, o *owned.Object[deal], _ struct{}) (till.Paid, error) {
	d := &o.Value
	if err := d.checkWinner(leg); err != nil {
		return till.Paid{}, err
	}
	if d.held == 0 {
		return till.Paid{}, appkit.Reject(rule.Funds, "there is nothing to collect")
	}
	leg.Moves(till.Asset, d.payer) // or a frozen payer could release its money to an accomplice
	paid := till.Pay(leg, d.held)
	d.held = 0
	return paid, nil
}

// seize takes all that a deal holds of an asset, under the issuer's warrant.
func seize(leg *appkit.Leg, o *owned.Object[deal], a struct{ asset string }) error {
	if err := leg.Warranted(a.asset); err != nil {
		return err
	}
	d, key := &o.Value, pledged{o.ID, a.asset}
	held := pledges.Get(leg, key).amount
	pledges.Delete(leg, key)
	if a.asset == till.Asset {
		held, d.held = appkit.Add(held, d.held), 0
	}
	if held == 0 {
		return appkit.Reject(rule.Funds, "there is nothing to seize")
	}
	// A deal has no list of its pledges, so a release cannot check them. But the payee cannot claim a barred payer's, which stay the payer's.
	withheld := leg.Rules >= rule.Mended && leg.Barred(a.asset, d.payer) && !leg.Barred(a.asset, d.payee)
	if d.state == released && !withheld {
		return leg.Seize(d.payee, a.asset, held)
	}
	return leg.Seize(d.payer, a.asset, held)
}
