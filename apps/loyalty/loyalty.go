// Package loyalty gives cash back on purchases, as points on a card. Every point
// is backed by money that the application holds.
package loyalty

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/registry"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/apps/internal/till"
)

// issuerRules are the first under which issuers control their assets here.
const issuerRules = 3

// App is the loyalty scheme.
var App = appkit.App{
	Name: "loyalty", Version: "6", Rules: rule.Mended, KitRules: 2, SecondKitRules: rule.Mended,
	PolicyRules: issuerRules, Genesis: till.Genesis(genesis),
	Run: till.With(issuerRules, appkit.Methods{
		"visit":    registry.Method(cards, visit),
		"purchase": registry.Returning(cards, purchase),
		"redeem":   registry.Method(cards, redeem),
		"assign":   registry.Method(cards, assign),
		"seize":    appkit.Since(issuerRules, registry.Method(cards, seize)),
	}).Run,
	Schema: appkit.Schema{cards, till.Schema},
}

const (
	regularAfter   = 100 // visits
	percent        = 5
	regularPercent = 10
)

type card struct {
	owner  appkit.Address
	visits uint64
	points uint64 `decimals:"6" unit:"USD"`
}

var cards = registry.New[card]("card")

func genesis(g *appkit.Genesis, operator appkit.Address) { cards.Fill(g, card{owner: operator}) }

func visit(leg *appkit.Leg, c *card, a struct {
	tip uint64 `decimals:"6" unit:"USD"`
}) error {
	c.visits++
	return till.Tip(leg, a.tip)
}

type reward struct {
	points uint64 `decimals:"6" unit:"USD"`
}

func purchase(leg *appkit.Leg, c *card, portion appkit.Portion) (reward, error) {
	amount, err := rule.Take(leg, till.Asset, portion)
	if err != nil {
		return reward{}, err
	}
	back := appkit.MulDiv(amount, percent, 100)
	if c.visits >= regularAfter {
		back = appkit.MulDiv(amount, regularPercent, 100)
	}
	rule.Credit(&c.points, back)
	leg.Moves(till.Asset, c.owner)
	till.Credit(leg, amount-back)
	return reward{back}, nil
}

func redeem(leg *appkit.Leg, c *card, a struct {
	amount uint64 `decimals:"6" unit:"USD"`
}) error {
	if err := rule.Only(leg, "owner", c.owner); err != nil {
		return err
	}
	if err := rule.Positive("the amount", a.amount); err != nil {
		return err
	}
	if err := rule.Debit(&c.points, a.amount); err != nil {
		return err
	}
	leg.Give(till.Asset, a.amount)
	return nil
}

func assign(leg *appkit.Leg, c *card, a struct{ to appkit.Address }) error {
	if err := rule.Only(leg, "owner", c.owner); err != nil {
		return err
	}
	if c.points > 0 {
		leg.Moves(till.Asset, c.owner)
		leg.Moves(till.Asset, a.to)
	}
	c.owner = a.to
	return nil
}

func seize(leg *appkit.Leg, c *card, _ struct{}) error { return till.Seize(leg, c.owner, &c.points) }
