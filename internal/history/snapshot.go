package history

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/batchlog"
	"tidewater.example/megablock/internal/certificate"
	"tidewater.example/megablock/internal/codec"
	"tidewater.example/megablock/internal/order"
)

// A Snapshot is the node's own state at its highest height: that height, the
// window of heights before it, and those whose work still waits.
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

func (p Past) summary() *summary {
	return &summary{time: p.Certificate.Time, oldest: p.Record.Oldest, batches: p.Batches}
}

// staged is an [order.Archive] of a snapshot that is not installed yet.
type staged struct {
	snapshot Snapshot
	log      *batchlog.Log
}

func (s staged) Record(height format.Height) (*order.Record, error) {
	if s.snapshot[height].Record == nil {
		return nil, fmt.Errorf("it lacks height %d", height)
	}
	return s.snapshot[height].Record, nil
}

func (s staged) Batches(height format.Height) ([]*format.Batch, error) {
	return loadBatches(s.log, s.snapshot[height].Batches)
}

// Install replaces all of history with a snapshot that is ahead of it, once that
// has been checked against its certified root. A crash leaves either the old
// history or the new. It must not run beside Append.
func (s *Store) Install(snapshot Snapshot) error {
	s.moving.Lock()
	defer s.moving.Unlock()
	heights, held := slices.Sorted(maps.Keys(snapshot)), s.held()
	if len(heights) == 0 || heights[len(heights)-1] <= held.last {
		return fmt.Errorf("install a snapshot that is not ahead of history, which ends at %d", held.last)
	}
	top := snapshot[heights[len(heights)-1]]
	state, err := order.Restore(s.genesis, top.Certificate.Manifest, staged{snapshot, s.log})
	if err != nil {
		return fmt.Errorf("install a snapshot: %w", err)
	}

	open, base := openIDs(state.Backlog()), state.Height()
	next := extent{floor: heights[0], base: base, last: base, tip: *top.summary(), abandoned: held.abandoned}
	fill := func(b *pebble.Batch) {
		_ = b.DeleteRange(key(0), key(held.last+s.genesis.Window+1), nil)
		for _, height := range heights {
			past, e := snapshot[height], entries{}
			set(b, key(height, kindCertificate), past.Certificate.Bytes)
			set(b, key(height, kindRecord), past.Record.Encode())
			set(b, key(height, kindSummary), past.summary().encode())
			e.addPlacement(past.Record.Placement, func(id *format.ID) bool { return open[*id] })
			e.write(b, height)
		}
		set(b, lastKey, codec.AppendUint(nil, base))
		set(b, baseKey, next.encodeBase())
	}
	// Readers wait, so that none sees the new index with the old extent.
	s.mu.Lock()
	if err = s.db.commit(fill); err == nil {
		s.extent = next
		s.grown.Fire()
	}
	s.mu.Unlock()
	if err != nil {
		return err
	}
	return s.drop(next.floor)
}

func (e extent) encodeBase() []byte { return codec.AppendUint(codec.AppendUint(nil, e.base), e.floor) }

// openIDs returns the transactions that are ordered and not settled.
func openIDs(backlog order.Backlog) map[format.ID]bool {
	open := map[format.ID]bool{}
	for _, segment := range slices.Concat(backlog.Queues...) {
		for _, tx := range segment.Txs {
			open[tx.ID] = true
		}
	}
	for _, b := range backlog.Waiting {
		open[b.Tx.ID] = true
	}
	return open
}
