// Package exchange trades assets in constant-product pools.
//
// A single cannot bring money with it, so it trades from a balance that its
// sender has deposited. A bundle can swap straight from the purse and back.
package exchange

import (
	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/apps/internal/registry"
	"tidewater.example/megablock/apps/internal/rule"
)

// App is the exchange.
var App = appkit.App{
	Name: "exchange", Version: "3", Rules: 2, KitRules: 2, Genesis: genesis, Room: rule.RoomForAccounts,
	Run: appkit.Methods{
		"trade":   appkit.Returning(trade),
		"swap":    appkit.Returning(swap),
		"sell":    appkit.Returning(sell),
		"route":   appkit.Returning(route),
		"add":     appkit.Returning(add),
		"remove":  appkit.Returning(remove),
		"deposit": appkit.Method(deposit),
		"payout":  appkit.Method(payout),
	}.Run,
	Query:  appkit.Queries{"quote": appkit.Answer(quote)}.Run,
	Schema: appkit.Schema{accounts, pools, rule.Took},
}

type account struct {
	balances asset.Amounts
	shares   [Pools]uint64 `decimals:"6"`
}

var (
	accounts = appkit.NewTable[appkit.Address, account]("account")
	pools    = registry.New[pool]("pool")
)

// genesis opens empty pools, unless the exchange has the holdings of demonstration money.
func genesis(g *appkit.Genesis) error {
	if len(g.Section.Holdings) == 0 {
		for i, p := range genesisPools(0) {
			pools.Set(g, uint64(i), pool{assets: p.assets, fee: p.fee})
		}
		return nil
	}
	funded := account{balances: asset.Each(asset.FundingAmong(len(g.Accounts)))}
	for i, p := range genesisPools(len(g.Accounts)) {
		pools.Set(g, uint64(i), p)
		funded.shares[i] = genesisShares(len(g.Accounts))
	}
	for _, address := range g.Accounts {
		accounts.Set(g, address, funded)
	}
	return Holdings(len(g.Accounts)).CheckHoldings(g)
}

type order struct {
	pool uint64
	asset.Sum
}

func trade(leg *appkit.Leg, a struct {
	order
	least uint64 `decimals:"6"`
}) (asset.Sum, error) {
	id, err := a.Check()
	if err != nil {
		return asset.Sum{}, err
	}
	trader := accounts.Get(leg, leg.Sender)
	if err := rule.Debit(&trader.balances[id], a.Amount); err != nil {
		return asset.Sum{}, err
	}
	out, err := exchange(leg, a.Sum, a.least, a.pool)
	if err != nil {
		return asset.Sum{}, err
	}
	rule.Credit(&trader.balances[asset.Known(out.Asset)], out.Amount)
	accounts.Set(leg, leg.Sender, trader)
	return out, nil
}

// An offer is what to exchange from the purse, and the least to get for it.
type offer struct {
	asset.Draw
	least uint64 `decimals:"6"`
}

func (o offer) through(leg *appkit.Leg, path ...uint64) (asset.Sum, error) {
	_, amount, err := o.Take(leg)
	if err != nil {
		return asset.Sum{}, err
	}
	return exchange(leg, asset.Sum{Asset: o.Asset, Amount: amount}, o.least, path...)
}

type poolOffer struct {
	pool uint64
	offer
}

func swap(leg *appkit.Leg, a poolOffer) (asset.Sum, error) {
	out, err := a.through(leg, a.pool)
	if err != nil {
		return asset.Sum{}, err
	}
	leg.Give(out.Asset, out.Amount)
	return out, nil
}

func sell(leg *appkit.Leg, a poolOffer) (asset.Sum, error) {
	out, err := a.through(leg, a.pool)
	if err != nil {
		return asset.Sum{}, err
	}
	credit(leg, leg.Sender, asset.Known(out.Asset), out.Amount)
	return out, nil
}

func route(leg *appkit.Leg, a struct {
	first, second uint64
	offer
}) (asset.Sum, error) {
	out, err := a.through(leg, a.first, a.second)
	if err != nil {
		return asset.Sum{}, err
	}
	leg.Give(out.Asset, out.Amount)
	return out, nil
}

// exchange passes a sum through each pool of path in turn.
func exchange(leg *appkit.Leg, sum asset.Sum, least uint64, path ...uint64) (asset.Sum, error) {
	for _, id := range path {
		p, err := pools.Find(leg, id)
		if err != nil {
			return sum, err
		}
		if sum, err = p.exchange(sum); err != nil {
			return sum, err
		}
		pools.Set(leg, id, p)
	}
	if least = max(least, 1); sum.Amount < least {
		return sum, appkit.Reject(rule.Limit, "it yields %d %s, less than %d", sum.Amount, sum.Asset, least)
	}
	return sum, nil
}

// A stake is shares of a pool, and a bound on what they are worth on each side.
type stake struct {
	pool   uint64
	shares uint64    `decimals:"6"`
	bound  [2]uint64 `decimals:"6"`
}

func (s stake) find(leg *appkit.Leg) (pool, error) {
	p, err := pools.Find(leg, s.pool)
	if err != nil {
		return p, err
	}
	return p, rule.Positive("the shares", s.shares)
}

func add(leg *appkit.Leg, a stake) (sums [2]asset.Sum, _ error) {
	p, err := a.find(leg)
	if err != nil {
		return sums, err
	}
	if p.shares == 0 && (a.bound[0] != a.shares || a.bound[1] == 0) {
		return sums, appkit.Reject(rule.Invalid, "an empty pool takes as much %s as shares, and some %s", p.assets[0], p.assets[1])
	}
	provider := accounts.Get(leg, leg.Sender)
	for side, most := range a.bound {
		cost := most // The first provider sets the price.
		if p.shares > 0 {
			cost = appkit.MulDivUp(a.shares, p.reserves[side], p.shares)
		}
		if cost > most {
			return sums, appkit.Reject(rule.Limit, "it costs %d %s, more than %d", cost, p.assets[side], most)
		}
		if err := rule.Debit(&provider.balances[asset.Known(p.assets[side])], cost); err != nil {
			return sums, err
		}
		rule.Credit(&p.reserves[side], cost)
		sums[side] = asset.Sum{Asset: p.assets[side], Amount: cost}
	}
	rule.Credit(&p.shares, a.shares)
	rule.Credit(&provider.shares[a.pool], a.shares)
	pools.Set(leg, a.pool, p)
	accounts.Set(leg, leg.Sender, provider)
	return sums, nil
}

func remove(leg *appkit.Leg, a stake) (sums [2]asset.Sum, _ error) {
	p, err := a.find(leg)
	if err != nil {
		return sums, err
	}
	provider := accounts.Get(leg, leg.Sender)
	if err := rule.Debit(&provider.shares[a.pool], a.shares); err != nil {
		return sums, err
	}
	for side, least := range a.bound {
		out := appkit.MulDiv(a.shares, p.reserves[side], p.shares)
		if out < least {
			return sums, appkit.Reject(rule.Limit, "it yields %d %s, less than %d", out, p.assets[side], least)
		}
		p.reserves[side] = appkit.Sub(p.reserves[side], out)
		rule.Credit(&provider.balances[asset.Known(p.assets[side])], out)
		sums[side] = asset.Sum{Asset: p.assets[side], Amount: out}
	}
	p.shares = appkit.Sub(p.shares, a.shares)
	pools.Set(leg, a.pool, p)
	accounts.Set(leg, leg.Sender, provider)
	return sums, nil
}

func deposit(leg *appkit.Leg, a struct {
	to appkit.Address
	asset.Draw
}) error {
	id, amount, err := a.Take(leg)
	if err != nil {
		return err
	}
	credit(leg, a.to, id, amount)
	return nil
}

func credit(leg *appkit.Leg, to appkit.Address, id asset.ID, amount uint64) {
	recipient := accounts.Get(leg, to)
	rule.Credit(&recipient.balances[id], amount)
	accounts.Set(leg, to, recipient)
}

func payout(leg *appkit.Leg, a asset.Sum) error {
	id, err := a.Check()
	if err != nil {
		return err
	}
	owner := accounts.Get(leg, leg.Sender)
	if err := rule.Debit(&owner.balances[id], a.Amount); err != nil {
		return err
	}
	accounts.Set(leg, leg.Sender, owner)
	leg.Give(a.Asset, a.Amount)
	return nil
}

func quote(q *appkit.Query, a order) (asset.Sum, error) {
	p, err := pools.Find(q, a.pool)
	if err != nil {
		return asset.Sum{}, err
	}
	return p.exchange(a.Sum)
}
