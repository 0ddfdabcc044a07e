package store

import (
	"bytes"
	"context"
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

// AwaitWrites waits until [Store.Writes] can be asked, which takes a save if the later height is new.
func (s *Store) AwaitWrites(ctx context.Context, from, to format.Height) error {
	s.mu.Lock()
	kept := s.committed != nil && s.logFloor() <= from && from < to && to <= s.height()
	s.mu.Unlock()
	if !kept {
		return fmt.Errorf("%w: the writes from %d to %d", protocol.ErrHeightNotKept, from, to)
	}
	return s.saver.awaitDurable(ctx, to)
}

// Writes returns the net writes that lead from one committed height to a later one, which must be durable.
// They come in [trie.Fanout] pages, in the order of their paths. Whoever applies them must check the root.
func (s *Store) Writes(from, to format.Height, page int) ([]trie.Change, error) {
	s.mu.Lock()
	before, after := s.trailAt(from), s.trailAt(to)
	s.mu.Unlock()
	for _, t := range []*trail{before, after} {
		if t != nil {
			defer t.release()
		}
	}
	if before == nil || from >= to || to > before.end.height || after == nil && to != before.end.height {
		return nil, fmt.Errorf("%w: the writes from %d to %d", protocol.ErrHeightNotKept, from, to)
	}
	if page < 0 || page >= trie.Fanout {
		return nil, fmt.Errorf("no page %d among %d", page, trie.Fanout)
	}
	newest, later := before.end.tree.Reader(), func(trie.Region) (map[string][]byte, error) { return map[string][]byte{}, nil }
	if after != nil {
		newest, later = after.end.tree.Reader(), after.past
	}
	var writes []trie.Change
	for index := range trie.Fanout {
		bucket := trie.FirstBucket + trie.Region(page*trie.Fanout+index)
		olds, err := before.past(bucket)
		if err != nil {
			return nil, err
		}
		news, err := later(bucket)
		if err != nil {
			return nil, err
		}
		for key, old := range olds {
			value, changedLater := news[key]
			if !changedLater {
				if value, err = newest.Get([]byte(key)); err != nil {
					return nil, err
				}
			}
			if !bytes.Equal(old, value) {
				writes = append(writes, trie.Change{Key: []byte(key), Value: value})
			}
		}
	}
	trie.SetPaths(writes)
	return trie.Sorted(writes), nil
}
