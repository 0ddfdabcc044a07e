package model

import (
	"math"

	"tidewater.example/megablock/format"
)

const (
	priceUnit = 1_000_000
	indexUnit = 1_000_000_000_000
	// rateYear is a year in seconds, times the 10,000 parts in which rates are given.
	rateYear = 315_360_000_000
)

type borrower struct{ Balance, Shares, Scaled Amounts }

type market struct{ Price, Cash, Shares, Scaled, Index uint64 }

// valued returns the result of a formula that values a market or a position. From rules 5 on, one that is out of range is the largest number.
func (l *leg) valued(formula func() uint64) (n uint64) {
	if l.app.rules >= 5 {
		defer func() {
			if recover() != nil {
				n = math.MaxUint64
			}
		}()
	}
	return formula()
}

func (m market) owed(l *leg, scaled uint64) uint64 {
	return l.valued(func() uint64 { return ceil(scaled, m.Index, indexUnit) })
}

func (m market) value(l *leg) uint64 {
	return l.valued(func() uint64 { return add(m.Cash, m.owed(l, m.Scaled)) })
}

type markets struct {
	Time uint64
	Of   [len(Assets)]market
}

func (ms markets) cash() (cash Amounts) {
	for a, m := range ms.Of {
		cash[a] = m.Cash
	}
	return cash
}

func (ms *markets) accrue(l *leg) {
	now := l.now
	if now <= ms.Time {
		return
	}
	if ms.Time != 0 {
		for a, m := range ms.Of {
			rate := 200 + floor(2000, m.owed(l, m.Scaled), m.value(l))
			m.Index = l.valued(func() uint64 { return add(m.Index, floor(m.Index, floor(rate, now-ms.Time, 1), rateYear)) })
			if l.app.rules < 5 || m.value(l) <= 1<<63 {
				ms.Of[a] = m
			}
		}
	}
	ms.Time = now
}

// within reports whether an account's debts are at most so many percent of its collateral.
func (ms *markets) within(l *leg, b borrower, percent uint64) bool {
	var collateral, debts uint64
	for a, m := range ms.Of {
		collateral = l.valued(func() uint64 {
			return add(collateral, floor(floor(b.Shares[a], m.value(l), m.Shares), m.Price, priceUnit))
		})
		debts = l.valued(func() uint64 { return add(debts, ceil(m.owed(l, b.Scaled[a]), m.Price, priceUnit)) })
	}
	return debts <= floor(collateral, percent, 100)
}

// A visit is one call's copy of the markets and of its sender's account.
type visit struct {
	markets markets
	account borrower
	asset   int
	amount  uint64
}

func (v *visit) market() *market { return &v.markets.Of[v.asset] }

func (v *visit) supply(l *leg) {
	m := v.market()
	debit(&v.account.Balance[v.asset], v.amount)
	require(l.app.rules < 5 || v.amount <= 1<<62 && m.value(l) <= 1<<62-v.amount, "limit")
	shares := l.returns(floor(v.amount, m.Shares, m.value(l)))
	require(shares > 0, "invalid")
	raise(&v.account.Shares[v.asset], shares)
	raise(&m.Shares, shares)
	raise(&m.Cash, v.amount)
}

func (v *visit) withdraw(l *leg) {
	m := v.market()
	shares := l.returns(ceil(v.amount, m.Shares, m.value(l)))
	debit(&v.account.Shares[v.asset], shares)
	lower(&m.Shares, shares)
	v.drawCash()
	require(v.markets.within(l, v.account, 75), "unhealthy")
}

// leaning is the steps of a method that draws cash, and then moves the collateral of a sender with debts.
func leaning(steps func(*visit, *leg)) func(*visit, *leg) {
	return func(v *visit, l *leg) {
		steps(v, l)
		free := v.account
		for asset := range free.Shares {
			if l.isBarred(asset, l.sender) {
				free.Shares[asset] = 0
			}
		}
		if l.app.rules >= 5 && v.markets.within(l, free, 75) {
			return
		}
		for asset, shares := range v.account.Shares {
			if shares > 0 && v.account.Scaled != (Amounts{}) {
				l.moves(asset, l.sender)
			}
		}
	}
}

func (v *visit) borrow(l *leg) {
	m := v.market()
	v.drawCash()
	scaled := ceil(v.amount, indexUnit, m.Index)
	raise(&v.account.Scaled[v.asset], scaled)
	raise(&m.Scaled, scaled)
	require(v.markets.within(l, v.account, 75), "unhealthy")
	l.returns(m.owed(l, v.account.Scaled[v.asset]))
}

func (v *visit) repay(l *leg) {
	v.payOff(l, &v.account)
	l.returns(v.market().owed(l, v.account.Scaled[v.asset]))
}

func (v *visit) drawCash() {
	require(v.amount <= v.market().Cash, "liquidity")
	v.market().Cash -= v.amount
	raise(&v.account.Balance[v.asset], v.amount)
}

func (v *visit) payOff(l *leg, debtor *borrower) {
	m := v.market()
	require(v.amount <= m.owed(l, debtor.Scaled[v.asset]), "limit")
	scaled := min(debtor.Scaled[v.asset], floor(v.amount, indexUnit, m.Index))
	debtor.Scaled[v.asset] -= scaled
	lower(&m.Scaled, scaled)
	debit(&v.account.Balance[v.asset], v.amount)
	raise(&m.Cash, v.amount)
}

type lending struct {
	accounts *table[format.Address, borrower]
	markets  cell[markets]
	operator cell[format.Address]
}

func foundLending(app *application) {
	n, funding := uint64(len(app.model.funded.addresses)), app.model.funding()
	shares, scaled := liquidity+n*(funding/10), n*(funding/100)
	first := market{priceUnit, shares - scaled, shares, scaled, indexUnit}
	x := lending{
		accounts: newAccounts(app, borrower{each(funding), each(funding / 10), each(funding / 100)},
			func(b borrower) Amounts { return b.Balance }),
		markets:  newCell(app, "markets", markets{Of: [...]market{first, first, first, first}}, markets.cash),
		operator: newCell(app, "operator", app.model.operator, nil),
	}
	app.on("supply asset amount", x.visit(0, (*visit).supply))
	app.on("withdraw asset amount", x.visit(0, leaning((*visit).withdraw)))
	app.on("borrow asset amount", x.visit(0, leaning((*visit).borrow)))
	app.on("repay asset amount", x.visit(0, (*visit).repay))
	app.on("liquidate @borrower asset amount seizedAsset", x.visit(1, x.liquidate))
	app.on("price asset price", func(l *leg) {
		asset, price, ms := l.asset(0), l.positive(1), x.markets.load()
		require(l.sender == x.operator.load(), "denied")
		ms.accrue(l)
		ms.Of[asset].Price = price
		x.markets.store(ms)
	})
	app.on("deposit @to asset portion", func(l *leg) {
		asset, account := l.asset(1), x.accounts.get(l.address(0))
		raise(&account.Balance[asset], l.portion(2, asset))
		l.moves(asset, l.address(0))
		x.accounts.set(l.address(0), account)
	})
	app.on("payout asset amount", func(l *leg) {
		asset, amount, account := l.asset(0), l.positive(1), x.accounts.get(l.sender)
		debit(&account.Balance[asset], amount)
		x.accounts.set(l.sender, account)
		l.give(asset, amount)
	})
	app.on("flash asset amount", func(l *leg) {
		asset, amount := l.asset(0), l.positive(1)
		require(add(l.purse.Loans[asset], amount) <= x.markets.load().Of[asset].Cash, "liquidity")
		l.give(asset, amount)
		raise(&l.purse.Loans[asset], amount)
	})
	app.on("settle asset least", x.settle)
	app.onIssuers("seize @from asset amount", func(l *leg) {
		asset, amount, account := l.asset(1), l.positive(2), x.accounts.get(l.address(0))
		l.seize(l.address(0), asset, amount)
		debit(&account.Balance[asset], amount)
		x.accounts.set(l.address(0), account)
	})
	app.onIssuers("unwind @from asset amount", func(l *leg) {
		v := visit{x.markets.load(), x.accounts.get(l.address(0)), l.asset(1), l.positive(2)}
		l.warranted(1)
		v.markets.accrue(l)
		v.withdraw(l)
		x.markets.store(v.markets)
		x.accounts.set(l.address(0), v.account)
	})
}

// visit makes one of the first five methods, whose asset and amount are the
// arguments from first on.
func (x lending) visit(first int, steps func(*visit, *leg)) func(*leg) {
	v := new(visit)
	return func(l *leg) {
		*v = visit{x.markets.load(), x.accounts.get(l.sender), l.asset(first), l.positive(first + 1)}
		v.markets.accrue(l)
		steps(v, l)
		l.moves(v.asset, l.sender)
		x.markets.store(v.markets)
		x.accounts.set(l.sender, v.account)
	}
}

func (x lending) liquidate(v *visit, l *leg) {
	address, seized := l.address(0), l.asset(3)
	require(address != l.sender, "invalid")
	debtor := x.accounts.get(address)
	require(!v.markets.within(l, debtor, 85), "healthy")
	require(v.amount <= ceil(v.market().owed(l, debtor.Scaled[v.asset]), 1, 2), "limit")
	v.payOff(l, &debtor)
	from := v.markets.Of[seized]
	worth := floor(floor(v.amount, v.market().Price, from.Price), 105, 100)
	shares := l.returns(floor(worth, from.Shares, from.value(l)))
	debit(&debtor.Shares[seized], shares)
	raise(&v.account.Shares[seized], shares)
	l.moves(seized, l.sender, address)
	x.accounts.set(address, debtor)
}

func (x lending) settle(l *leg) {
	asset := l.asset(0)
	loan := l.purse.Loans[asset]
	require(loan > 0, "not_found")
	l.purse.Loans[asset] = 0
	n := l.takeAll(asset)
	require(n >= l.uint(1), "limit")
	fee, account, ms := ceil(loan, 5, 10000), x.accounts.get(l.sender), x.markets.load()
	raise(&account.Balance[asset], n)
	debit(&account.Balance[asset], add(loan, fee))
	ms.accrue(l)
	raise(&ms.Of[asset].Cash, fee)
	l.returns(loan)
	l.returns(fee)
	x.accounts.set(l.sender, account)
	x.markets.store(ms)
}
