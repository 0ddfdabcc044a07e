package model

import (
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
}

func (p pool) asset(side int) int { return slices.Index(Assets[:], p.Asset[side]) }

func (p pool) worth() (worth Amounts) {
	for side, reserve := range p.Reserve {
		if asset := p.asset(side); asset >= 0 {
			worth[asset] += reserve
		}
	}
	return worth
}

type exchange struct {
	leg      *leg
	accounts *table[format.Address, trader]
	pools    *table[uint64, pool]
}

func foundExchange(app *application) {
	funding := app.model.funding()
	stake := funding / 100
	size := liquidity + uint64(len(app.model.funded.addresses))*stake
	var first [pools]pool
	for p := range first {
		first[p] = pool{[2]string{Assets[usd], Assets[1+p/2]}, 5, [2]uint64{size, size}, size}
		if p%2 == 1 {
			first[p].Fee, first[p].Reserve[1] = 30, size+size/100
		}
		app.books = app.books.Plus(first[p].worth())
	}
	x := exchange{
		leg: &app.model.leg,
		accounts: newAccounts(app, trader{each(funding), [pools]uint64{stake, stake, stake, stake, stake, stake}},
			func(t trader) Amounts { return t.Balance }),
		pools: newTable(app, "pool", func(p uint64) (pool, bool) { return first[p%pools], p < pools }, pool.worth),
	}

	app.on("trade p asset amount least", func(l *leg) {
		amount, asset := l.positive(2), l.traded(1, "funds")
		x.charge(l.sender, asset, amount)
		asset, out := x.exchange(l.uint(0), asset, amount)
		x.credit(l.sender, asset, l.returnsSum(asset, atLeast(out, l.uint(3))))
	})
	app.on("swap p asset portion least", func(l *leg) {
		asset := l.traded(1, "purse")
		asset, out := x.exchange(l.uint(0), asset, l.portion(2, asset))
		l.give(asset, l.returnsSum(asset, atLeast(out, l.uint(3))))
	})
	app.on("sell p asset portion least", func(l *leg) {
		asset := l.traded(1, "purse")
		asset, out := x.exchange(l.uint(0), asset, l.portion(2, asset))
		x.credit(l.sender, asset, l.returnsSum(asset, atLeast(out, l.uint(3))))
	})
	app.on("route p q asset portion least", func(l *leg) {
		asset := l.traded(2, "purse")
		asset, out := x.exchange(l.uint(0), asset, l.portion(3, asset))
		asset, out = x.exchange(l.uint(1), asset, out)
		l.give(asset, l.returnsSum(asset, atLeast(out, l.uint(4))))
	})
	app.on("add p shares most0 most1", x.add)
	app.on("remove p shares least0 least1", x.remove)
	app.on("deposit @to asset portion", func(l *leg) {
		asset := l.traded(1, "purse")
		x.credit(l.address(0), asset, l.portion(2, asset))
	})
	app.on("payout asset amount", func(l *leg) {
		amount, asset := l.positive(1), l.traded(0, "funds")
		x.charge(l.sender, asset, amount)
		l.give(asset, amount)
	})
	app.onIssuers("seize @from asset amount", func(l *leg) {
		amount, asset := l.positive(2), l.traded(1, "no_warrant")
		l.seize(l.address(0), asset, amount)
		x.charge(l.address(0), asset, amount)
	})
	app.onIssuers("unwind @owner p asset", func(l *leg) {
		asset, p := l.warranted(2), x.pools.find(l.uint(1))
		shares := x.accounts.get(l.address(0)).Shares[l.uint(1)]
		require(slices.Contains(p.Asset[:], Assets[asset]) && shares > 0, "funds")
		x.redeem(l, l.address(0), l.uint(1), shares, [2]uint64{})
	})
}

// traded is the exchange's "known asset". From rules 3 on that is any name. No workload
// creates an asset, so nobody holds another, and each method ends in a rejection with the given code.
func (l *leg) traded(i int, code string) int {
	require(!l.app.has(policyRules) || !format.ValidName(l.text(i)) || slices.Contains(Assets[:], l.text(i)), code)
	return l.asset(i)
}

func (x exchange) credit(to format.Address, asset int, amount uint64) {
	account := x.accounts.get(to)
	raise(&account.Balance[asset], amount)
	x.leg.moves(asset, to)
	x.accounts.set(to, account)
}

func (x exchange) charge(from format.Address, asset int, amount uint64) {
	account := x.accounts.get(from)
	debit(&account.Balance[asset], amount)
	x.leg.moves(asset, from)
	x.accounts.set(from, account)
}

func (x exchange) exchange(id uint64, asset int, in uint64) (other int, out uint64) {
	p := x.pools.find(id)
	side := slices.Index(p.Asset[:], Assets[asset])
	require(side >= 0, "invalid")
	net := floor(in, 10000-p.Fee, 10000)
	out = floor(net, p.Reserve[1-side], add(p.Reserve[side], net))
	raise(&p.Reserve[side], in)
	lower(&p.Reserve[1-side], out)
	x.pools.set(id, p)
	x.leg.moves(p.asset(1-side), x.leg.sender)
	return p.asset(1 - side), out
}

func atLeast(out, least uint64) uint64 {
	require(out >= max(least, 1), "limit")
	return out
}

func (x exchange) add(l *leg) {
	id := l.uint(0)
	p, shares, account := x.pools.find(id), l.positive(1), x.accounts.get(l.sender)
	for side := range p.Reserve {
		cost := ceil(shares, p.Reserve[side], p.Shares)
		require(cost <= l.uint(2+side), "limit")
		debit(&account.Balance[p.asset(side)], cost)
		raise(&p.Reserve[side], cost)
		l.moves(p.asset(side), l.sender)
		l.returnsSum(p.asset(side), cost)
	}
	raise(&p.Shares, shares)
	raise(&account.Shares[id], shares)
	x.pools.set(id, p)
	x.accounts.set(l.sender, account)
}

func (x exchange) remove(l *leg) {
	p := x.pools.find(l.uint(0))
	l.moves(p.asset(0), l.sender)
	l.moves(p.asset(1), l.sender)
	x.redeem(l, l.sender, l.uint(0), l.positive(1), [2]uint64{l.uint(2), l.uint(3)})
}

func (x exchange) redeem(l *leg, owner format.Address, id, shares uint64, least [2]uint64) {
	p, account := x.pools.find(id), x.accounts.get(owner)
	debit(&account.Shares[id], shares)
	for side := range p.Reserve {
		out := floor(shares, p.Reserve[side], p.Shares)
		require(out >= least[side], "limit")
		lower(&p.Reserve[side], out)
		raise(&account.Balance[p.asset(side)], out)
		l.returnsSum(p.asset(side), out)
	}
	lower(&p.Shares, shares)
	x.pools.set(id, p)
	x.accounts.set(owner, account)
}
