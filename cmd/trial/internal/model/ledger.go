package model

import (
	"crypto/sha256"
	"encoding/binary"

	"tidewater.example/megablock/format"
)

type ledgerAccount struct {
	Balances         Amounts
	Postings, Digest added
}

// tally notes a posting. Its side is 1 for a debit.
func (a *ledgerAccount) tally(asset int, amount uint64, side byte, counterparty format.Address) {
	entry := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 64), uint64(a.Digest)), amount)
	sum := sha256.Sum256(append(append(append(entry, side), counterparty[:]...), Assets[asset]...))
	sum[0] |= 0x80
	a.Postings, a.Digest = a.Postings+1, added(binary.BigEndian.Uint64(sum[:]))
}

// currency is the ledger's "known asset". The ledger also knows those that other applications issue. None of
// the twelve issues one, so nobody holds any, and each method ends in a rejection with the given code.
func (l *leg) currency(i int, code string) int {
	issuer := format.IssuerOf(l.text(i))
	require(!format.ValidName(l.text(i)) || issuer == "" || issuer == "ledger", code)
	return l.asset(i)
}

func foundLedger(app *application) {
	app.issuer = true
	accounts := newAccounts(app, ledgerAccount{Balances: each(app.model.funding())}, func(a ledgerAccount) Amounts { return a.Balances })
	first := app.books
	for _, other := range app.model.apps[1:] {
		first = first.Plus(other.holdings)
	}
	supply := newCell(app, "supply", first, Amounts{}.Minus)
	issuer := newCell(app, "issuer", app.model.operator, nil)

	var nobody format.Address
	tallies := func() bool { return app.rules >= 3 || app.model.format >= 4 }
	credit := func(from, to format.Address, asset int, amount uint64) {
		a := accounts.get(to)
		app.model.leg.moves(asset, to)
		if raise(&a.Balances[asset], amount); from == to {
			from = nobody
		}
		if tallies() {
			a.tally(asset, amount, 0, from)
		}
		accounts.set(to, a)
	}
	charge := func(from, to format.Address, asset int, amount uint64) {
		a := accounts.get(from)
		app.model.leg.moves(asset, from)
		if debit(&a.Balances[asset], amount); tallies() {
			a.tally(asset, amount, 1, to)
		}
		accounts.set(from, a)
	}

	app.on("transfer @to asset amount", func(l *leg) {
		require(l.address(0) != l.sender, "invalid")
		amount := l.positive(2)
		to, asset := l.address(0), l.currency(1, "funds")
		charge(l.sender, to, asset, amount)
		credit(l.sender, to, asset, amount)
	})
	app.on("withdraw asset amount", func(l *leg) {
		amount, asset := l.positive(1), l.currency(0, "funds")
		charge(l.sender, nobody, asset, amount)
		l.give(asset, amount)
	})
	app.on("deposit @to asset portion", func(l *leg) {
		asset := l.currency(1, "purse")
		credit(l.sender, l.address(0), asset, l.portion(2, asset))
	})
	app.on("issue @to asset amount", func(l *leg) {
		amount, asset, total := l.positive(2), l.currency(1, "denied"), supply.load()
		require(l.sender == issuer.load(), "denied")
		raise(&total[asset], amount)
		supply.store(total)
		credit(l.sender, l.address(0), asset, amount)
	})
	foundOrders(app, issuer)
	app.onIssuers("seize @from asset amount", func(l *leg) {
		amount, asset, by := l.positive(2), l.currency(1, "no_warrant"), l.sender
		if l.seize(l.address(0), asset, amount); by == l.address(0) {
			by = nobody
		}
		charge(l.address(0), by, asset, amount)
	})
	app.on("burn asset amount", func(l *leg) {
		amount, asset, total := l.positive(1), l.currency(0, "denied"), supply.load()
		charge(l.sender, nobody, asset, amount)
		lower(&total[asset], amount)
		supply.store(total)
	})
}
