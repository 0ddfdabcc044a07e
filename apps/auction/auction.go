// Package auction runs all-pay auctions, as charities do: the seller keeps every
// bid, and the highest wins the lot. No bid is refunded, so a lot is one record
// however many bid on it.
package auction

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/registry"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/apps/internal/till"
)

// App is the auction house.
var App = appkit.App{
	Name: "auction", Version: "1", Genesis: till.Genesis(genesis),
	Run: till.With(appkit.Methods{
		"list":    appkit.Method(list),
		"bid":     registry.Method(lots, bid),
		"collect": registry.Method(lots, collect),
	}).Run,
}

type lot struct {
	seller     appkit.Address
	end        uint64
	leader     appkit.Address
	best, held uint64
}

var lots = registry.New[lot]("lot")

func genesis(g *appkit.Genesis, operator appkit.Address) {
	lots.Open(g, lot{seller: operator, end: registry.Far, leader: operator})
}

func list(leg *appkit.Leg, a struct{ seconds, tip uint64 }) error {
	if err := rule.Positive("the duration", a.seconds); err != nil {
		return err
	}
	listed := lot{seller: leg.Sender, end: appkit.Add(leg.Now, a.seconds), leader: leg.Sender}
	lots.Draft(leg, listed, func(l lot) bool { return l.held == 0 })
	return till.Tip(leg, a.tip)
}

func bid(leg *appkit.Leg, l *lot, portion appkit.Portion) error {
	if err := rule.Before(leg, l.end); err != nil {
		return err
	}
	amount, err := leg.Take(till.Asset, portion)
	if err != nil {
		return err
	}
	rule.Credit(&l.held, amount)
	if amount > l.best {
		l.leader, l.best = leg.Sender, amount
	}
	return nil
}

func collect(leg *appkit.Leg, l *lot, _ struct{}) error {
	if leg.Now < l.end {
		return appkit.Reject(rule.Early, "bidding goes on until %d", l.end)
	}
	if err := rule.Only(leg, "seller", l.seller); err != nil {
		return err
	}
	if l.held == 0 {
		return appkit.Reject(rule.Funds, "there is nothing to collect")
	}
	leg.Give(till.Asset, l.held)
	l.held = 0
	return nil
}
