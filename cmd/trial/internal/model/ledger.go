package model

import "tidewater.example/megablock/format"

// currency is the ledger's "known asset". The ledger also knows those that other applications issue. None of
// the twelve issues one, so nobody holds any, and each method ends in a rejection with the given code.
func (l *leg) currency(i int, code string) int {
	issuer := format.IssuerOf(l.text(i))
	require(!format.ValidName(l.text(i)) || issuer == "" || issuer == "ledger", code)
	return l.asset(i)
}

func foundLedger(app *application) {
	app.issuer = true
	accounts := newAccounts(app, each(app.model.funding()), func(balances Amounts) Amounts { return balances })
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
		require(l.address(0) != l.sender, "invalid")
		amount := l.positive(2)
		to, asset := l.address(0), l.currency(1, "funds")
		charge(l.sender, asset, amount)
		credit(to, asset, amount)
	})
	app.on("withdraw asset amount", func(l *leg) {
		amount, asset := l.positive(1), l.currency(0, "funds")
		charge(l.sender, asset, amount)
		l.give(asset, amount)
	})
	app.on("deposit @to asset portion", func(l *leg) {
		asset := l.currency(1, "purse")
		credit(l.address(0), asset, l.portion(2, asset))
	})
	app.on("issue @to asset amount", func(l *leg) {
		amount, asset, total := l.positive(2), l.currency(1, "denied"), supply.load()
		require(l.sender == issuer.load(), "denied")
		raise(&total[asset], amount)
		supply.store(total)
		credit(l.address(0), asset, amount)
	})
	app.on("burn asset amount", func(l *leg) {
		amount, asset, total := l.positive(1), l.currency(0, "denied"), supply.load()
		charge(l.sender, asset, amount)
		lower(&total[asset], amount)
		supply.store(total)
	})
}
