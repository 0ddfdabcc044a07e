package lending

import (
	"reflect"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/apps/internal/asset"
	"tidewater.example/megablock/apps/internal/rule"
)

const (
	priceUnit   = 1_000_000
	indexUnit   = 1_000_000_000_000
	basisPoints = 10_000
	year        = 365 * 24 * 60 * 60

	baseRate  = 200  // basis points a year, with nothing lent
	rateSlope = 2000 // added to that with everything lent
	flashFee  = 5    // basis points

	borrowLimit      = 75  // debts, in percent of collateral
	liquidationLimit = 85  // likewise
	liquidationBonus = 105 // collateral seized, in percent of the debt paid
)

// A market lends one asset. Every rounding favours the market.
//
// Interest costs the same however many accounts there are: a debt is stored
// divided by an index that grows, and a supplier owns shares of the market's
// value, which grows with it.
type market struct {
	price  uint64 `decimals:"6"`
	cash   uint64 `decimals:"6" unit:"each"` // supplied and not lent
	shares uint64 `decimals:"6"`             // of all suppliers
	scaled uint64 `decimals:"6"`             // of all borrowers
	index  uint64 `decimals:"12"`
}

func (m *market) owed(scaled uint64) uint64 { return appkit.MulDivUp(scaled, m.index, indexUnit) }
func (m *market) debt() uint64              { return m.owed(m.scaled) }
func (m *market) rate() uint64              { return baseRate + appkit.MulDiv(rateSlope, m.debt(), m.value()) }

// value is what all shares are worth. It is a divisor, so an empty market counts as 1.
func (m *market) value() uint64 { return max(1, appkit.Add(m.cash, m.debt())) }

func (m *market) covers(amount uint64) error {
	if amount > m.cash {
		return appkit.Reject(codeLiquidity, "the market has only %d to lend", m.cash)
	}
	return nil
}

// release moves amount from the market's cash to a balance.
func (m *market) release(balance *uint64, amount uint64) error {
	if err := m.covers(amount); err != nil {
		return err
	}
	m.cash -= amount
	rule.Credit(balance, amount)
	return nil
}

// payOff pays amount of a scaled debt from a balance.
func (m *market) payOff(scaled, balance *uint64, amount uint64) error {
	if owed := m.owed(*scaled); amount > owed {
		return appkit.Reject(rule.Limit, "only %d is owed", owed)
	}
	paid := min(*scaled, appkit.MulDiv(amount, indexUnit, m.index))
	*scaled, m.scaled = *scaled-paid, appkit.Sub(m.scaled, paid)
	if err := rule.Debit(balance, amount); err != nil {
		return err
	}
	rule.Credit(&m.cash, amount)
	return nil
}

// A book is all the markets. It is one record because a check of an account's
// health needs every one of them.
type book struct {
	time    uint64 `unit:"time"` // up to which interest has accrued; 0 before the first leg
	markets markets
}

type markets [asset.Count]market

// SchemaTag implements [appkit.Tagged].
func (markets) SchemaTag() reflect.StructTag { return asset.EachTag() }

// accrued returns the book with interest up to now.
func accrued(state appkit.Reader, now uint64) book {
	b := books.Get(state)
	if now > b.time && b.time != 0 {
		for id := range b.markets {
			m := &b.markets[id]
			rule.Credit(&m.index, appkit.MulDiv(m.index, appkit.Mul(m.rate(), now-b.time), basisPoints*year))
		}
	}
	b.time = max(b.time, now)
	return b
}

// A position is an account's collateral and debts, at the markets' prices.
type position struct {
	collateral, debts uint64 `decimals:"6"`
}

func (b *book) position(a *account) (p position) {
	for id := range b.markets {
		m := &b.markets[id]
		supplied := appkit.MulDiv(a.shares[id], m.value(), max(1, m.shares))
		rule.Credit(&p.collateral, appkit.MulDiv(supplied, m.price, priceUnit))
		rule.Credit(&p.debts, appkit.MulDivUp(m.owed(a.scaled[id]), m.price, priceUnit))
	}
	return p
}

func (p position) within(percent uint64) bool {
	return p.debts <= appkit.MulDiv(p.collateral, percent, 100)
}

func (p position) healthy() error {
	if !p.within(borrowLimit) {
		return appkit.Reject(codeUnhealthy, "debts of %d would exceed %d%% of collateral of %d", p.debts, borrowLimit, p.collateral)
	}
	return nil
}

const (
	// lockedShares belong to nobody, so no market's value is ever zero, and its
	// shares cannot be made so dear that rounding robs the next supplier.
	lockedShares = 1_000_000_000_000
	// firstLockedShares do the same in a market that starts empty. Its first supplier pays for them.
	firstLockedShares = 1_000_000
)

// genesisPosition returns what each of so many genesis accounts holds, has supplied and has borrowed of each asset.
func genesisPosition(accounts int) (balance, supplied, borrowed uint64) {
	balance = asset.FundingAmong(accounts)
	return balance, balance / 10, balance / 100
}

func genesisMarket(accounts int) market {
	_, supplied, borrowed := genesisPosition(accounts)
	shares := appkit.Add(lockedShares, appkit.Mul(uint64(accounts), supplied))
	debt := uint64(accounts) * borrowed
	return market{price: priceUnit, cash: shares - debt, shares: shares, scaled: debt, index: indexUnit}
}

// Holdings returns what lending holds at a genesis with that many accounts.
func Holdings(accounts int) asset.Amounts {
	return asset.Each(appkit.Add(genesisMarket(accounts).cash, appkit.Mul(uint64(accounts), asset.FundingAmong(accounts))))
}
