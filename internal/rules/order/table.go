package order

import (
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/rules/order/rowtree"
)

// A table is the rows of all accounts that have one. It never changes, and the zero value is empty.
type table struct {
	tree    rowtree.Tree
	count   int
	granted int // the ranges that rows may have beyond [format.DefaultRanges]
	// Most senders have no row, and few have new keys. These say so for one miss of the cache, where the tree takes twenty.
	opened, relocked *sieve
	// accounts has each slot's. Only the records of formats before 4 need it, and it is nil once the table has a [rowLog].
	accounts []*[slotPage]format.Address
}

// slotPage is how many slots are copied when one is filled.
const slotPage = 128

func (t table) find(account format.Address) (format.Row, bool) {
	if !t.opened.mayHave(account) {
		return format.Row{}, false
	}
	return parseFound(t.tree.Find(account))
}

// parseFound takes what the tree has of an account.
func parseFound(encoded []byte) (format.Row, bool) {
	if encoded == nil {
		return format.Row{}, false
	}
	row, _ := format.ParseRow(encoded) // It was encoded here, or has been checked against the node's root.
	return row, true
}

// lock returns what may act for an account.
func (t table) lock(account format.Address) format.Address {
	if t.relocked.mayHave(account) {
		if row, ok := t.find(account); ok {
			return row.Lock
		}
	}
	return account
}

// with returns the table with some rows in its tree, of which no two are one account's. It counts none.
func (t table) with(rows format.RowPage) table {
	shared := t
	for account, row := range rows.All() {
		_, slotBytes := codec.CutUint(row)
		if t.opened = t.opened.with(*account, shared.opened); format.Address(row[slotBytes+len(account):]) != *account {
			t.relocked = t.relocked.with(*account, shared.relocked)
		}
	}
	t.tree = t.tree.With(rows)
	return t
}

func pageOf(rows []format.Row) format.RowPage {
	page, row := make([]byte, 0, 96*len(rows)), make([]byte, 0, 256)
	for _, r := range rows {
		row = r.Append(row[:0])
		page = codec.AppendBytes(page, row)
	}
	return page
}

// withSlots returns the table with the accounts of some rows in their slots.
func (t table) withSlots(rows []format.Row) table {
	shared := t.accounts
	t.accounts = slices.Clone(shared)
	for _, row := range rows {
		page := row.Slot / slotPage
		for len(t.accounts) <= page {
			t.accounts = append(t.accounts, new([slotPage]format.Address))
		}
		if t.accounts[page][row.Slot%slotPage] == row.Account {
			continue
		}
		if page < len(shared) && t.accounts[page] == shared[page] {
			t.accounts[page] = new(*shared[page])
		}
		t.accounts[page][row.Slot%slotPage] = row.Account
	}
	return t
}

// recorded returns the rows that a height's record holds before format 4, by slot: those that it changed, and those
// whose turn it is. Each has a turn in every window, so the records of one window rebuild the table.
func (t table) recorded(changed []format.Row, height, window format.Height) []format.Row {
	rows := slices.Grow(slices.Clip(changed), t.count/int(window))
	for slot := int(height % window); slot < t.count; slot += int(window) {
		row, _ := t.find(t.accounts[slot/slotPage][slot%slotPage])
		rows = append(rows, row)
	}
	slices.SortFunc(rows, bySlot)
	return slices.CompactFunc(rows, func(a, b format.Row) bool { return a.Slot == b.Slot })
}

// withRecorded takes the rows of the records since, or of a whole window's, oldest first.
func (t table) withRecorded(recorded [][]byte) (table, error) {
	var newest []format.Row
	seen := map[int]bool{}
	for _, encoded := range slices.Backward(recorded) {
		if len(encoded) == 0 {
			continue
		}
		rows, err := format.ParseRows(encoded)
		if err != nil {
			return table{}, err
		}
		for _, row := range rows {
			if seen[row.Slot] {
				continue
			}
			was, had := t.find(row.Account)
			if !had {
				t.count, was.MaxRanges = t.count+1, format.DefaultRanges
			}
			t.granted += row.MaxRanges - was.MaxRanges
			seen[row.Slot], newest = true, append(newest, row)
		}
	}
	return t.with(pageOf(newest)).withSlots(newest), nil
}

func bySlot(a, b format.Row) int { return a.Slot - b.Slot }

// Row returns an account's row, with its quota as of the state's height, or nil if it has none.
func (s *State) Row(account format.Address) *format.Row {
	row, ok := s.affairs.table.find(account)
	if !ok {
		return nil
	}
	return new(s.affairs.refilled(s.genesis, row, s.height))
}

// Rows returns how many accounts have one.
func (s *State) Rows() int { return s.affairs.table.count }
