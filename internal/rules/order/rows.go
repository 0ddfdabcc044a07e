package order

import (
	"math"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// row returns an account's row as the legs so far have left it, and whether it has one.
func (t *sitting) row(account format.Address) (format.Row, bool) {
	for _, row := range slices.Backward(t.pending) {
		if row.Account == account {
			return row, true
		}
	}
	if row, ok := t.changed[account]; ok {
		return row, true
	}
	row, ok := t.fetched.find(t.table, account)
	return t.refilled(t.genesis, row, t.height), ok
}

// refilled returns a row with the quota that it has at a height which is not in the past.
func (a *affairs) refilled(g *genesis.Genesis, row format.Row, height format.Height) format.Row {
	return row.Refilled(height, g.Refills(a.charter(height), row.AsOf, height), g.Window)
}

func (t *sitting) put(row format.Row) { t.pending = append(slices.Clip(t.pending), row) }

// lock returns what may act for an account.
func (t *sitting) lock(account format.Address) format.Address {
	if row, ok := t.row(account); ok {
		return row.Lock
	}
	return account
}

// provide returns an account's row, which it opens if need be.
func (t *sitting) provide(account format.Address) (format.Row, fault) {
	return t.provideWith(0, account)
}

// Under format 3, those who govern get rows beyond the charter's limit, or a full table could end all amendments.
// Node keys may take only half of those, since an operator can bring a new one each day.
const spareRows = format.MaxValidators

// seatOperators gives a charter's operators rows, which their prepared votes need for a reference.
func (t *sitting) seatOperators(c *genesis.Charter) {
	for _, operator := range c.Operators {
		if operator.Key != (format.Address{}) {
			_, _ = t.provideWith(spareRows, operator.Key) // Only the council itself could have used them all.
			t.keep()
		}
	}
}

// mostRows returns the highest limit that the council may set.
func (t *sitting) mostRows() uint64 {
	if t.charter(t.height).Format >= genesis.Format4 {
		return genesis.MostRows
	}
	return t.genesis.MaxRows()
}

// provideWith is [sitting.provide] with so many rows beyond [sitting.mostRows]. The council may have lowered the limit below the table's size.
func (t *sitting) provideWith(spare uint64, account format.Address) (format.Row, fault) {
	row, ok := t.row(account)
	if ok {
		return row, nil
	}
	slot := t.table.count + t.opened
	if limit := t.charter(t.height).MaxRows; uint64(slot) >= limit && (spare == 0 || uint64(slot) >= t.mostRows()+spare) {
		return row, reject(format.CodeTableFull, "the charter allows %d rows", limit)
	}
	row = format.Row{Slot: slot, Account: account, Lock: account, AsOf: t.height, MaxRanges: format.DefaultRanges}
	t.put(row)
	t.opened++
	return row, nil
}

// ownRow returns the row that a leg acts for.
func (t *sitting) ownRow(actor format.Address) (format.Row, fault) {
	row, ok := t.row(actor)
	if !ok {
		return row, reject(format.CodeNoRow, "the account that acts has no row")
	}
	return row, t.rationRowLeg()
}

// open gives an account a row, at the actor's cost: first from its quota, and then from its credit.
func (t *sitting) open(actor format.Address, args format.Values) fault {
	payer, f := t.ownRow(actor)
	if f != nil {
		return f
	}
	if _, exists := t.row(args[0].Address()); exists {
		return reject(format.CodeExists, "the account has a row already")
	}
	price := t.charter(t.height).RowPrice
	if !pay(&payer, price) {
		return reject(format.CodeNoCredit, "a row costs %d, and the payer has %d", price, payer.Quota+payer.Credit)
	}
	t.put(payer)
	_, f = t.provide(args[0].Address())
	return f
}

// give moves credit from the actor's row to another.
func (t *sitting) give(actor format.Address, args format.Values) fault {
	amount := args[1].Uint
	from, f := t.ownRow(actor)
	if f != nil {
		return f
	}
	if amount > from.Credit {
		return reject(format.CodeNoCredit, "the giver has %d, not %d", from.Credit, amount)
	}
	from.Credit -= amount
	t.put(from)
	to, ok := t.row(args[0].Address())
	if !ok {
		return reject(format.CodeNoRow, "the account that is to receive has no row")
	}
	return t.credit(to, amount)
}

// grant sets an account's rate and ranges, and adds new credit. It opens the row if need be.
func (t *sitting) grant(_ format.Address, args format.Values) fault {
	row, f := t.provide(args[0].Address())
	if f != nil {
		return f
	}
	rate, ranges := args[1].Uint, args[3].Uint
	if rate > format.MaxRate || ranges < uint64(row.MaxRanges) || ranges > format.MaxRanges {
		return reject(format.CodeBadCall, "the rate is at most %d, and max_ranges %d to %d", format.MaxRate, row.MaxRanges, format.MaxRanges)
	}
	more, left := int(ranges)-row.MaxRanges, max(0, MaxGrantedRanges-t.table.granted-t.granted)
	if more > left && t.hasFormat3() {
		return reject(format.CodeTableFull, "all rows together can be granted %d more ranges", left)
	}
	t.granted += more
	row.Rate, row.MaxRanges = rate, int(ranges)
	return t.credit(t.refilled(t.genesis, row, t.height), args[2].Uint)
}

func (t *sitting) credit(row format.Row, amount uint64) fault {
	if amount > math.MaxUint64-row.Credit {
		return reject(format.CodeBadCall, "the account would have more credit than a row can count")
	}
	row.Credit += amount
	t.put(row)
	return nil
}
