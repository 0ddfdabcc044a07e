package exchange

import (
	"math/big"
	"slices"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/apps/internal/rule"
)

const basisPoints, maxFee = 10_000, 1000

// A pool trades two assets so that the product of its reserves never falls.
// Every rounding favours the pool.
type pool struct {
	assets   [2]string
	fee      uint64    `decimals:"2" unit:"%"` // in basis points of the input
	reserves [2]uint64 `decimals:"6" unit_of:"assets"`
	shares   uint64    `decimals:"6"`
	emptied  uint64    `since:"5"` // how often its last provider has left
}

// checkPrice guards a provider whose bounds do not. Upper bounds on both costs pin the price only while a share's worth cannot fall,
// and whoever opens an empty pool chooses that worth. So a call that would open the pool, and any call on one that can have been
// opened anew since its sender looked, takes the ratio of its bounds for the price. A tenth either way costs it at most 0.12%.
func (p *pool) checkPrice(s stake) error {
	if p.emptied == 0 && s.bound[0] != s.shares {
		return nil
	}
	product := func(a, b uint64, times int64) *big.Int {
		n := new(big.Int).SetUint64(a)
		return n.Mul(n, new(big.Int).SetUint64(b)).Mul(n, big.NewInt(times))
	}
	for side, reserve := range p.reserves {
		if product(reserve, s.bound[1-side], 10).Cmp(product(p.reserves[1-side], s.bound[side], 11)) > 0 {
			return appkit.Reject(rule.Changed, "the pool holds %d %s and %d %s: give bounds in that ratio, to within a tenth",
				p.reserves[0], p.assets[0], p.reserves[1], p.assets[1])
		}
	}
	return nil
}

// exchange puts a sum into the pool and returns what comes out.
func (p *pool) exchange(in asset.Sum) (asset.Sum, error) {
	from := slices.Index(p.assets[:], in.Asset)
	if from < 0 {
		return asset.Sum{}, appkit.Reject(rule.Invalid, "the pool trades %s and %s", p.assets[0], p.assets[1])
	}
	if p.shares == 0 {
		return asset.Sum{}, appkit.Reject(rule.Limit, "the pool is empty")
	}
	to := 1 - from
	net := appkit.MulDiv(in.Amount, basisPoints-p.fee, basisPoints)
	out := appkit.MulDiv(net, p.reserves[to], appkit.Add(p.reserves[from], net))
	rule.Credit(&p.reserves[from], in.Amount)
	p.reserves[to] -= out
	return asset.Sum{Asset: p.assets[to], Amount: out}, nil
}

// Pools is the number of pools at genesis. Each asset but USD has two against USD, so that
// a route can leave USD through one and return through the other.
const Pools = 2 * (int(asset.Count) - 1)

// lockedShares belong to nobody, so no pool of demonstration money is ever empty.
const lockedShares = 1_000_000_000_000

// genesisShares returns what each of so many genesis accounts has of each pool.
func genesisShares(accounts int) uint64 { return asset.FundingAmong(accounts) / 100 }

// genesisPools prices each pair's pools 1% apart, which leaves a first
// borrow-swap-repay something to earn.
func genesisPools(accounts int) (pools [Pools]pool) {
	shares := appkit.Add(lockedShares, appkit.Mul(uint64(accounts), genesisShares(accounts)))
	for i := 0; i < Pools; i += 2 {
		pair := [2]string{asset.USD.String(), asset.Names[1+i/2]}
		pools[i] = pool{assets: pair, fee: 5, reserves: [2]uint64{shares, shares}, shares: shares}
		pools[i+1] = pool{assets: pair, fee: 30, reserves: [2]uint64{shares, shares + shares/100}, shares: shares}
	}
	return pools
}

// Holdings returns what the exchange holds at a genesis with that many accounts.
func Holdings(accounts int) asset.Amounts {
	held := asset.Each(appkit.Mul(uint64(accounts), asset.FundingAmong(accounts)))
	for _, p := range genesisPools(accounts) {
		for side, reserve := range p.reserves {
			rule.Credit(&held[asset.Known(p.assets[side])], reserve)
		}
	}
	return held
}
