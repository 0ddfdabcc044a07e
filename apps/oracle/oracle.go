// Package oracle keeps price feeds. A feed's price is the median of its last five reports, which outvotes
// a mistake but not an attacker. So the operator can restrict a feed to the reporters that it appoints.
// Only the operator may report to the other feeds, or with demonstration money anyone.
package oracle

import (
	"cmp"
	"slices"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/registry"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/apps/internal/till"
)

// issuerRules are the first under which issuers control their assets here.
const issuerRules = 3

// App is the oracle.
var App = appkit.App{
	Name: "oracle", Version: "6", Rules: rule.Mended, KitRules: 2, SecondKitRules: rule.Mended,
	PolicyRules: issuerRules, Genesis: till.Genesis(genesis),
	Run: till.With(issuerRules, appkit.Methods{
		"report":  appkit.Method(report),
		"fund":    registry.Method(feeds, fund),
		"require": appkit.Returning(require),

		"restrict": appkit.Since(restrictable, appkit.Method(restrict)),
		"appoint":  appkit.Since(restrictable, appkit.Method(appoint)),
		"dismiss":  appkit.Since(restrictable, appkit.Method(dismiss)),
	}).Run,
	Query: appkit.Queries{
		"price": appkit.Answer(func(q *appkit.Query, id uint64) (median, error) { return price(q, id) }),
	}.Run,
	Schema: appkit.Schema{feeds, till.Schema, appkit.DeclaredSince(restrictable, appkit.Schema{restricted, reporters})},
}

const (
	window = 5
	par    = 1_000_000
)

type feed struct {
	reports uint64
	samples [window]uint64 `decimals:"6"`
	funded  uint64         `decimals:"6" unit:"USD"`
}

var feeds = registry.New[feed]("feed")

func genesis(g *appkit.Genesis, _ appkit.Address) {
	feeds.Fill(g, feed{samples: [window]uint64{par, par, par, par, par}})
}

func report(leg *appkit.Leg, a struct {
	id    uint64
	price uint64 `decimals:"6"`
	tip   uint64 `decimals:"6" unit:"USD"`
}) error {
	f, err := feeds.Find(leg, a.id)
	if err != nil {
		return err
	}
	if err := cmp.Or(mayReport(leg, a.id), rule.Positive("the price", a.price)); err != nil {
		return err
	}
	f.samples[f.reports%window] = a.price
	f.reports++
	feeds.Set(leg, a.id, f)
	return till.Tip(leg, a.tip)
}

func fund(leg *appkit.Leg, f *feed, portion appkit.Portion) error {
	amount, err := till.Collect(leg, portion)
	rule.Credit(&f.funded, amount)
	return err
}

// require makes the rest of a bundle conditional on a price.
func require(leg *appkit.Leg, a struct {
	id   uint64
	low  uint64 `decimals:"6"`
	high uint64 `decimals:"6"`
}) (median, error) {
	m, err := price(leg, a.id)
	if err != nil {
		return m, err
	}
	if m.price < a.low || m.price > a.high {
		return m, appkit.Reject(rule.Limit, "the price is %d", m.price)
	}
	return m, nil
}

type median struct {
	price uint64 `decimals:"6"`
}

func price(state appkit.Reader, id uint64) (median, error) {
	f, err := feeds.Find(state, id)
	slices.Sort(f.samples[:])
	return median{f.samples[window/2]}, err
}
