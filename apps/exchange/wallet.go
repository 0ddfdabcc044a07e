package exchange

import (
	"slices"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/apps/internal/rule"
	"tidewater.example/megablock/format"
)

// An account has the four currencies, and the shares of the pools of the genesis. All else has records of its own.
type account struct {
	balances asset.Amounts
	shares   [Pools]uint64 `decimals:"6"`
}

type (
	holder struct {
		account appkit.Address
		asset   string
	}
	balance struct {
		amount uint64 `decimals:"6" unit_of:"asset"`
	}
	provider struct {
		account appkit.Address
		pool    uint64
	}
	provision struct {
		shares uint64 `decimals:"6"`
	}
	// A portfolio lists the created pools of which an account has shares.
	portfolio struct{ pools []uint64 }
)

// maxStakes bounds a portfolio, and so the work of a freeze.
const maxStakes = 64

var (
	accounts = appkit.NewTable[appkit.Address, account]("account")
	holdings = appkit.NewTable[holder, balance]("holding")
	stakes   = appkit.NewTable[provider, provision]("stake")
	staked   = appkit.NewTable[appkit.Address, portfolio]("staked")
)

// checkAsset rejects what the exchange cannot hold. The node knows who issues an asset, so any name will do.
func checkAsset(leg *appkit.Leg, name string) error {
	if _, err := asset.Parse(name); leg.Rules < openRules || err == nil || !format.ValidName(name) {
		return err
	}
	return nil
}

func checkSum(leg *appkit.Leg, sum asset.Sum) error {
	if err := checkAsset(leg, sum.Asset); err != nil {
		return err
	}
	return rule.Positive("the amount", sum.Amount)
}

func take(leg *appkit.Leg, d asset.Draw) (uint64, error) {
	if err := checkAsset(leg, d.Asset); err != nil {
		return 0, err
	}
	return rule.Take(leg, d.Asset, d.Portion)
}

// A wallet is what one owner has in the exchange, during a leg. It reads the account once, and must be saved.
type wallet struct {
	leg     *appkit.Leg
	owner   appkit.Address
	account account
	opened  bool
}

func (w *wallet) open() *account {
	if !w.opened {
		w.account, w.opened = accounts.Get(w.leg, w.owner), true
	}
	return &w.account
}

func (w *wallet) save() {
	if w.opened {
		accounts.Set(w.leg, w.owner, w.account)
	}
}

// A change is a debit or a credit.
type change struct {
	amount uint64
	debit  bool
}

func (c change) apply(to *uint64) error {
	if c.debit {
		return rule.Debit(to, c.amount)
	}
	rule.Credit(to, c.amount)
	return nil
}

func (w *wallet) debit(name string, amount uint64) error {
	w.leg.Moves(name, w.owner)
	return w.changeBalance(name, change{amount, true})
}

func (w *wallet) credit(name string, amount uint64) {
	w.leg.Moves(name, w.owner)
	_ = w.changeBalance(name, change{amount: amount}) // only a debit can fail
}

func (w *wallet) changeBalance(name string, c change) error {
	if id := asset.Known(name); id >= 0 {
		return c.apply(&w.open().balances[id])
	}
	b := holdings.Get(w.leg, holder{w.owner, name})
	err := c.apply(&b.amount)
	holdings.Set(w.leg, holder{w.owner, name}, b)
	return err
}

func (w *wallet) shares(pool uint64) uint64 {
	if pool < uint64(Pools) {
		return w.open().shares[pool]
	}
	return stakes.Get(w.leg, provider{w.owner, pool}).shares
}

func (w *wallet) changeShares(pool uint64, c change) error {
	if pool < uint64(Pools) {
		return c.apply(&w.open().shares[pool])
	}
	before := w.shares(pool)
	shares := before
	if err := c.apply(&shares); err != nil {
		return err
	}
	if shares > 0 {
		stakes.Set(w.leg, provider{w.owner, pool}, provision{shares})
	} else {
		stakes.Delete(w.leg, provider{w.owner, pool})
	}
	if before > 0 && shares > 0 {
		return nil
	}
	list := slices.DeleteFunc(staked.Get(w.leg, w.owner).pools, func(p uint64) bool { return p == pool })
	if shares > 0 {
		list = append(list, pool)
	}
	switch {
	case len(list) > maxStakes:
		return appkit.Reject(rule.Limit, "an account has shares of at most %d created pools", maxStakes)
	case len(list) == 0:
		staked.Delete(w.leg, w.owner)
	default:
		staked.Set(w.leg, w.owner, portfolio{list})
	}
	return nil
}
