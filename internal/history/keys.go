package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/rules/order"
	"tidewater.example/megablock/internal/rules/order/keyset"
)

// The store holds every piece of each log of idempotency keys that is live at its last height. Pieces belong to no height's
// history: they go when their log has ended, whatever the retention. The same holds for the pieces that the log of the rows still needs.

// keptKeyMinutes is how long a log stays after its end, for a peer that is fetching the state of an earlier height.
const keptKeyMinutes = 10

var keyPiecesKey = []byte("\xffkeys")

func keyPieceKey(end keyset.Minute, height format.Height) []byte {
	b := append(make([]byte, 0, len(keyPiecesKey)+12), keyPiecesKey...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, uint32(end)), uint64(height))
}

// KeyPiece implements [order.Archive]. It fails with a [*PrunedError] or [ErrNotYet] for a piece that the store lacks.
func (s *Store) KeyPiece(end keyset.Minute, height format.Height) ([]byte, error) {
	held := s.held()
	encoded, err := s.db.get(keyPieceKey(end, height))
	switch {
	case err == nil:
		return encoded, nil
	case !errors.Is(err, pebble.ErrNotFound):
		return nil, fmt.Errorf("read the keys of height %d: %w: %w", height, order.ErrUnreadable, err)
	case height > held.last:
		return nil, ErrNotYet
	}
	return nil, fmt.Errorf("the keys that end in minute %d: %w", end, &PrunedError{Height: height, Oldest: held.last})
}

// AddKeyPieces stores verified pieces of the logs of a snapshot that is to be installed.
func (s *Store) AddKeyPieces(pieces []keyset.Piece) error {
	return s.db.commit(func(b *pebble.Batch) { writeKeyPieces(b, pieces) })
}

func writeKeyPieces(b *pebble.Batch, pieces []keyset.Piece) {
	for _, p := range pieces {
		set(b, keyPieceKey(p.End, p.Height), p.Bytes)
	}
}

// dropEndedKeys deletes the logs that have long ended at a time of the chain, which history has reached.
func (s *Store) dropEndedKeys(time int64) error {
	return s.dropPieces(keyPieceKey(0, 0), keyPieceKey(max(keyset.MinuteOf(time), keptKeyMinutes)-keptKeyMinutes, 0))
}

// piecesSize estimates the bytes that all pieces take in the database's tables.
func (s *Store) piecesSize() int64 {
	var size uint64
	if s.db.call(func() (err error) {
		size, err = s.db.pebble.EstimateDiskUsage(keyPieceKey(0, 0), keyPieceKey(keyset.Rows, math.MaxUint64))
		return err
	}) != nil {
		return 0 // Whoever reads that table reports the fault.
	}
	return int64(size)
}

// sweptRows says that the log of the rows needed no piece below a height, as of a minute.
type sweptRows struct {
	from   format.Height
	minute keyset.Minute
}

// dropSweptRows deletes the pieces of rows that have not been needed for as long as a log of keys outlasts its end.
func (s *Store) dropSweptRows(record *order.Record) error {
	logs, err := record.Logs()
	now, before := keyset.MinuteOf(record.Manifest.Time), s.sweptRows
	if err != nil || len(logs) == 0 || now < before.minute+keptKeyMinutes {
		return err
	}
	s.sweptRows = sweptRows{logs[len(logs)-1].From, now}
	return s.dropPieces(keyPieceKey(keyset.Rows, 0), keyPieceKey(keyset.Rows, before.from))
}

func (s *Store) dropPieces(from, below []byte) error {
	found := false
	err := s.db.call(func() error {
		iterator, err := s.db.pebble.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: below})
		if err != nil {
			return err
		}
		found = iterator.First()
		return iterator.Close()
	})
	if err != nil || !found {
		return err
	}
	return s.db.commit(func(b *pebble.Batch) { _ = b.DeleteRange(from, below, nil) })
}
