package store

import (
	"fmt"
	"slices"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/format"
)

// A pastState is a committed height, given by how it differs from the next one.
// The recent ones are saved with the state, so that they can still be read after
// every validator has restarted. They become trees again only if somebody asks:
// most are pruned within a minute, and a restart has more urgent work.
type pastState struct {
	height format.Height
	root   trie.Hash
	undo   trie.Undo
}

// revive makes trees of the past heights, from the newest down to the given one.
func (s *Store) revive(height format.Height) error {
	for {
		if more, err := s.reviveNext(height); !more || err != nil {
			return err
		}
	}
}

func (s *Store) reviveNext(height format.Height) (more bool, err error) {
	s.reviveMu.Lock()
	defer s.reviveMu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isPast(height) {
		return false, nil
	}
	past, next := s.past[len(s.past)-1], s.kept[0].tree.Hold()
	defer next.Release()

	s.mu.Unlock()
	tree, err := next.Revert(past.undo)
	s.mu.Lock()
	switch {
	case err != nil:
	case tree.Hash() != past.root:
		tree.Release()
		err = errDamaged
	case len(s.past) == 0: // It was pruned or replaced meanwhile.
		tree.Release()
	default:
		s.past = slices.Delete(s.past, len(s.past)-1, len(s.past))
		s.kept = slices.Insert(s.kept, 0, keptState{state{past.height, tree}, s.kept[0].since})
	}
	if err != nil {
		s.past = nil
		return false, fmt.Errorf("revive height %d: %w", past.height, err)
	}
	return true, nil
}

func (s *Store) isPast(height format.Height) bool {
	return slices.ContainsFunc(s.past, func(p pastState) bool { return p.height == height })
}

// recent returns past without the heights that lie more than keep before newest.
func recent(past []pastState, newest format.Height, keep int) []pastState {
	return slices.DeleteFunc(past, func(p pastState) bool { return newest-p.height > format.Height(keep) })
}
