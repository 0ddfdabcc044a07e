package model

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tidewater.example/megablock/format"
)

type ledgerAccount struct {
	Balances         Amounts
	Postings, Digest added
}

// tally notes a posting. Its side is 1 for a debit.
func (a *ledgerAccount) tally(asset string, amount uint64, side byte, counterparty format.Address) {
	entry := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 64), uint64(a.Digest)), amount)
	sum := sha256.Sum256(append(append(append(entry, side), counterparty[:]...), asset...))
	sum[0] |= 0x80
	a.Postings, a.Digest = a.Postings+1, added(binary.BigEndian.Uint64(sum[:]))
}

// holdings are the balances of assets beyond the four. No books count them, so only their records are compared.
type holdings struct{ *table[holdingID, quantity] }

type (
	holdingID struct {
		Account format.Address
		Asset   string
	}
	quantity struct{ Amount uint64 }
)

func absent[K, R any](K) (none R, _ bool) { return none, false }

func newHoldings(app *application) holdings {
	return holdings{newTable(app, "holding", absent[holdingID, quantity], nil)}
}

// change applies [raise] or [debit] to an account's balance of an asset, which is among currencies if it is one.
func (h holdings) change(l *leg, account format.Address, currencies *Amounts, asset int, by func(*uint64, uint64), amount uint64) {
	if isCurrency(asset) {
		by(&currencies[asset], amount)
		return
	}
	id := holdingID{account, l.nameOf(asset)}
	held := h.get(id)
	by(&held.Amount, amount)
	h.set(id, held)
}

// A ledger knows who issues each asset.
type ledger struct {
	issuer  cell[format.Address]
	issuers *table[string, format.Address]
}

// known is the ledger's "known asset". The ledger also knows those that other applications issue. None of
// the twelve issues one, so nobody holds any, and each method ends in a rejection with the given code.
func (x ledger) known(l *leg, i int, code string) int {
	if a := slices.Index(Assets[:], l.text(i)); a >= 0 {
		return a
	}
	require(!format.ValidName(l.text(i)) || isLedgers(l.text(i)), code)
	_, created := x.issuers.lookup(l.text(i))
	require(created, "invalid")
	return l.app.model.assetOf(l.text(i))
}

func isLedgers(asset string) bool {
	return format.IssuerOf(asset) == "" || format.IssuerOf(asset) == "ledger"
}

func (x ledger) issuerOf(l *leg, asset int) format.Address {
	if isCurrency(asset) {
		return x.issuer.load()
	}
	return x.issuers.get(l.nameOf(asset))
}

func foundLedger(app *application) {
	app.issuer = true
	accounts := newAccounts(app, ledgerAccount{Balances: each(app.model.funding())}, func(a ledgerAccount) Amounts { return a.Balances })
	first := app.books
	for _, other := range app.model.apps[1:] {
		first = first.Plus(other.holdings)
	}
	supply := newCell(app, "supply", first, Amounts{}.Minus)
	x := ledger{newCell(app, "issuer", app.model.operator, nil), newTable(app, "asset", absent[string, format.Address], nil)}
	held, issued, l := newHoldings(app), newTable(app, "issued", absent[string, quantity], nil), &app.model.leg
	changeSupply := func(asset int, by func(*uint64, uint64), amount uint64) {
		if total := supply.load(); isCurrency(asset) {
			by(&total[asset], amount)
			supply.store(total)
			return
		}
		total := issued.get(l.nameOf(asset))
		by(&total.Amount, amount)
		issued.set(l.nameOf(asset), total)
	}

	var nobody format.Address
	tallies := func() bool { return app.rules >= 3 || app.model.format >= 4 }
	credit := func(from, to format.Address, asset int, amount uint64) {
		a := accounts.get(to)
		l.moves(asset, to)
		if held.change(l, to, &a.Balances, asset, raise, amount); from == to {
			from = nobody
		}
		if tallies() {
			a.tally(l.nameOf(asset), amount, 0, from)
		}
		accounts.set(to, a)
	}
	charge := func(from, to format.Address, asset int, amount uint64) {
		a := accounts.get(from)
		l.moves(asset, from)
		if held.change(l, from, &a.Balances, asset, debit, amount); tallies() {
			a.tally(l.nameOf(asset), amount, 1, to)
		}
		accounts.set(from, a)
	}

	app.on("transfer @to asset amount", func(l *leg) {
		require(l.address(0) != l.sender, "invalid")
		amount := l.positive(2)
		to, asset := l.address(0), x.known(l, 1, "funds")
		charge(l.sender, to, asset, amount)
		credit(l.sender, to, asset, amount)
	})
	app.on("withdraw asset amount", func(l *leg) {
		amount, asset := l.positive(1), x.known(l, 0, "funds")
		charge(l.sender, nobody, asset, amount)
		l.give(asset, amount)
	})
	app.on("deposit @to asset portion", func(l *leg) {
		asset := x.known(l, 1, "purse")
		credit(l.sender, l.address(0), asset, l.portion(2, asset))
	})
	app.on("issue @to asset amount", func(l *leg) {
		amount, asset := l.positive(2), x.known(l, 1, "denied")
		require(l.sender == x.issuerOf(l, asset), "denied")
		changeSupply(asset, raise, amount)
		credit(l.sender, l.address(0), asset, amount)
	})
	app.onIssuers("create asset @issuer", func(l *leg) {
		name := l.text(0)
		require(format.ValidName(name) && isLedgers(name) && l.address(1) != nobody, "invalid")
		require(l.sender == app.model.operator, "denied")
		asset := app.model.assetOf(name)
		require(x.issuerOf(l, asset) == nobody, "taken")
		x.issuers.set(l.nameOf(asset), l.address(1))
	})
	foundOrders(app, x)
	app.onIssuers("seize @from asset amount", func(l *leg) {
		amount, asset, by := l.positive(2), x.known(l, 1, "no_warrant"), l.sender
		if l.seize(l.address(0), asset, amount); by == l.address(0) {
			by = nobody
		}
		charge(l.address(0), by, asset, amount)
	})
	app.on("burn asset amount", func(l *leg) {
		amount, asset := l.positive(1), x.known(l, 0, "denied")
		charge(l.sender, nobody, asset, amount)
		changeSupply(asset, lower, amount)
	})
}
