package order

import (
	"encoding/binary"
	"hash/maphash"
	"maps"
	"slices"

	"tidewater.example/megablock/format"
)

// A change to a table copies the pages of the rows that it changes, and the shards of those that it opens.
const (
	pageRows    = 32
	tableShards = 256
)

// shardSeed keeps anyone from choosing accounts that share a shard. No result depends on it.
var shardSeed = maphash.MakeSeed()

// A table is the rows of all accounts that have one. It never changes, and the zero value is empty.
//
// It shares all that it can with the table that it was made from, so a megablock that is built
// early and then dropped leaves nothing to undo.
type table struct {
	pages   []*[pageRows]*format.Row // by slot
	shards  []map[format.Address]int // the slots
	count   int
	granted int // the ranges that rows may have beyond [format.DefaultRanges]
	// Most senders have no row, and few have new keys. These say so for one miss of the cache, where a shard takes three.
	opened, relocked *sieve
}

// A sieve has a bit set for each of some accounts, which others may share. Nil is empty.
type sieve [1 << 17]byte

func placeInSieve(account format.Address) (index int, bit byte) {
	return int(binary.LittleEndian.Uint32(account[1:])>>3) % len(sieve{}), 1 << (account[1] % 8)
}

func (s *sieve) mayHave(account format.Address) bool {
	index, bit := placeInSieve(account)
	return s != nil && s[index]&bit != 0
}

// with adds an account, to a copy if the sieve is still the shared one.
func (s *sieve) with(account format.Address, shared *sieve) *sieve {
	switch {
	case s.mayHave(account):
		return s
	case s == nil:
		s = new(sieve)
	case s == shared:
		s = new(*s)
	}
	index, bit := placeInSieve(account)
	s[index] |= bit
	return s
}

func shardOf(account format.Address) int {
	return int(maphash.Comparable(shardSeed, account) % tableShards)
}

func (t table) at(slot int) format.Row { return *t.pages[slot/pageRows][slot%pageRows] }

func (t table) find(account format.Address) (format.Row, bool) {
	if t.opened.mayHave(account) {
		if slot, ok := t.shards[shardOf(account)][account]; ok {
			return t.at(slot), true
		}
	}
	return format.Row{}, false
}

func (t table) has(account format.Address) (ok bool) {
	if t.opened.mayHave(account) {
		_, ok = t.shards[shardOf(account)][account]
	}
	return ok
}

// with returns the table with some rows put in their slots, in turn. No slot may be left empty.
func (t table) with(rows []format.Row) table {
	if len(rows) == 0 {
		return t
	}
	next := table{pages: slices.Clone(t.pages), shards: make([]map[format.Address]int, tableShards), count: t.count, granted: t.granted, opened: t.opened, relocked: t.relocked}
	copy(next.shards, t.shards)
	var copied [tableShards]bool
	for _, row := range rows {
		page := row.Slot / pageRows
		for len(next.pages) <= page {
			next.pages = append(next.pages, new([pageRows]*format.Row))
		}
		if page < len(t.pages) && next.pages[page] == t.pages[page] {
			next.pages[page] = new(*t.pages[page])
		}
		place := &next.pages[page][row.Slot%pageRows]
		if *place == nil {
			shard := shardOf(row.Account)
			if !copied[shard] {
				own := map[format.Address]int{}
				maps.Copy(own, next.shards[shard])
				next.shards[shard], copied[shard] = own, true
			}
			next.shards[shard][row.Account] = row.Slot
			next.count++
			next.opened = next.opened.with(row.Account, t.opened)
			next.granted += row.MaxRanges - format.DefaultRanges
		} else {
			next.granted += row.MaxRanges - (*place).MaxRanges
		}
		if row.Lock != row.Account {
			next.relocked = next.relocked.with(row.Account, t.relocked)
		}
		*place = &row
	}
	return next
}

// recorded returns the rows that a height's record holds, by slot: those that it changed, and those
// whose turn it is. Each has a turn in every window, so the records of one window rebuild the table.
func (t table) recorded(changed []format.Row, height, window format.Height) []format.Row {
	rows := slices.Grow(slices.Clip(changed), t.count/int(window))
	for slot := int(height % window); slot < t.count; slot += int(window) {
		rows = append(rows, t.at(slot))
	}
	slices.SortFunc(rows, bySlot)
	return slices.CompactFunc(rows, func(a, b format.Row) bool { return a.Slot == b.Slot })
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
