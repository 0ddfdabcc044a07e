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

// These bound a market's value from [rule.Mended] on, so that only a market of earlier rules can be out of range.
const (
	mostSupplied = 1 << 62 // beyond which it takes no supply
	mostAccrued  = 1 << 63 // beyond which no interest takes it
)

// The totals of a market are its record.
//
// Interest costs the same however many accounts there are: a debt is stored
// divided by an index that grows, and a supplier owns shares of the market's
// value, which grows with it.
type totals struct {
	price  uint64 `decimals:"6"`
	cash   uint64 `decimals:"6" unit:"each"` // supplied and not lent
	shares uint64 `decimals:"6"`             // of all suppliers
	scaled uint64 `decimals:"6"`             // of all borrowers
	index  uint64 `decimals:"12"`
}

// A market lends one asset. Every rounding favours the market.
type market struct {
	*totals
	arithmetic
}

func (m market) owed(scaled uint64) uint64 { return m.mulDivUp(scaled, m.index, indexUnit) }
func (m market) debt() uint64              { return m.owed(m.scaled) }
func (m market) rate() uint64              { return baseRate + appkit.MulDiv(rateSlope, m.debt(), m.value()) }

// value is what all shares are worth. It is a divisor, so an empty market counts as 1.
func (m market) value() uint64 { return max(1, m.add(m.cash, m.debt())) }

// accrue adds the interest of so many seconds.
func (m market) accrue(seconds uint64) {
	before := m.index
	m.index = m.add(m.index, m.mulDiv(m.index, appkit.Mul(m.rate(), seconds), basisPoints*year))
	if m.saturates && m.value() > mostAccrued {
		m.index = before
	}
}

func (m *totals) covers(amount uint64) error {
	if amount > m.cash {
		return appkit.Reject(codeLiquidity, "the market has only %d to lend", m.cash)
	}
	return nil
}

// release moves amount from the market's cash to a balance.
func (m market) release(balance *uint64, amount uint64) error {
	if err := m.covers(amount); err != nil {
		return err
	}
	m.cash -= amount
	rule.Credit(balance, amount)
	return nil
}

// payOff pays amount of a scaled debt from a balance.
func (m market) payOff(scaled, balance *uint64, amount uint64) error {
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

// A record has all the markets, because a check of an account's health needs every one of them.
type record struct {
	time    uint64 `unit:"time"` // up to which interest has accrued; 0 before the first leg
	markets markets
}

type markets [asset.Count]totals

// SchemaTag implements [appkit.Tagged].
func (markets) SchemaTag() reflect.StructTag { return asset.EachTag() }

// A book is the markets under some rules.
type book struct {
	record
	arithmetic
}

func (b *book) market(id asset.ID) market { return market{&b.markets[id], b.arithmetic} }

// accrued returns the book with interest up to now.
func accrued(state appkit.Reader, now, rules uint64) book {
	b := book{books.Get(state), arithmetic{saturates: rules >= rule.Mended}}
	if now > b.time && b.time != 0 {
		for id := range asset.Count {
			b.market(id).accrue(now - b.time)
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
	for id := range asset.Count {
		m := b.market(id)
		supplied := appkit.MulDiv(a.shares[id], m.value(), max(1, m.shares))
		p.collateral = b.add(p.collateral, b.mulDiv(supplied, m.price, priceUnit))
		p.debts = b.add(p.debts, b.mulDivUp(m.owed(a.scaled[id]), m.price, priceUnit))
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

func genesisMarket(accounts int) totals {
	_, supplied, borrowed := genesisPosition(accounts)
	shares := appkit.Add(lockedShares, appkit.Mul(uint64(accounts), supplied))
	debt := uint64(accounts) * borrowed
	return totals{price: priceUnit, cash: shares - debt, shares: shares, scaled: debt, index: indexUnit}
}

// Holdings returns what lending holds at a genesis with that many accounts.
func Holdings(accounts int) asset.Amounts {
	return asset.Each(appkit.Add(genesisMarket(accounts).cash, appkit.Mul(uint64(accounts), asset.FundingAmong(accounts))))
}
