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
// For the same reason a third has what is kept while the heights around it go.
type Logs struct{ live, late, spared *batchlog.Log }

// Logs returns where the store finds batches and transcripts.
func (s *Store) Logs() Logs { return s.logs }

// Get is [batchlog.Log.Get] for all the logs.
func (l Logs) Get(digest format.Hash) (batchlog.Entry, error) {
	entry, unsparedErr := l.getUnspared(digest)
	if unsparedErr == nil {
		return entry, nil
	}
	entry, err := l.spared.Get(digest)
	if err != nil && errors.Is(unsparedErr, batchlog.ErrUnreadable) {
		err = unsparedErr
	}
	return entry, err
}

func (l Logs) getUnspared(digest format.Hash) (batchlog.Entry, error) {
	entry, liveErr := l.live.Get(digest)
	if liveErr == nil {
		return entry, nil
	}
	entry, err := l.late.Get(digest)
	if err != nil && errors.Is(liveErr, batchlog.ErrUnreadable) {
		err = liveErr
	}
	return entry, err
}

// Put adds entries of heights that are decided.
func (l Logs) Put(entries ...batchlog.Entry) error { return l.late.Put(entries...) }

// Sync makes durable all that Get can find. That includes the live log, since
// whoever finds an entry there does not put it again.
func (l Logs) Sync() error { return errors.Join(l.live.Sync(), l.late.Sync(), l.spared.Sync()) }

func (l Logs) suspect() bool { return l.live.Suspect() || l.late.Suspect() || l.spared.Suspect() }

func (l Logs) size() int64 { return l.live.Size() + l.late.Size() + l.spared.Size() }

func (l Logs) prune(below format.Height) error {
	return errors.Join(l.live.Prune(below), l.late.Prune(below), l.spared.Prune(below))
}

// spare copies a height's entries out of the way of a sweep, and returns the bytes that it has written.
func (l Logs) spare(height format.Height, digests []format.Hash) (bytes int, err error) {
	for _, digest := range digests {
		entry, err := l.getUnspared(digest)
		if err != nil && !errors.Is(err, batchlog.ErrUnreadable) {
			continue // It is spared already, or lost.
		}
		if copied, err := l.spared.GetLatest(digest); err == nil && copied.Until >= max(entry.Until, height) {
			continue
		}
		if err != nil {
			return 0, err
		}
		entry.Until = max(entry.Until, height)
		if err := l.spared.Put(entry); err != nil {
			return 0, err
		}
		bytes += len(entry.Bytes)
	}
	return bytes, nil
}

// sweep is prune but for what has been spared.
func (l Logs) sweep(below format.Height) error {
	if err := l.spared.Sync(); err != nil {
		return err
	}
	return errors.Join(l.live.Prune(below), l.late.Prune(below))
}
