package genesis

import (
	"slices"

	"tidewater.example/megablock/format"
)

// MaxPrice bounds each price, so that no transaction's can overflow.
const MaxPrice = 1 << 32

// Part returns the index of the application called name, or -1.
func (c *Charter) Part(name string) int {
	return slices.IndexFunc(c.Applications, func(t Tenant) bool { return t.Name == name })
}

// HasPrices reports whether any transaction costs credit.
func (c *Charter) HasPrices() bool {
	return c.BytePrice > 0 || slices.ContainsFunc(c.Applications, func(t Tenant) bool { return t.LegPrice > 0 })
}

// Price returns the credit that ordering takes for a transaction. Seals and signatures do not count, so it is known
// before signing. Each leg's price counts once for every leg, since a bundle ties up all its applications. Node legs are free.
func (c *Charter) Price(signedBytes int, legs []format.Leg) uint64 {
	var sum uint64
	for _, leg := range legs {
		part := c.Part(leg.App)
		if part < 0 {
			return 0
		}
		sum += c.Applications[part].LegPrice
	}
	return uint64(signedBytes)*c.BytePrice + uint64(len(legs))*sum
}

// FirstWith returns the first height at which an application has some rules or later ones, and whether a charter gives it those yet.
func (b *Book) FirstWith(part format.Part, rules uint64) (format.Height, bool) {
	for _, c := range *b.charters.Load() {
		if c.Applications[part].Rules >= rules {
			return c.Start, true
		}
	}
	return 0, false
}
