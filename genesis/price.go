package genesis

import (
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
)

// MaxPrice bounds each price, and MaxLegGrowth the bytes that are bought for a leg, so that no transaction's price can overflow.
const MaxPrice, MaxLegGrowth = 1 << 32, 1 << 24

// Prices are those of a network's first charter, in credit, and what there is to pay them with.
type Prices struct {
	Byte   uint64 `json:"byte"`
	Leg    uint64 `json:"leg"` // of every application, and of node legs
	Growth uint64 `json:"growth"`
	Row    uint64 `json:"row"`
	// PublicRate is the credit a height of each application's public quota, and of the one for node legs.
	PublicRate uint64 `json:"public_rate"`
	// The first FounderRows founders get a row with that rate and credit. Node keys get the rate too.
	FounderRows   uint64 `json:"founder_rows"`
	FounderRate   uint64 `json:"founder_rate"`
	FounderCredit uint64 `json:"founder_credit"`
}

// DefaultPrices make a transfer cost about 240. Strangers together can send each application 20 a second, and a
// founder 100, with credit for 40 million more or for 1,000 rows. See journal/decisions/charges.md.
func (g *Genesis) DefaultPrices() *Prices {
	return &Prices{
		Byte: 1, Leg: 100, Growth: 10_000, Row: 10_000_000, PublicRate: g.perHeight(5000),
		FounderRows: g.MaxRows() / 4, FounderRate: g.perHeight(25_000), FounderCredit: 10_000_000_000,
	}
}

// TestPrices are the default ones, with public quotas that no load uses up: 400,000 transfers a second.
func (g *Genesis) TestPrices() *Prices {
	p := g.DefaultPrices()
	p.PublicRate = g.perHeight(100_000_000)
	return p
}

func (g *Genesis) perHeight(perSecond uint64) uint64 {
	return min(perSecond/1000*uint64(g.BlockInterval.Milliseconds()), format.MaxRate)
}

// MaxRows returns the most rows that the network's table can have before [Format4], and that founders can be given.
func (g *Genesis) MaxRows() uint64 { return RowsPerHeight * uint64(g.Window) }

// FirstRows returns the founders that the first charter gives a row.
func (g *Genesis) FirstRows() []format.Address {
	return g.Founders[:min(uint64(len(g.Founders)), g.FirstPrices().FounderRows)]
}

// FirstPrices returns the prices that the genesis states or implies. Those that founders imply are part of
// what such a genesis means, and must never change.
func (g *Genesis) FirstPrices() Prices {
	switch {
	case g.Prices != nil:
		return *g.Prices
	case len(g.Founders) > 0:
		return Prices{Growth: 1, Row: 1000, FounderRows: g.MaxRows() / 4, FounderCredit: 1_000_000}
	}
	return Prices{}
}

func (p Prices) validate() error {
	if max(p.Byte, p.Leg, p.Growth, p.Row) > MaxPrice || max(p.PublicRate, p.FounderRate) > format.MaxRate {
		return fmt.Errorf("prices: a price is at most %d, and a rate %d", uint64(MaxPrice), format.MaxRate)
	}
	return nil
}

// Part returns the index of the application called name, or -1.
func (c *Charter) Part(name string) int {
	for part := range c.Applications {
		if c.Applications[part].Name == name {
			return part
		}
	}
	return -1
}

// HasPrices reports whether any transaction costs credit.
func (c *Charter) HasPrices() bool {
	return max(c.BytePrice, c.GrowthPrice, c.NodePrice) > 0 || slices.ContainsFunc(c.Applications, func(t Tenant) bool { return t.LegPrice > 0 })
}

// Price returns the credit that ordering takes for a transaction. Seals and signatures count only by [format.Tx.SigningBytes].
// Each leg's price counts once for every leg, since a bundle ties up all its applications. Each minute of an idempotency key costs what a byte does.
func (c *Charter) Price(tx *format.Tx) uint64 {
	sum := min(tx.Growth(), MaxLegGrowth) * c.GrowthPrice
	for _, leg := range tx.Legs {
		switch part := c.Part(leg.App); {
		case part >= 0:
			sum += c.Applications[part].LegPrice
		case tx.IsNode() && c.NodePrice > 0:
			sum += c.NodePrice
		default:
			return 0
		}
	}
	if _, free := c.Governor(tx); free {
		return 0
	}
	bytes := uint64(len(tx.Signed()) + tx.SigningBytes())
	if tx.IsKeyed() {
		bytes += uint64(tx.Sections().KeyLife())
	}
	return bytes*c.BytePrice + uint64(len(tx.Legs))*sum
}

// Governor returns the account for whose sake a transaction is free, if there is one.
func (c *Charter) Governor(tx *format.Tx) (_ format.Address, found bool) {
	if !tx.IsNode() {
		return format.Address{}, false
	}
	if c.governs(tx.Sender()) {
		return tx.Sender(), true
	}
	// Seals with times leave the sender open, so anyone could send those again and again.
	return tx.Actor(0), c.governs(tx.Actor(0)) && !tx.Sections().HasTimes()
}

// governs reports whether an account's node legs are free, so that no price and no stranger can stop an amendment.
func (c *Charter) governs(account format.Address) bool {
	return account != format.Address{} && (account == c.Council || account == c.Nominee || c.Roster.SlotOf(account) >= 0 ||
		slices.ContainsFunc(c.Operators, func(o Operator) bool { return o.Key == account }))
}

// RejectionPrice returns what the public pays for a transaction that ordering rejects before it has charged anyone.
// Its sender does not, since a key that has been replaced could then spend its account's credit.
func (c *Charter) RejectionPrice(tx *format.Tx) uint64 {
	if c.NodePrice == 0 {
		return 0
	}
	return uint64(len(tx.Signed())+tx.SigningBytes())*c.BytePrice + c.NodePrice
}

// FirstWith returns the first height at which an application has some rules or later ones, and whether a charter gives it those yet.
func (b *Book) FirstWith(part format.Part, rules uint64) (format.Height, bool) {
	for _, c := range *b.charters.Load() {
		if c.Tenant(part).Rules >= rules {
			return c.Start, true
		}
	}
	return 0, false
}
