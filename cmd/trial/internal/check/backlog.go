package check

import (
	"encoding/binary"
	"fmt"
	"slices"

	"tidewater.example/megablock/format"
)

// A window has, by expiry, eight bytes of each ID that a cut has ordered.
type window map[format.Height]map[uint64]struct{}

// order returns the transactions of the next height's cut that are timely, and no repeats.
func (w window) order(cut []*format.Tx, height, size format.Height) []*format.Tx {
	defer delete(w, height)
	return slices.DeleteFunc(slices.Clone(cut), func(tx *format.Tx) bool {
		expiry := tx.ID.Expiry()
		if expiry < height || expiry >= height+size {
			return true
		}
		ids := w[expiry]
		if ids == nil {
			ids = map[uint64]struct{}{}
			w[expiry] = ids
		}
		before := len(ids)
		ids[binary.LittleEndian.Uint64(tx.ID[len(tx.ID)-8:])] = struct{}{}
		return len(ids) == before
	})
}

// A backlog has the transactions that cuts have ordered and no result has named. It spares
// the link to a source half its bytes, since a megablock then need not bring them again.
type backlog map[format.ID]queued

type queued struct {
	tx *format.Tx
	// batch is the height of the cut in whose batch it lies, or zero once it has been copied out.
	batch format.Height
}

// pinHeights is about how long a transaction may keep its whole batch in memory.
const pinHeights = 16

// fill gives a megablock's results their transactions, from its own cut or an earlier one.
func (b backlog) fill(block *megablock) (err error) {
	height := block.manifest.Height
	for _, tx := range block.ordered {
		b[tx.ID] = queued{tx, height}
	}
	fill := func(list []settled) {
		for i, s := range list {
			if list[i].tx = b[s.id].tx; list[i].tx == nil {
				err = fmt.Errorf("height %d ran %s, which no cut has ordered or which was settled before", height, s.id)
			}
			delete(b, s.id)
		}
	}
	for _, s := range slices.Concat(block.segments...) {
		fill(s.singles)
	}
	fill(block.bundles)
	for _, result := range block.unrun {
		delete(b, result.ID)
	}
	if height%pinHeights == 0 {
		b.unpin(height - pinHeights)
	}
	return err
}

func (b backlog) unpin(upTo format.Height) {
	for id, q := range b {
		if q.batch != 0 && q.batch <= upTo {
			tx, _ := format.ParseTx(slices.Clone(q.tx.Bytes)) // It has parsed before.
			b[id] = queued{tx: tx}
		}
	}
}
