package pebblefs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/durable"
)

// A Sequence commits a database's batches so that the loss of any but the newest shows.
// Pebble itself replays what logs it finds, although one before them is cut or gone.
//
// Each batch adds a key with its number, and deletes that of the batch before. The first also
// adds the number zero, which stays. So a database that has all its batches up to some point
// has just those two keys, and one with a hole has another, or lacks the zero.
//
// A Sequence is safe for concurrent use.
type Sequence struct {
	mu   sync.Mutex
	last uint64

	pinning sync.Mutex
	pinned  uint64 // by this run
}

// The database's own keys must not begin with sequencePrefix.
const sequencePrefix = "\xffbatch"

func sequenceKey(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte(sequencePrefix), n) }

// Resume continues after a database's last batch. If it has lost earlier ones, the error is [ErrDamaged].
func (s *Sequence) Resume(db *pebble.DB) error {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: sequenceKey(0), UpperBound: sequenceKey(1<<64 - 1)})
	if err != nil {
		return err
	}
	var numbers []uint64
	for it.First(); it.Valid(); it.Next() {
		numbers = append(numbers, binary.BigEndian.Uint64(it.Key()[len(sequencePrefix):]))
	}
	if err := it.Close(); err != nil || len(numbers) == 0 {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last = slices.Max(numbers)
	if !slices.Equal(numbers, []uint64{0, s.last}) {
		return fmt.Errorf("%w: it lacks writes that came before others which it has, as when a log is cut or lost", ErrDamaged)
	}
	return nil
}

// Commit is [pebble.Batch.Commit]. After an error the database must not be written again.
func (s *Sequence) Commit(b *pebble.Batch, options *pebble.WriteOptions) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	// These cannot fail unless the batch is indexed. A single delete and its key vanish together in a flush.
	if s.last == 0 {
		_ = b.Set(sequenceKey(0), nil, nil)
	} else {
		_ = b.SingleDelete(sequenceKey(s.last), nil)
	}
	s.last++
	_ = b.Set(sequenceKey(s.last), nil, nil)
	return b.Commit(options)
}

// Last returns the number of the newest batch.
func (s *Sequence) Last() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last
}

// pinName stands in a note for the batches, as a manifest's name does for its bytes.
const pinName = "batches"

// Pin durably notes beside a database that its batches up to a number are synced, so that [CheckWhole] fails without them.
// Pebble takes damage to its newest log for a torn end, and deletes all that follows.
func (s *Sequence) Pin(fs vfs.FS, dir string, synced uint64) error {
	s.pinning.Lock()
	defer s.pinning.Unlock()
	old, err := s.pinned, error(nil)
	if old == 0 {
		old, err = pinned(fs, dir)
	}
	switch {
	case err != nil || synced <= old:
		return err
	case old > 0:
		err = fs.Rename(pinPath(fs, dir, old), pinPath(fs, dir, synced))
	default:
		var note vfs.File
		if note, err = fs.Create(pinPath(fs, dir, synced), vfs.WriteCategoryUnspecified); err == nil {
			err = note.Close()
		}
	}
	if err != nil {
		return err
	}
	s.pinned = synced
	return durable.SyncDir(fs, dir)
}

// PinNote returns the file in which [Sequence.Pin] has noted a number, or "". To remove that accepts a database as it is.
func PinNote(fs vfs.FS, dir string) (string, error) {
	synced, err := pinned(fs, dir)
	if synced == 0 {
		return "", err
	}
	return pinPath(fs, dir, synced), err
}

func pinPath(fs vfs.FS, dir string, synced uint64) string {
	return notePath(fs, fs.PathJoin(dir, pinName), int64(synced))
}

// pinned returns the number that [Sequence.Pin] has noted, or zero.
func pinned(fs vfs.FS, dir string) (uint64, error) {
	names, err := fs.List(dir)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	}
	return uint64(slices.Max(append(notedLengths(names, pinName), 0))), err
}

// CheckWhole is [Inspect] for a database that is written through a [Sequence], and also
// reads that. It changes nothing, so that a file which is lost can still be put back.
func CheckWhole(dir string, options *pebble.Options) error {
	if err := Inspect(options.FS, dir); err != nil {
		return err
	}
	var found Sequence
	if err := found.read(dir, options); err != nil {
		return err
	}
	synced, err := pinned(options.FS, dir)
	if err == nil && found.last < synced {
		return fmt.Errorf("%w: %d writes were synced, and only %d can be read, as when the newest .log file is damaged or missing. "+
			"Put that back, or remove %s to go on without the rest for good",
			ErrDamaged, synced, found.last, pinPath(options.FS, dir, synced))
	}
	return err
}

// read is [Sequence.Resume] for a database that is not open, and may not exist.
func (s *Sequence) read(dir string, options *pebble.Options) error {
	if found, err := pebble.Peek(dir, options.FS); err != nil || !found.Exists {
		return nil //nolint:nilerr // Inspect has met any error but that of a missing directory.
	}
	options = options.Clone()
	options.ReadOnly = true
	options.Experimental.CompactionScheduler = nil // It serves one database only.
	db, err := pebble.Open(dir, options)
	if err != nil {
		return err
	}
	defer db.Close()
	return s.Resume(db)
}
