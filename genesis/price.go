package genesis

import (
	"slices"

	"tidewater.example/megablock/format"
)

// MaxPrice bounds each price, and MaxLegGrowth the bytes that are bought for a leg, so that no transaction's price can overflow.
const MaxPrice, MaxLegGrowth = 1 << 32, 1 << 24

// The first terms of a network whose genesis has founders. They are part of what such a genesis means, and must never change.
const (
	DefaultGrowthPrice = 1
	DefaultRowPrice    = 1000
	FounderCredit      = 1_000_000
)

// Part returns the index of the application called name, or -1.
func (c *Charter) Part(name string) int {
	return slices.IndexFunc(c.Applications, func(t Tenant) bool { return t.Name == name })
}

// HasPrices reports whether any transaction costs credit.
func (c *Charter) HasPrices() bool {
	return c.BytePrice > 0 || c.GrowthPrice > 0 || slices.ContainsFunc(c.Applications, func(t Tenant) bool { return t.LegPrice > 0 })
}

// Price returns the credit that ordering takes for a transaction. Seals and signatures do not count.
// Each leg's price counts once for every leg, since a bundle ties up all its applications. Node legs are free.
func (c *Charter) Price(tx *format.Tx) uint64 {
	sum := min(tx.Growth(), MaxLegGrowth) * c.GrowthPrice
	for _, leg := range tx.Legs {
		part := c.Part(leg.App)
		if part < 0 {
			return 0
		}
		sum += c.Applications[part].LegPrice
	}
	return uint64(len(tx.Signed()))*c.BytePrice + uint64(len(tx.Legs))*sum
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
