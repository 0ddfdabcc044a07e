package model

import (
	"math/big"
	"slices"

	"tidewater.example/megablock/format"
)

const pools = 6

type trader struct {
	Balance Amounts
	Shares  [pools]uint64
}

type pool struct {
	Asset   [2]string
	Fee     uint64
	Reserve [2]uint64
	Shares  uint64
	Emptied added
}

func (p pool) worth() (worth Amounts) {
	for side, reserve := range p.Reserve {
		if asset := slices.Index(Assets[:], p.Asset[side]); asset >= 0 {
			worth[asset] += reserve
		}
	}
	return worth
}

type exchange struct {
	leg      *leg
	accounts *table[format.Address, trader]
	pools    *table[uint64, pool]
	// These are of the assets and pools that were created.
	holdings holdings
	stakes   *table[stakeID, quantity]
	staked   *table[format.Address, portfolio]
}

type (
	stakeID struct {
		Account format.Address
		Pool    uint64
	}
	portfolio struct{ Pools []uint64 }
)

const maxStakes = 64

func (x exchange) asset(p pool, side int) int { return x.leg.app.model.assetOf(p.Asset[side]) }

func foundExchange(app *application) {
	funding := app.model.funding()
	stake := funding / 100
	size := liquidity + uint64(len(app.model.funded.addresses))*stake
	var first [pools]pool
	for p := range first {
		first[p] = pool{[2]string{Assets[usd], Assets[1+p/2]}, 5, [2]uint64{size, size}, size, 0}
		if p%2 == 1 {
			first[p].Fee, first[p].Reserve[1] = 30, size+size/100
		}
		app.books = app.books.Plus(first[p].worth())
	}
	x := exchange{
		leg: &app.model.leg,
		accounts: newAccounts(app, trader{each(funding), [pools]uint64{stake, stake, stake, stake, stake, stake}},
			func(t trader) Amounts { return t.Balance }),
		pools:    newTable(app, "pool", func(p uint64) (pool, bool) { return first[p%pools], p < pools }, pool.worth),
		holdings: newHoldings(app), stakes: newTable(app, "stake", absent[stakeID, quantity], nil), staked: newTable(app, "staked", absent[format.Address, portfolio], nil),
	}
	created := newTable(app, "created", absent[struct{}, uint64], nil)
	app.frozen = x.withdrawFrozen

	app.on("trade p asset amount least", func(l *leg) {
		amount, asset := l.positive(2), l.traded(1)
		x.charge(l.sender, asset, amount)
		asset, out := x.exchange(l.uint(0), asset, amount)
		x.credit(l.sender, asset, l.returnsSum(asset, atLeast(out, l.uint(3))))
	})
	app.on("swap p asset portion least", func(l *leg) {
		asset := l.traded(1)
		asset, out := x.exchange(l.uint(0), asset, l.portion(2, asset))
		l.give(asset, l.returnsSum(asset, atLeast(out, l.uint(3))))
	})
	app.on("sell p asset portion least", func(l *leg) {
		asset := l.traded(1)
		asset, out := x.exchange(l.uint(0), asset, l.portion(2, asset))
		x.credit(l.sender, asset, l.returnsSum(asset, atLeast(out, l.uint(3))))
	})
	app.on("route p q asset portion least", func(l *leg) {
		asset := l.traded(2)
		asset, out := x.exchange(l.uint(0), asset, l.portion(3, asset))
		asset, out = x.exchange(l.uint(1), asset, out)
		l.give(asset, l.returnsSum(asset, atLeast(out, l.uint(4))))
	})
	app.on("add p shares most0 most1", x.add)
	app.on("remove p shares least0 least1", x.remove)
	app.on("deposit @to asset portion", func(l *leg) {
		asset := l.traded(1)
		x.credit(l.address(0), asset, l.portion(2, asset))
	})
	app.on("payout asset amount", func(l *leg) {
		amount, asset := l.positive(1), l.traded(0)
		x.charge(l.sender, asset, amount)
		l.give(asset, amount)
	})
	app.onIssuers("seize @from asset amount", func(l *leg) {
		amount, asset := l.positive(2), l.traded(1)
		l.seize(l.address(0), asset, amount)
		x.charge(l.address(0), asset, amount)
	})
	app.onIssuers("unwind @owner p asset", func(l *leg) {
		asset, p := l.warranted(2), x.pools.find(l.uint(1))
		shares := x.shares(l.address(0), l.uint(1))
		require(slices.Contains(p.Asset[:], l.nameOf(asset)) && shares > 0, "funds")
		x.returnsBoth(l, p, x.redeem(l.address(0), l.uint(1), shares, [2]uint64{}))
	})
	app.onIssuers("create asset0 asset1 fee", func(l *leg) {
		first, second, count := l.traded(0), l.traded(1), created.get(struct{}{})
		require(first != second && l.uint(2) <= 1000, "invalid")
		created.set(struct{}{}, count+1)
		x.pools.set(l.returns(pools+count), pool{Asset: [2]string{l.nameOf(first), l.nameOf(second)}, Fee: l.uint(2)})
	})
}

// traded is the exchange's "known asset". From rules 3 on that is any name.
func (l *leg) traded(i int) int {
	if l.app.has(policyRules) && format.ValidName(l.text(i)) {
		return l.app.model.assetOf(l.text(i))
	}
	return l.asset(i)
}

func (x exchange) change(owner format.Address, asset int, by func(*uint64, uint64), amount uint64) {
	account := x.accounts.get(owner)
	if x.holdings.change(x.leg, owner, &account.Balance, asset, by, amount); isCurrency(asset) {
		x.accounts.set(owner, account)
	}
}

func (x exchange) credit(to format.Address, asset int, amount uint64) {
	x.change(to, asset, raise, amount)
	x.leg.moves(asset, to)
}

func (x exchange) charge(from format.Address, asset int, amount uint64) {
	x.change(from, asset, debit, amount)
	x.leg.moves(asset, from)
}

func (x exchange) shares(owner format.Address, id uint64) uint64 {
	if id < pools {
		return x.accounts.get(owner).Shares[id]
	}
	return x.stakes.get(stakeID{owner, id}).Amount
}

func (x exchange) changeShares(owner format.Address, id uint64, by func(*uint64, uint64), amount uint64) {
	if account := x.accounts.get(owner); id < pools {
		by(&account.Shares[id], amount)
		x.accounts.set(owner, account)
		return
	}
	shares, list := x.shares(owner, id), slices.Clone(x.staked.get(owner).Pools)
	if shares == 0 {
		list = append(list, id)
	}
	if by(&shares, amount); shares > 0 {
		x.stakes.set(stakeID{owner, id}, quantity{shares})
	} else {
		x.stakes.delete(stakeID{owner, id})
		list = slices.DeleteFunc(list, func(p uint64) bool { return p == id })
	}
	if require(len(list) <= maxStakes, "limit"); len(list) > 0 {
		x.staked.set(owner, portfolio{list})
	} else {
		x.staked.delete(owner)
	}
}

func (x exchange) withdrawFrozen(l *leg, asset int, owner format.Address) {
	var count uint64
	for _, id := range append([]uint64{0, 1, 2, 3, 4, 5}, x.staked.get(owner).Pools...) {
		if p, shares := x.pools.get(id), x.shares(owner, id); shares > 0 && slices.Contains(p.Asset[:], l.nameOf(asset)) {
			x.redeem(owner, id, shares, [2]uint64{})
			count++
		}
	}
	if count > 0 {
		l.emit("unwound", owner.Value(), format.Text(l.nameOf(asset)), format.Uint(count))
		if l.app.rules >= 5 && len(format.NewOutput(nil, l.events).Append(nil)) > len(format.EncodeCall("heed"))+format.OutputSlack {
			l.events = l.events[:len(l.events)-1]
		}
	}
}

func (x exchange) exchange(id uint64, asset int, in uint64) (other int, out uint64) {
	p := x.pools.find(id)
	side := slices.Index(p.Asset[:], x.leg.nameOf(asset))
	require(side >= 0, "invalid")
	require(p.Shares > 0, "limit")
	net := floor(in, 10000-p.Fee, 10000)
	out = floor(net, p.Reserve[1-side], add(p.Reserve[side], net))
	raise(&p.Reserve[side], in)
	lower(&p.Reserve[1-side], out)
	x.pools.set(id, p)
	other = x.asset(p, 1-side)
	x.leg.moves(other, x.leg.sender)
	return other, out
}

func atLeast(out, least uint64) uint64 {
	require(out >= max(least, 1), "limit")
	return out
}

func (x exchange) add(l *leg) {
	id := l.uint(0)
	p, shares, costs := x.pools.find(id), l.positive(1), [2]uint64{l.uint(2), l.uint(3)}
	require(p.Shares > 0 || costs[0] == shares && costs[1] > 0, "invalid")
	if l.app.rules >= 5 && p.Shares > 0 && (p.Emptied > 0 || costs[0] == shares) {
		// This is the ratio of the pool's price to that of the bounds.
		ratio := new(big.Rat)
		if require(min(costs[0], costs[1]) > 0 || max(costs[0], costs[1]) == 0, "changed"); costs[0] > 0 {
			ratio.Mul(fraction(p.Reserve[1], p.Reserve[0]), fraction(costs[0], costs[1]))
			require(ratio.Cmp(fraction(10, 11)) >= 0 && ratio.Cmp(fraction(11, 10)) <= 0, "changed")
		}
	}
	for side, most := range costs {
		if p.Shares > 0 {
			costs[side] = ceil(shares, p.Reserve[side], p.Shares)
		}
		require(costs[side] <= most, "limit")
		x.charge(l.sender, x.asset(p, side), costs[side])
		raise(&p.Reserve[side], costs[side])
	}
	raise(&p.Shares, shares)
	x.changeShares(l.sender, id, raise, shares)
	x.pools.set(id, p)
	x.returnsBoth(l, p, costs)
}

func fraction(a, b uint64) *big.Rat {
	return new(big.Rat).SetFrac(new(big.Int).SetUint64(a), new(big.Int).SetUint64(b))
}

func (x exchange) remove(l *leg) {
	p := x.pools.find(l.uint(0))
	l.moves(x.asset(p, 0), l.sender)
	l.moves(x.asset(p, 1), l.sender)
	x.returnsBoth(l, p, x.redeem(l.sender, l.uint(0), l.positive(1), [2]uint64{l.uint(2), l.uint(3)}))
}

func (x exchange) returnsBoth(l *leg, p pool, amounts [2]uint64) {
	for side, amount := range amounts {
		l.returnsSum(x.asset(p, side), amount)
	}
}

func (x exchange) redeem(owner format.Address, id, shares uint64, least [2]uint64) (out [2]uint64) {
	p := x.pools.find(id)
	x.changeShares(owner, id, debit, shares)
	for side := range p.Reserve {
		out[side] = floor(shares, p.Reserve[side], p.Shares)
		require(out[side] >= least[side], "limit")
		lower(&p.Reserve[side], out[side])
		x.change(owner, x.asset(p, side), raise, out[side])
	}
	if lower(&p.Shares, shares); p.Shares == 0 && x.leg.app.rules >= 5 {
		p.Emptied++
	}
	x.pools.set(id, p)
	return out
}
