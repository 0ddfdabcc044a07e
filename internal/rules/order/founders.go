package order

import "tidewater.example/megablock/format"

// endow gives the first charter the genesis's prices, and opens the first rows. The zero address
// gets enough credit for all the rows that the public may open. Nothing in the transaction may fail after it.
func (t *sitting) endow() {
	c, p := t.draft, t.genesis.FirstPrices()
	c.BytePrice, c.NodePrice, c.GrowthPrice, c.RowPrice = p.Byte, p.Leg, p.Growth, p.Row
	for part := range c.Applications {
		c.Applications[part].LegPrice, c.Applications[part].PublicRate = p.Leg, p.PublicRate
	}
	endow := func(account format.Address, rate, credit uint64) {
		if row, f := t.provide(account); f == nil {
			row.Rate, row.Quota, row.Credit = rate, rate*uint64(t.genesis.Window), credit
			t.put(row)
			t.keep()
		}
	}
	for _, v := range c.Roster {
		if p.FounderRate > 0 { // Node keys send the work that falls due, which no stranger may hold up.
			endow(v.NodeKey, p.FounderRate, 0)
		}
	}
	for _, founder := range t.genesis.FirstRows() {
		endow(founder, p.FounderRate, p.FounderCredit)
	}
	endow(format.Address{}, p.PublicRate, c.MaxRows/2*p.Row)
}
