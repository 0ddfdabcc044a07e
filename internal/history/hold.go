package history

import (
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/format"
)

// Whatever peers ask, pruning lags behind the retention by no more than maxHeldBytes or one part in
// heldShare of the free space, whichever is more, and not at all on a disk that is [Store.nearlyFull].
const (
	maxHeldBytes = 1 << 30
	heldShare    = 4
	// holdLease is how long a hold lasts unless it is renewed.
	holdLease = time.Minute
)

// holds has the latest request of each peer. A restart forgets them.
type holds struct {
	mu     sync.Mutex
	byPeer map[int]hold
}

type hold struct {
	height format.Height
	until  time.Time
}

// Hold keeps the state at a height, and the heights above it, for a peer that is catching up.
// It replaces that peer's earlier hold, and zero only ends that. It is a favour: see [maxHeldBytes].
func (s *Store) Hold(peer int, height format.Height) {
	s.holds.mu.Lock()
	defer s.holds.mu.Unlock()
	if s.holds.byPeer == nil {
		s.holds.byPeer = map[int]hold{}
	}
	s.holds.byPeer[peer] = hold{height, time.Now().Add(holdLease)}
}

// heights returns those that are held, lowest first.
func (h *holds) heights() (heights []format.Height) {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.byPeer, func(_ int, h hold) bool { return h.height == 0 || time.Now().After(h.until) })
	for _, hold := range h.byPeer {
		heights = append(heights, hold.height)
	}
	slices.Sort(heights)
	return heights
}

// lastUnheld returns the newest height up to doomed that no peer holds. Each hold is judged
// by itself, so one that is out of bounds costs the others nothing.
func (s *Store) lastUnheld(held extent, doomed format.Height) (format.Height, error) {
	unheld := doomed
	for _, height := range s.holds.heights() {
		if !held.whole(height + 1) { // It came too late. What is left may serve the peer's next snapshot.
			height = max(height, held.base())
		}
		if height >= unheld || s.nearlyFull() {
			continue
		}
		kept, err := s.volumeAbove(held, doomed)
		if err != nil {
			return 0, err
		}
		with, err := s.volumeAbove(held, height)
		if err != nil {
			return 0, err
		}
		if usage, _ := s.diskUsage(); with-kept <= max(maxHeldBytes, int64(usage.AvailBytes/heldShare)) {
			unheld = height
		}
	}
	return unheld, nil
}
