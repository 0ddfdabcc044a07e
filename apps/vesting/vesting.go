// Package vesting unlocks grants evenly over time. Anyone may release what has
// vested; only the beneficiary may claim it.
package vesting

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/owned"
	"tidewater.example/megablock/apps/internal/registry"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/apps/internal/till"
)

// issuerRules are the first under which issuers control their assets here.
const issuerRules = 3

// App is the vesting service.
var App = appkit.App{
	Name: "vesting", Version: "6", Rules: rule.Mended, KitRules: 2, SecondKitRules: rule.Mended,
	PolicyRules: issuerRules, Genesis: till.Genesis(genesis),
	Run: till.With(issuerRules, appkit.Methods{
		"grant":   appkit.Method(create),
		"fund":    owned.Method(grants, fund),
		"release": owned.Method(grants, release),
		"claim":   owned.Returning(grants, claim),
		"seize":   appkit.Since(issuerRules, owned.Method(grants, seize)),
	}).Run,
	Query:  appkit.Queries{"vested": appkit.Answer(vested)}.Run,
	Schema: appkit.Schema{grants.Schema(), till.Schema},
}

type grant struct {
	beneficiary              appkit.Address
	start                    uint64 `unit:"time"`
	seconds                  uint64
	total, released, claimed uint64 `decimals:"6" unit:"USD"` // each at least the next
	releases                 uint64
}

func (g *grant) vested(now uint64) uint64 {
	return appkit.MulDiv(g.total, min(g.seconds, max(now, g.start)-g.start), g.seconds)
}

// A grant is never deleted, so its ID always means the same beneficiary.
var grants = owned.NewTable[grant]("grant")

func genesis(g *appkit.Genesis, operator appkit.Address) {
	grants.Fill(g, operator, grant{beneficiary: operator, seconds: registry.Far})
}

func create(leg *appkit.Leg, a struct {
	reference   uint64
	beneficiary appkit.Address
	seconds     uint64
	portion     appkit.Portion `decimals:"6" unit:"USD"`
}) error {
	if err := rule.Positive("the duration", a.seconds); err != nil {
		return err
	}
	amount, err := rule.Take(leg, till.Asset, a.portion)
	if err != nil {
		return err
	}
	leg.Moves(till.Asset, a.beneficiary)
	_, err = grants.Create(leg, a.reference, owned.Never, grant{beneficiary: a.beneficiary, start: leg.Now, seconds: a.seconds, total: amount})
	return err
}

func fund(leg *appkit.Leg, o *owned.Object[grant], portion appkit.Portion) error {
	amount, err := o.Take(leg, till.Asset, portion)
	rule.Credit(&o.Value.total, amount)
	leg.Moves(till.Asset, o.Value.beneficiary)
	return err
}

func release(leg *appkit.Leg, o *owned.Object[grant], a struct {
	tip uint64 `decimals:"6" unit:"USD"`
}) error {
	g := &o.Value
	g.released = max(g.released, g.vested(leg.Now))
	g.releases++
	return till.Tip(leg, a.tip)
}

func claim(leg *appkit.Leg, o *owned.Object[grant], _ struct{}) (till.Paid, error) {
	g := &o.Value
	if err := rule.Only(leg, "beneficiary", g.beneficiary); err != nil {
		return till.Paid{}, err
	}
	if g.released == g.claimed {
		return till.Paid{}, appkit.Reject(rule.Funds, "nothing more has been released")
	}
	paid := till.Pay(leg, appkit.Sub(g.released, g.claimed))
	g.claimed = g.released
	return paid, nil
}

// seize takes all that has not been claimed, vested or not.
func seize(leg *appkit.Leg, o *owned.Object[grant], _ struct{}) error {
	g := &o.Value
	left := g.total - g.claimed
	g.total, g.released = g.claimed, g.claimed
	return till.Seize(leg, g.beneficiary, &left)
}

type progress struct {
	vested uint64 `decimals:"6" unit:"USD"`
}

func vested(q *appkit.Query, id owned.ID) (progress, error) {
	g, err := grants.Find(q, q.Now, id)
	if err != nil {
		return progress{}, err
	}
	return progress{g.vested(q.Now)}, nil
}
