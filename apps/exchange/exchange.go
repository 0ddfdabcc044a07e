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
	Name: "exchange", Version: "6", Rules: rule.Mended, KitRules: 2, SecondKitRules: rule.Mended,
	PolicyRules: openRules, Frozen: withdrawFrozen, Genesis: genesis, Room: rule.RoomForAccounts,
	Run: appkit.Methods{
		"trade":   appkit.Returning(trade),
		"swap":    appkit.Returning(swap),
		"sell":    appkit.Returning(sell),
		"route":   appkit.Returning(route),
		"add":     appkit.Returning(add),
		"remove":  appkit.Returning(remove),
		"deposit": appkit.Method(deposit),
		"payout":  appkit.Method(payout),
		"create":  appkit.Since(openRules, appkit.Returning(create)),
		"seize":   appkit.Since(openRules, appkit.Method(seize)),
		"unwind":  appkit.Since(openRules, appkit.Returning(unwind)),
	}.Run,
	Query:  appkit.Queries{"quote": appkit.Answer(quote)}.Run,
	Schema: appkit.Schema{accounts, pools, appkit.DeclaredSince(openRules, appkit.Schema{holdings, stakes, staked, created, unwound}), rule.Took},
}

// openRules are the first under which the exchange takes any asset, and anyone can create a pool.
const openRules = 3

var (
	pools   = registry.New[pool]("pool")
	created = appkit.NewCell[uint64]("created") // how many pools there are beyond those of the genesis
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
	if err := checkSum(leg, a.Sum); err != nil {
		return asset.Sum{}, err
	}
	trader := wallet{leg: leg, owner: leg.Sender}
	if err := trader.debit(a.Asset, a.Amount); err != nil {
		return asset.Sum{}, err
	}
	out, err := exchange(leg, a.Sum, a.least, a.pool)
	if err != nil {
		return asset.Sum{}, err
	}
	trader.credit(out.Asset, out.Amount)
	trader.save()
	return out, nil
}

// An offer is what to exchange from the purse, and the least to get for it.
type offer struct {
	asset.Draw
	least uint64 `decimals:"6"`
}

func (o offer) through(leg *appkit.Leg, path ...uint64) (asset.Sum, error) {
	amount, err := take(leg, o.Draw)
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
	credit(leg, leg.Sender, out.Asset, out.Amount)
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
		leg.Moves(sum.Asset, leg.Sender)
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
	if p.shares > 0 && leg.Rules >= rule.Mended {
		if err := p.checkPrice(a); err != nil {
			return sums, err
		}
	}
	provider := wallet{leg: leg, owner: leg.Sender}
	for side, most := range a.bound {
		cost := most // The first provider sets the price.
		if p.shares > 0 {
			cost = appkit.MulDivUp(a.shares, p.reserves[side], p.shares)
		}
		if cost > most {
			return sums, appkit.Reject(rule.Limit, "it costs %d %s, more than %d", cost, p.assets[side], most)
		}
		if err := provider.debit(p.assets[side], cost); err != nil {
			return sums, err
		}
		rule.Credit(&p.reserves[side], cost)
		sums[side] = asset.Sum{Asset: p.assets[side], Amount: cost}
	}
	rule.Credit(&p.shares, a.shares)
	if err := provider.changeShares(a.pool, change{amount: a.shares}); err != nil {
		return sums, err
	}
	pools.Set(leg, a.pool, p)
	provider.save()
	return sums, nil
}

func remove(leg *appkit.Leg, a stake) (sums [2]asset.Sum, _ error) {
	p, err := a.find(leg)
	if err != nil {
		return sums, err
	}
	for _, name := range p.assets {
		leg.Moves(name, leg.Sender)
	}
	provider := wallet{leg: leg, owner: leg.Sender}
	return provider.redeem(p, a)
}

// redeem turns shares of a pool into balances, and saves both.
func (w *wallet) redeem(p pool, a stake) (sums [2]asset.Sum, _ error) {
	if err := w.changeShares(a.pool, change{a.shares, true}); err != nil {
		return sums, err
	}
	for side, least := range a.bound {
		out := appkit.MulDiv(a.shares, p.reserves[side], p.shares)
		if out < least {
			return sums, appkit.Reject(rule.Limit, "it yields %d %s, less than %d", out, p.assets[side], least)
		}
		p.reserves[side] = appkit.Sub(p.reserves[side], out)
		_ = w.changeBalance(p.assets[side], change{amount: out}) // only a debit can fail
		sums[side] = asset.Sum{Asset: p.assets[side], Amount: out}
	}
	if p.shares = appkit.Sub(p.shares, a.shares); p.shares == 0 && w.leg.Rules >= rule.Mended {
		p.emptied++
	}
	pools.Set(w.leg, a.pool, p)
	w.save()
	return sums, nil
}

type number struct{ pool uint64 }

// create opens an empty pool, whose first provider sets the price.
func create(leg *appkit.Leg, a struct {
	assets [2]string
	fee    uint64 `decimals:"2" unit:"%"`
}) (number, error) {
	if checkAsset(leg, a.assets[0]) != nil || checkAsset(leg, a.assets[1]) != nil || a.assets[0] == a.assets[1] || a.fee > maxFee {
		return number{}, appkit.Reject(rule.Invalid, "a pool has two different assets, and a fee of at most %d parts in %d", maxFee, basisPoints)
	}
	count := created.Get(leg)
	created.Set(leg, count+1)
	id := uint64(Pools) + count
	pools.Set(leg, id, pool{assets: a.assets, fee: a.fee})
	return number{id}, nil
}

func deposit(leg *appkit.Leg, a struct {
	to appkit.Address
	asset.Draw
}) error {
	amount, err := take(leg, a.Draw)
	if err != nil {
		return err
	}
	credit(leg, a.to, a.Asset, amount)
	return nil
}

func credit(leg *appkit.Leg, to appkit.Address, name string, amount uint64) {
	recipient := wallet{leg: leg, owner: to}
	recipient.credit(name, amount)
	recipient.save()
}

func payout(leg *appkit.Leg, a asset.Sum) error {
	if err := checkSum(leg, a); err != nil {
		return err
	}
	owner := wallet{leg: leg, owner: leg.Sender}
	if err := owner.debit(a.Asset, a.Amount); err != nil {
		return err
	}
	owner.save()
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
