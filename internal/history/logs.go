package history

import (
	"errors"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/lane/batchlog"
)

// Logs holds the batches and transcripts of decided heights.
//
// What is fetched long after its height has a log of its own. A log is pruned by
// whole files, so among new batches it would outstay its height, and the retention
// would take other heights in its place.
type Logs struct{ live, late *batchlog.Log }

// Logs returns where the store finds batches and transcripts.
func (s *Store) Logs() Logs { return s.logs }

// Get is [batchlog.Log.Get] for both logs.
func (l Logs) Get(digest format.Hash) (batchlog.Entry, error) {
	if entry, err := l.live.Get(digest); err == nil {
		return entry, nil
	}
	return l.late.Get(digest)
}

// Put adds entries of heights that are decided.
func (l Logs) Put(entries ...batchlog.Entry) error { return l.late.Put(entries...) }

// Sync makes durable all that Get can find. That includes the live log, since
// whoever finds an entry there does not put it again.
func (l Logs) Sync() error { return errors.Join(l.live.Sync(), l.late.Sync()) }

func (l Logs) size() int64 { return l.live.Size() + l.late.Size() }

func (l Logs) prune(below format.Height) error {
	return errors.Join(l.live.Prune(below), l.late.Prune(below))
}
