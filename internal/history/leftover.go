package history

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/order"
)

// Whenever the store holds the batches of a height, it also holds a copy of what that
// height left waiting. So whoever reads that work later need not load the whole cut.

func leftoverKey(height format.Height, slot order.Slot) []byte {
	return binary.BigEndian.AppendUint32(key(height, kindLeftover, byte(slot.Part)), uint32(slot.Index))
}

// Leftover implements [order.Archive].
func (s *Store) Leftover(height format.Height, slot order.Slot) ([]byte, error) {
	if err := s.held().check(height); err != nil {
		return nil, err
	}
	encoded, err := s.db.get(leftoverKey(height, slot))
	if err != nil {
		return nil, s.explain(height, err)
	}
	return encoded, nil
}

// leftovers are those of one height.
type leftovers map[order.Slot][]byte

func (l leftovers) size() (bytes int) {
	for _, encoded := range l {
		bytes += len(encoded)
	}
	return bytes
}

func (l leftovers) write(b *pebble.Batch, height format.Height) {
	for slot, encoded := range l {
		set(b, leftoverKey(height, slot), encoded)
	}
}

// keepLeftovers writes the leftovers of a height that is about to be added with its
// batches. It returns their size, and that of the batches if it had to load them.
//
// Each height has a write of its own, so that only one cut is in memory. If the height
// is not added after all, they are pruned in their turn.
func (s *Store) keepLeftovers(past Past) (copied, loaded int, err error) {
	if len(past.Batches) == 0 {
		return 0, 0, nil
	}
	var left leftovers
	left, err = past.Record.Leftovers(s.network(), func() ([]*format.Batch, error) {
		batches, err := loadBatches(s.logs, past.Batches)
		for _, batch := range batches {
			loaded += len(batch.Bytes)
		}
		return batches, err
	})
	if err != nil || len(left) == 0 {
		return 0, 0, err
	}
	return left.size(), loaded, s.db.commit(func(b *pebble.Batch) { left.write(b, past.Certificate.Height) })
}

// keepAllLeftovers is [Store.keepLeftovers] for every height of a snapshot. It returns
// what the batches and the leftovers of each take.
func (s *Store) keepAllLeftovers(snapshot Snapshot) (map[format.Height]int, error) {
	dataBytes := map[format.Height]int{}
	for height, past := range snapshot {
		copied, loaded, err := s.keepLeftovers(past)
		if err != nil {
			return nil, err
		}
		dataBytes[height] = copied + loaded
	}
	return dataBytes, nil
}
