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
	return s.height() - min(s.height(), max(format.Height(s.options.Reach.Heights), s.window))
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

// revive returns the whole tree of a height that would be in memory but for a restart, so that it can still
// be exported after every validator has restarted. It unlocks the mutex meanwhile.
func (s *Store) revive(height format.Height) (*trie.Tree, error) {
	t := s.trailAt(height)
	if t == nil {
		return nil, s.notKept(height)
	}
	defer t.release()
	if s.height()-height > s.window {
		return nil, s.notKept(height)
	}
	s.mu.Unlock()
	defer s.mu.Lock()
	s.reviveMu.Lock()
	defer s.reviveMu.Unlock()
	tree, err := t.end.tree.Rewind(t.past, trie.FirstBucket, trie.Regions)
	if err == nil && tree.Hash() != t.root {
		tree.Release()
		err = trie.ErrWrongPast
	}
	if err != nil {
		return nil, fmt.Errorf("revive height %d: %w", height, err)
	}
	return tree, nil
}

func (s *Store) notKept(height format.Height) error {
	if s.committed == nil {
		return errClosed
	}
	return fmt.Errorf("%w: %d; the oldest is %d and the newest %d", protocol.ErrHeightNotKept, height, s.oldest(), s.height())
}
