package order

import (
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// endow gives the first charter its prices, and the founders rows with credit while they fit in a quarter of the table.
// The zero address gets enough for all the rows that the public may open. Nothing in the transaction may fail after it.
func (t *sitting) endow() {
	t.draft.GrowthPrice, t.draft.RowPrice = genesis.DefaultGrowthPrice, genesis.DefaultRowPrice
	endow := func(account format.Address, credit uint64) {
		row, _ := t.provide(account)
		row.Credit = credit
		t.put(row)
		t.keep()
	}
	for _, founder := range t.genesis.Founders[:min(uint64(len(t.genesis.Founders)), t.draft.MaxRows/4)] {
		endow(founder, genesis.FounderCredit)
	}
	endow(format.Address{}, t.draft.MaxRows/2*genesis.DefaultRowPrice)
}
