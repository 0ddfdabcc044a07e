package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/rules/order"
	"tidewater.example/megablock/internal/rules/order/keyset"
)

// A Snapshot is the node's own state at its highest height: that height, the
// window of heights before it, and those whose work still waits. It may leave out the part of the window that history holds.
// The logs of its idempotency keys must be stored first: see [Store.AddKeyPieces].
type Snapshot map[format.Height]Past

// A Past is one height of a [Snapshot]. Its record and batches must be the ones
// that its certificate names.
type Past struct {
	Certificate *certificate.Certificate
	Record      *order.Record
	// Batches is needed only if work that they brought still waits. They must be
	// synced in the batch log, until this height.
	Batches []format.Hash
}

func (p Past) summary(seen int64) *summary {
	return &summary{time: p.Certificate.Time, seen: seen, oldest: p.Record.Oldest, batches: p.Batches}
}

// staged is an [order.Archive] of a snapshot that is not installed yet, but for its leftovers.
type staged struct {
	snapshot Snapshot
	store    *Store
}

func (s staged) Record(height format.Height) (*order.Record, error) {
	if s.snapshot[height].Record == nil {
		return nil, fmt.Errorf("it lacks height %d", height)
	}
	return s.snapshot[height].Record, nil
}

func (s staged) Book() *genesis.Book { return s.store.Book() }

func (s staged) KeyPiece(end keyset.Minute, height format.Height) ([]byte, error) {
	return s.store.KeyPiece(end, height)
}

func (s staged) Batches(height format.Height) ([]*format.Batch, error) {
	return loadBatches(s.store.logs, s.snapshot[height].Batches)
}

func (s staged) Leftover(height format.Height, slot order.Slot) ([]byte, error) {
	if len(s.snapshot[height].Batches) == 0 {
		return nil, fmt.Errorf("it lacks the batches of height %d", height)
	}
	return s.store.db.get(leftoverKey(height, slot))
}

// Install moves history to a snapshot that is ahead of it, once that has been
// checked against its certified root. The heights that it held stay, beyond a gap.
// A crash leaves either the old history or the new. It must not run beside Append.
func (s *Store) Install(snapshot Snapshot) error {
	s.moving.Lock()
	defer s.moving.Unlock()
	heights, held := slices.Sorted(maps.Keys(snapshot)), s.held()
	if len(heights) == 0 || heights[len(heights)-1] <= held.last {
		return fmt.Errorf("install a snapshot that is not ahead of history, which ends at %d", held.last)
	}
	top := snapshot[heights[len(heights)-1]]
	dataBytes, err := s.keepAllLeftovers(snapshot)
	if err != nil {
		return fmt.Errorf("install a snapshot: %w", err)
	}
	if err := order.CheckRestore(held.last, s.network(), top.Certificate.Manifest, staged{snapshot, s}); err != nil {
		return fmt.Errorf("install a snapshot: %w", err)
	}

	next := extent{last: top.Certificate.Height, tip: *top.summary(s.ranFor())}
	// The applications will not run the old heights whose results they still owe.
	next.layout = held.jumped(held.last, next.last).doubted(s.checked(), held.last)
	if held.last == 0 {
		next.floor = heights[0]
	}
	err = s.db.commit(func(b *pebble.Batch) {
		s.writeSnapshot(b, snapshot, dataBytes, next.tip.seen)
		set(b, lastKey, codec.AppendUint(nil, next.last))
		next.write(b)
	})
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.extent = next
	s.grown.Fire()
	s.mu.Unlock()
	return s.Sync()
}

// writeSnapshot adds to a batch what the store lacks of a snapshot. Of a height that
// it holds, that can only be the list of batches.
func (s *Store) writeSnapshot(b *pebble.Batch, snapshot Snapshot, dataBytes map[format.Height]int, seen int64) {
	for height, past := range snapshot {
		held, err := s.summary(height)
		if err == nil && len(held.batches) >= len(past.Batches) || errors.Is(err, order.ErrUnreadable) { // Only a whole height fails so.
			continue
		}
		record, summary := past.Record.Encode(), past.summary(seen)
		summary.restored = true
		summary.bytes = int64(len(past.Certificate.Bytes) + len(record) + dataBytes[height])
		set(b, key(height, kindSummary), summary.encode())
		if err != nil {
			writeDecided(b, past.Certificate, past.Record, record)
			e := entries{}
			e.addPlacement(past.Record.Placement)
			e.write(b, height)
		}
	}
}
