package store

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/protocol"
)

const (
	// leaseTime is how long a height stays after its last export: long enough for
	// the importer to restart.
	leaseTime = 2 * time.Minute
	// maxLeases bounds the heights kept for export, each of which may come to
	// cost as much memory as the state. The least recently used gives way.
	maxLeases = 4
)

// A lease keeps a height for the rest of an export.
type lease struct {
	state
	expiry *time.Timer
}

// Export returns one chunk of a height that is in memory, and leases that height.
func (s *Store) Export(height format.Height, index int) (protocol.Chunk, error) {
	s.mu.Lock()
	tree, err := s.treeAt(height)
	if err == nil {
		s.lease(state{height, tree})
	}
	s.mu.Unlock()
	if err != nil {
		return protocol.Chunk{}, err
	}
	defer tree.Release()
	if index < 0 || index >= tree.Chunks() {
		return protocol.Chunk{}, fmt.Errorf("no chunk %d among the %d of height %d", index, tree.Chunks(), height)
	}
	return protocol.Chunk{Data: tree.Chunk(index), Count: tree.Chunks()}, nil
}

// lease replaces any lease of the state by a new one.
func (s *Store) lease(of state) {
	if i := slices.IndexFunc(s.leases, func(l *lease) bool { return l.height == of.height }); i >= 0 {
		s.endLease(s.leases[i])
	} else if len(s.leases) == maxLeases {
		s.endLease(s.leases[0])
	}
	l := &lease{state: state{of.height, of.tree.Hold()}}
	l.expiry = time.AfterFunc(leaseTime, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.endLease(l)
	})
	s.leases = append(s.leases, l)
}

func (s *Store) endLease(l *lease) {
	if i := slices.Index(s.leases, l); i >= 0 {
		s.leases = slices.Delete(s.leases, i, i+1)
		l.expiry.Stop()
		l.tree.Release()
	}
}
