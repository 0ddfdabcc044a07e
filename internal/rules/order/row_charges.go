package order

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/codec"
)

// RowCharges has the [format.Marks.RowCharge] of transactions whose references opened a row, from their
// ordering until their result. It is nil if there are none, and never changes once its cut is ordered.
type RowCharges map[format.ID]uint64

func (c RowCharges) with(tx *format.Tx, charge uint64) RowCharges {
	if charge == 0 {
		return c
	}
	if c == nil {
		c = RowCharges{}
	}
	c[tx.ID] = charge
	return c
}

// of returns those of some transactions.
func (c RowCharges) of(txs []*format.Tx) (some RowCharges) {
	if c != nil {
		for _, tx := range txs {
			some = some.with(tx, c[tx.ID])
		}
	}
	return some
}

// append appends nothing if there are none.
func (c RowCharges) append(b []byte) []byte {
	if c == nil {
		return b
	}
	ids := slices.SortedFunc(maps.Keys(c), func(a, b format.ID) int { return bytes.Compare(a[:], b[:]) })
	return codec.AppendList(b, ids, func(id format.ID, b []byte) []byte { return codec.AppendUint(append(b, id[:]...), c[id]) })
}

func readRowCharges(r *codec.Reader) RowCharges {
	c, last := RowCharges{}, format.ID{}
	for range r.Count(math.MaxInt32, len(last)+1, "charges for rows") {
		var id format.ID
		r.Fill(id[:])
		if c[id] = r.Uint(); c[id] == 0 || bytes.Compare(id[:], last[:]) <= 0 {
			r.Fail("a charge for a row is zero, or out of order")
		}
		last = id
	}
	if len(c) == 0 {
		r.Fail("an empty list of charges for rows")
	}
	return c
}
