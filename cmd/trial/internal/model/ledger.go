package model

import "tidewater.example/megablock/format"

func foundLedger(app *application) {
	app.issuer = true
	accounts := newAccounts(app, each(funding), func(balances Amounts) Amounts { return balances })
	first := app.books
	for _, other := range app.model.apps[1:] {
		first = first.Plus(other.holdings)
	}
	supply := newCell(app, "supply", first, Amounts{}.Minus)
	issuer := newCell(app, "issuer", app.model.operator, nil)

	credit := func(to format.Address, asset int, amount uint64) {
		balances := accounts.get(to)
		raise(&balances[asset], amount)
		accounts.set(to, balances)
	}
	charge := func(from format.Address, asset int, amount uint64) {
		balances := accounts.get(from)
		debit(&balances[asset], amount)
		accounts.set(from, balances)
	}

	app.on("transfer @to asset amount", func(l *leg) {
		to, asset, amount := l.address(0), l.asset(1), l.positive(2)
		require(to != l.sender, "invalid")
		charge(l.sender, asset, amount)
		credit(to, asset, amount)
	})
	app.on("withdraw asset amount", func(l *leg) {
		asset, amount := l.asset(0), l.positive(1)
		charge(l.sender, asset, amount)
		l.give(asset, amount)
	})
	app.on("deposit @to asset portion", func(l *leg) {
		asset := l.asset(1)
		credit(l.address(0), asset, l.portion(2, asset))
	})
	app.on("issue @to asset amount", func(l *leg) {
		asset, amount, total := l.asset(1), l.positive(2), supply.load()
		require(l.sender == issuer.load(), "denied")
		raise(&total[asset], amount)
		supply.store(total)
		credit(l.address(0), asset, amount)
	})
	app.on("burn asset amount", func(l *leg) {
		asset, amount, total := l.asset(0), l.positive(1), supply.load()
		charge(l.sender, asset, amount)
		lower(&total[asset], amount)
		supply.store(total)
	})
}
