package order

import (
	"fmt"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A till takes the prices of one height's transactions.
type till struct {
	charter *genesis.Charter
	// heights is how many refills a public quota holds, and refills how many this height brings.
	heights, refills uint64
	// By application, how much of its public quota the last height left used up, and how much this one has taken. The door's till takes nothing.
	before, taken []uint64
}

// openTill returns that of the next height, or nil if nothing has a price.
func (s *State) openTill() *till {
	c := s.Charter()
	if !c.HasPrices() {
		return nil
	}
	till := s.doorTill()
	till.taken = make([]uint64, len(c.Applications))
	return &till
}

func (s *State) doorTill() till {
	c := s.Charter()
	return till{charter: c, heights: uint64(s.genesis.Window), refills: s.genesis.Refills(c, s.height, s.height+1), before: s.progress.PublicSpent}
}

// spent returns how much of an application's public quota is used up.
func (t *till) spent(part format.Part) (spent uint64) {
	if int(part) < len(t.before) {
		rate := t.charter.Applications[part].PublicRate
		spent = min(t.before[part]-min(t.before[part], rate*t.refills), rate*t.heights)
	}
	if t.taken != nil {
		spent += t.taken[part]
	}
	return spent
}

// close returns [till.spent] of every application.
func (t *till) close() []uint64 {
	spent := make([]uint64, len(t.taken))
	for part := range spent {
		spent[part] = t.spent(format.Part(part))
	}
	return spent
}

func evenPart(price uint64, legs int) uint64 { return (price + uint64(legs) - 1) / uint64(legs) }

// short returns the first leg whose application's public quota cannot pay an even part of a price
// and keep a reserve of so many heights' worth, or -1.
func (t *till) short(parts []format.Part, price, reserve uint64) int {
	each := evenPart(price, len(parts))
	for leg, part := range parts {
		need := t.spent(part)
		for _, earlier := range parts[:leg+1] {
			if earlier == part {
				need += each
			}
		}
		if need > t.charter.Applications[part].PublicRate*(t.heights-reserve) {
			return leg
		}
	}
	return -1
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

// A bill is what can be told of a transaction's charge without the rest of its cut.
type bill struct {
	price  uint64
	hasRow bool // its sender may have had one before the cut
	grows  bool // it buys growth. State stays for good, so the public pays for none.
}

func (s *State) billFor(tx *format.Tx, hasRow bool) bill {
	return bill{s.Charter().Price(tx), hasRow, tx.Growth() > 0}
}

func unfunded(reason string, args ...any) format.Outcome {
	return format.Outcome{Status: format.Refused, Code: format.CodeUnfunded, Reason: fmt.Sprintf(reason, args...)}
}

const (
	noGrowth = "it costs %d credit, which the sender lacks, and the public buys no growth"
	noQuota  = "it costs %d credit, which neither the sender nor the public quota of %s has"
	nodeLegs = "node legs"
)

// charge takes a transaction's price from its sender, or if that has too little, from the public.
// The parts are those of its legs. Most transactions are charged without being read.
func (t *sitting) charge(till *till, tx *format.Tx, parts []format.Part, b bill) format.Outcome {
	if b.price == 0 {
		return format.Outcome{}
	}
	if b.hasRow || t.opened > 0 {
		if row, ok := t.row(tx.Sender()); ok && pay(&row, b.price) {
			t.changed[row.Account] = row
			return format.Outcome{}
		}
	}
	switch {
	case b.grows:
		return unfunded(noGrowth, b.price)
	case parts[0] == format.NodePart:
		if public, _ := t.row(format.Address{}); public.Quota < b.price {
			return unfunded(noQuota, b.price, nodeLegs)
		}
		t.drawOnPublic(b.price)
		return format.Outcome{}
	}
	if leg := till.short(parts, b.price, 0); leg >= 0 {
		return unfunded(noQuota, b.price, tx.Legs[leg].App)
	}
	for _, part := range parts {
		till.taken[part] += evenPart(b.price, len(parts))
	}
	return format.Outcome{}
}

// drawOnPublic takes up to an amount from the zero address's quota, which pays for what no application sees.
func (t *sitting) drawOnPublic(amount uint64) {
	if public, _ := t.row(format.Address{}); min(amount, public.Quota) > 0 {
		public.Quota -= min(amount, public.Quota)
		t.changed[public.Account] = public
	}
}

// doorReserve is the part of a public quota that the door leaves alone. Others are admitting at the
// same time, and much would otherwise be ordered only to be refused.
const doorReserve = 8

// affords is [sitting.charge] for the door. It reserves nothing, since no signature has been checked.
func (s *State) affords(tx *format.Tx, parts []format.Part) format.Outcome {
	till := s.doorTill()
	price, lacking := till.charter.Price(tx), ""
	switch {
	case price == 0:
		return format.Outcome{}
	case parts[0] != format.NodePart:
		if leg := till.short(parts, price, till.heights/doorReserve); leg >= 0 {
			lacking = tx.Legs[leg].App
		}
	case !s.publicAffords(price):
		lacking = nodeLegs
	}
	if lacking == "" && tx.Growth() == 0 {
		return format.Outcome{}
	}
	switch row := s.nextRow(tx.Sender()); {
	case pay(&row, price):
		return format.Outcome{}
	case tx.Growth() > 0:
		return unfunded(noGrowth, price)
	}
	return unfunded(noQuota, price, lacking)
}

// affordsRejection is the door's answer to what ordering would reject. A client could not tell that from
// a lie, so it needs a receipt, which it gets while the public can pay for the bytes.
func (s *State) affordsRejection(tx *format.Tx, rejection format.Outcome) format.Outcome {
	if price := s.Charter().RejectionPrice(tx); price > 0 && !s.publicAffords(price) {
		return unfunded("it would be rejected as %s, and the public quota lacks the %d credit for that receipt", rejection.Code, price)
	}
	return format.Outcome{}
}

func (s *State) publicAffords(price uint64) bool {
	public := s.nextRow(format.Address{})
	return public.Quota >= price+public.Rate*uint64(s.genesis.Window/doorReserve)
}

// nextRow returns an account's row as the next height finds it, or an empty one.
func (s *State) nextRow(account format.Address) format.Row {
	row, _ := s.affairs.table.find(account)
	return s.affairs.refilled(s.genesis, row, s.height+1)
}
