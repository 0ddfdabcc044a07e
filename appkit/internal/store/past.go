package store

import (
	"fmt"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// This file reads the heights that only the log of changed leaves has.

// logFloor returns the height below which the log is not read, although a segment may still have it.
func (s *Store) logFloor() format.Height {
	return s.height() - min(s.height(), max(format.Height(s.saver.disk.reach.Load().Heights), s.window))
}

// trailAt returns the log from a height on, which the caller must release, or nil.
func (s *Store) trailAt(height format.Height) *trail {
	if s.committed == nil || height < s.logFloor() {
		return nil
	}
	t, found := s.saver.disk.log.since(height)
	if found && t.height != height {
		t.release()
		return nil
	}
	return t
}

// reader returns a reader of the trail's height, whose release takes over the trail's.
func (t *trail) reader() (*trie.Reader, func(), error) {
	reader, release, err := t.end.tree.Recall(t.root, t.past)
	if err != nil {
		t.release()
		return nil, nil, fmt.Errorf("recall height %d: %w", t.height, err)
	}
	return reader, func() { release(); t.release() }, nil
}

func (s *Store) notKept(height format.Height) error {
	if s.committed == nil {
		return errClosed
	}
	if height > s.height() {
		return fmt.Errorf("%w: %d; the newest is %d", protocol.ErrHeightNotKept, height, s.height())
	}
	return protocol.NotKept(height, s.nextKept(height))
}

// nextKept returns the first height above a skipped or pruned one that [Store.Read] finds.
func (s *Store) nextKept(height format.Height) format.Height {
	next := s.height()
	consider := func(kept format.Height) {
		if kept > height {
			next = min(next, kept)
		}
	}
	for _, k := range s.kept {
		consider(k.height)
	}
	if t, found := s.saver.disk.log.since(max(height+1, s.logFloor())); found {
		consider(t.height)
		t.release()
	}
	return next
}
