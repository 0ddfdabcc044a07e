package order

import (
	"fmt"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A till takes the prices of one height's transactions.
type till struct {
	charter *genesis.Charter
	window  uint64
	// spent is, by application, how much of its public quota is used up.
	spent []uint64
}

// openTill returns that of the next height, or nil if nothing has a price.
func (s *State) openTill() *till {
	c := s.Charter()
	if !c.HasPrices() {
		return nil
	}
	t := &till{charter: c, window: uint64(s.genesis.Window), spent: make([]uint64, len(c.Applications))}
	for part, spent := range s.progress.PublicSpent {
		rate := c.Applications[part].PublicRate
		t.spent[part] = min(spent-min(spent, rate), rate*t.window)
	}
	return t
}

// pay takes an amount from a row's quota and then from its credit, and reports whether it had that much.
func pay(row *format.Row, amount uint64) bool {
	quota := min(amount, row.Quota)
	if amount-quota > row.Credit {
		return false
	}
	row.Quota -= quota
	row.Credit -= amount - quota
	return true
}

// payPublicly takes an even part of a price from the public quota of each leg's application, or else nothing.
// It leaves a reserve of so many heights' worth alone.
func (t *till) payPublicly(tx *format.Tx, price, reserve uint64) format.Outcome {
	if tx.Growth() > 0 { // State stays for good, so strangers get none of it.
		return format.Outcome{Status: format.Refused, Code: format.CodeUnfunded, Reason: fmt.Sprintf("it costs %d credit, which the sender lacks, and the public buys no growth", price)}
	}
	each := (price + uint64(len(tx.Legs)) - 1) / uint64(len(tx.Legs))
	for i, leg := range tx.Legs {
		part := t.charter.Part(leg.App)
		if t.spent[part]+each > t.charter.Applications[part].PublicRate*(t.window-reserve) {
			for _, paid := range tx.Legs[:i] {
				t.spent[t.charter.Part(paid.App)] -= each
			}
			return format.Outcome{
				Status: format.Refused, Code: format.CodeUnfunded,
				Reason: fmt.Sprintf("it costs %d credit, which neither the sender nor the public quota of %s has", price, leg.App),
			}
		}
		t.spent[part] += each
	}
	return format.Outcome{}
}

// charge takes a transaction's price from its sender, or if that has too little, from the public.
func (t *sitting) charge(till *till, tx *format.Tx) format.Outcome {
	price := till.charter.Price(tx)
	if price == 0 {
		return format.Outcome{}
	}
	if row, ok := t.row(tx.Sender()); ok && pay(&row, price) {
		t.changed[row.Account] = row
		return format.Outcome{}
	}
	return till.payPublicly(tx, price, 0)
}

// affords is [sitting.charge] for the door. It reserves nothing, since no signature has been checked. Others are
// admitting at the same time, so it leaves the public a little, lest much be ordered only to be refused.
func (s *State) affords(tx *format.Tx) format.Outcome {
	price := s.Charter().Price(tx)
	if price == 0 {
		return format.Outcome{}
	}
	row, _ := s.affairs.table.find(tx.Sender())
	if row = row.Refilled(s.height+1, s.genesis.Window); pay(&row, price) {
		return format.Outcome{}
	}
	till := s.openTill()
	return till.payPublicly(tx, price, till.window/8)
}
