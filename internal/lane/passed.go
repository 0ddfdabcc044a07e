package lane

import (
	"maps"

	"tidewater.example/megablock/format"
)

// maxPassed bounds what a follower remembers, in about 25 MB. It is eight seconds of 30,000 bundles a second.
const maxPassed = 1 << 18

// passed is the bundles that a follower has passed on, and that have neither been ordered
// nor expired. It counts for each the calls in which a validator has not refused it.
type passed map[format.ID]int

// add notes a transaction that is about to be passed on, or reports false if there is no room for it.
func (p passed) add(tx *format.Tx) bool {
	if !tx.IsBundle() {
		return true
	}
	if p[tx.ID] == 0 && len(p) >= maxPassed {
		return false
	}
	p[tx.ID]++
	return true
}

// refused takes back one add of each transaction.
func (p passed) refused(txs []*format.Tx) {
	for _, tx := range txs {
		if p[tx.ID]--; p[tx.ID] <= 0 {
			delete(p, tx.ID)
		}
	}
}

// order moves on to a height that ordered these batches.
func (p passed) order(height format.Height, batches []*format.Batch) {
	if len(p) == 0 {
		return
	}
	for _, b := range batches {
		for _, tx := range b.Txs {
			delete(p, tx.ID)
		}
	}
	maps.DeleteFunc(p, func(id format.ID, _ int) bool { return id.Expiry() <= height })
}
