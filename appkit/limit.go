package appkit

import (
	"cmp"
	"encoding/binary"
	"sync"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
)

// RecordOverhead is what each record counts toward the limit of a state, beside
// the bytes of its encoded key and value.
const RecordOverhead = trie.RecordOverhead

// A sizeLimit bounds an application's state, which every validator keeps.
type sizeLimit uint64

// limitOf returns an application's limit, unless a request names another growth. It depends on
// nothing but the program and the genesis.
func limitOf(app *App, options Options) sizeLimit {
	var growth uint64
	if part, ok := options.Genesis.Part(app.Name); ok {
		growth = options.Genesis.Applications[part].MaxGrowth
	}
	return sizeLimit(roomOf(app, options) + cmp.Or(growth, genesis.DefaultMaxGrowth))
}

func roomOf(app *App, options Options) uint64 {
	switch {
	case app.Room == nil:
		return 0
	case options.Accounts != nil:
		return app.Room(uint64(len(options.Accounts)))
	}
	return app.Room(uint64(options.Genesis.Accounts.Count))
}

// checkGrowth judges a leg that may add so many bytes, with those that it prepays.
func checkGrowth(before, after trie.Size, prepaid, most uint64) *Rejection {
	if prepaid > most || after.Bytes > before.Bytes && uint64(after.Bytes-before.Bytes) > most-prepaid {
		return errNoGrowth
	}
	return nil
}

// check judges a leg by the size of the state before and after it.
//
// A record may go on growing once there is no room for new ones, since a number takes more bytes as
// it rises, and a payment into an existing account must not fail. The second bound is for an
// application whose records can grow without end.
func (l sizeLimit) check(before, after trie.Size) *Rejection {
	switch size := sizeLimit(after.Bytes); {
	case size > l && after.Records > before.Records:
		return errNoNewRecords
	case size > 2*l && after.Bytes > before.Bytes:
		return errNoLongerRecords
	}
	return nil
}

// checkReserve takes the place of [sizeLimit.check] once a network with founders is past the limit. Those who are
// entitled can add records up to a bound that the others cannot reach, even by making their records longer.
func (l sizeLimit) checkReserve(before, after trie.Size, entitled bool) *Rejection {
	size, adds := sizeLimit(after.Bytes), after.Records > before.Records
	switch {
	case !entitled && (adds || size > l+l/2 && after.Bytes > before.Bytes):
		return errReserved
	case adds && size <= 2*l-l/4:
		return nil
	}
	return l.check(before, after)
}

// forOrders returns the size up to which an issuer's bars may add records. It is beyond what anybody else's records can
// reach, so the account that is to be frozen cannot use it up, and it leaves room for numbers to grow.
func (l sizeLimit) forOrders() sizeLimit { return 2*l - l/16 }

// foundersOf returns a set that is made on first use, since few states ever fill. It is nil if there are no founders.
func foundersOf(g *genesis.Genesis) func() map[Address]bool {
	if len(g.Founders) == 0 {
		return nil
	}
	return sync.OnceValue(func() map[Address]bool {
		set := make(map[Address]bool, len(g.Founders))
		for _, founder := range g.Founders {
			set[founder] = true
		}
		return set
	})
}

const numberWidth = 1 + binary.MaxVarintLen64

// widthOf returns a record's bytes, in which every number counts as the longest.
func widthOf(key, value []byte) (width int) {
	if len(value) > 0 {
		width = len(key)
	}
	for len(value) > 0 {
		v, rest, err := format.CutValue(value)
		if err != nil {
			return width + len(value)
		}
		if v.Kind == format.KindUint {
			width += numberWidth
		} else {
			width += len(value) - len(rest)
		}
		value = rest
	}
	return width
}

// checkSize judges a leg that has run.
func (e *execution) checkSize(item *protocol.Item, leg protocol.Leg, before trie.Size) *Rejection {
	after := e.size().Minus(e.runner.leg.excused)
	rejection := e.runner.limit.check(before, after)
	if e.runner.leg.bars && sizeLimit(after.Bytes) <= e.runner.limit.forOrders() {
		rejection = nil
	} else if e.founders != nil && sizeLimit(after.Bytes) > e.runner.limit {
		bought := item.LegGrowth != nil && (e.freeGrowth == nil || *item.LegGrowth > *e.freeGrowth && checkGrowth(before, after, 0, *item.LegGrowth-*e.freeGrowth) == nil)
		// A number that later rules have added counts as if it had always been there.
		numbers := e.weighs && e.widened <= e.runner.leg.added*numberWidth && after.Records <= before.Records
		rejection = e.runner.limit.checkReserve(before, after, bought || numbers || e.founders()[*cmp.Or(leg.Sender, &item.Sender)])
	}
	if rejection == nil && item.LegGrowth != nil && !e.runner.leg.due {
		return checkGrowth(before, after, e.runner.leg.prepaid, *item.LegGrowth)
	}
	return rejection
}
