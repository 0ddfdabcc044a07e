package traffic

import (
	"encoding/binary"

	"tidewater.example/megablock/format"
)

// How long names are registered for, and deals, lots and invoices stay open, in
// seconds. Those alive at any time are the rate of their creation times these.
const (
	offerTerm = 10
	shortTerm = 30
	raceTerm  = 600
)

func (m *Maker) amount() uint64 { return m.between(100, 300) }

func (m *Maker) ledger(sender, target int, fail bool) format.Leg {
	to, coin, amount := m.other(sender, target), asset(m.random.IntN(len(assets))), format.Uint(m.amount())
	const issuer = 0
	switch {
	case fail:
		return Ledger.call("transfer", to, coin, format.Uint(TooMuch))
	case !m.oneIn(100):
		return Ledger.call("transfer", to, coin, amount)
	case sender == issuer:
		return Ledger.call("issue", to, coin, amount)
	}
	return Ledger.call("burn", coin, amount)
}

func (m *Maker) exchange(target int, fail bool) format.Leg {
	pool, amount := number(target%pools), m.amount()
	switch {
	case fail || !m.oneIn(5):
		sold, least := asset(choose(m.oneIn(2), usd, foreignAsset(target))), choose(fail, TooMuch, amount/10)
		return Exchange.call("trade", pool, sold, format.Uint(amount), format.Uint(least))
	case m.oneIn(2):
		return Exchange.call("add", pool, format.Uint(amount), format.Uint(10*amount), format.Uint(10*amount))
	}
	return Exchange.call("remove", pool, format.Uint(amount), format.Uint(amount/10), format.Uint(amount/10))
}

func (m *Maker) lending(sender, target int, fail bool) format.Leg {
	const beyondCollateral = 500_000_000_000
	market, amount := asset(target%len(assets)), format.Uint(m.amount())
	switch {
	case !fail:
		return Lending.call([...]string{"supply", "withdraw", "borrow", "repay"}[m.random.IntN(4)], market, amount)
	case m.oneIn(2):
		return Lending.call("borrow", market, format.Uint(beyondCollateral))
	}
	return Lending.call("liquidate", m.other(sender, target), market, amount, asset(usd))
}

func (m *Maker) names(target int, fail bool) format.Leg {
	switch {
	case fail:
		return register(standingName(target), shortTerm, 0)
	case m.oneIn(3):
		return register(m.freshName(), shortTerm, 0)
	}
	return Names.call("renew", standingName(target), format.Uint(m.between(1, 86400)))
}

func register(name format.Value, seconds, tip uint64) format.Leg {
	return Names.call("register", name, format.Uint(seconds), format.Uint(tip))
}

// earn returns the open operation of an application with a till, which puts tip
// in the purse.
func (m *Maker) earn(app App, target int, amount uint64) format.Leg {
	id, party, tip := number(target%objects), m.accounts[target].Value(), format.Uint(amount)
	switch app {
	case Names:
		return register(m.freshName(), shortTerm, amount)
	case Escrow:
		return app.call("open", m.freshReference(), party, m.operator(), format.Uint(offerTerm), tip)
	case Auction:
		return app.call("list", m.freshReference(), format.Uint(offerTerm), tip)
	case Invoices:
		return app.call("issue", m.freshReference(), party, format.Uint(m.amount()), format.Uint(offerTerm), tip)
	case Vesting:
		return app.call("release", m.operator(), id, tip)
	case Oracle:
		return app.call("report", id, format.Uint(m.between(990_000, 1_010_000)), tip)
	case Voting:
		return app.call("signal", id, number(m.random.IntN(4)), tip)
	case Notary:
		return app.call("stamp", id, m.digest(), tip)
	}
	return app.call("visit", id, tip)
}

// spend returns the operation of an application with a till that takes a portion
// from the purse.
func (m *Maker) spend(app App, target int, portion format.Value) format.Leg {
	id, operator := number(target%objects), m.operator()
	switch app {
	case Names:
		return app.call("extend", standingName(target), operator, portion)
	case Escrow:
		return app.call("fund", operator, id, operator, operator, portion)
	case Auction:
		return app.call("bid", operator, id, portion)
	case Invoices:
		return app.call("pay", operator, id, portion)
	case Vesting:
		return app.call("fund", operator, id, portion)
	case Voting:
		const round = 0
		return app.call("vote", id, number(round), number(m.random.IntN(4)), portion)
	case Notary:
		return app.call("certify", id, m.digest(), portion)
	case Loyalty:
		return app.call("purchase", id, portion)
	}
	return app.call("fund", id, portion)
}

func (m *Maker) digest() format.Value {
	var digest format.Hash
	for i := 0; i < len(digest); i += 8 {
		binary.LittleEndian.PutUint64(digest[i:], m.random.Uint64())
	}
	return format.Bytes(digest[:])
}
