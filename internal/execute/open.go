package execute

import (
	"context"
	"errors"
	"slices"
	"sync"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/codec"
	"tidewater.example/megablock/internal/order"
)

var errDecided = errors.New("the height has been decided")

// An openHeight is the height that is being decided. It remembers the work done
// for its proposals, so that running one ahead, verifying it and applying it cost
// that work once.
type openHeight struct {
	x      *Executor
	height format.Height
	time   int64
	before *format.Manifest // nil at the first height
	ctx    context.Context  // ends when the height is decided
	close  context.CancelFunc

	orderings memo[*order.Ordering]
	plans     memo[*plan]

	mu     sync.Mutex
	heeded map[int]int // by round: the notices followed
}

// heed counts a notice, and reports whether it is among the few of its round
// that are followed.
func (h *openHeight) heed(round int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.heeded[round]++
	return h.heeded[round] <= 1+maxNotices
}

// A plan is a valid megablock before any application has run it.
type plan struct {
	settlement *order.Settlement
	tasks      [][]*task // by application
}

// bases returns the state that each application starts from.
func (h *openHeight) bases() ([]base, error) {
	bases := make([]base, len(h.x.apps))
	for part, a := range h.x.apps {
		if h.before != nil {
			bases[part] = base{h.height - 1, h.before.Apps[part].Root}
		} else if root, ok := a.genesisRoot(); ok {
			bases[part] = base{0, root}
		} else {
			return nil, errors.New(a.Name + " has not reported its genesis root")
		}
	}
	return bases, nil
}

// order applies a cut, whose batches are given.
func (h *openHeight) order(cut format.Cut, batches []*format.Batch) (*order.Ordering, error) {
	return h.orderings.get(format.Sum(cut.Append(nil)), func() (*order.Ordering, error) {
		h.x.stateMu.RLock()
		defer h.x.stateMu.RUnlock()
		if h.x.state.Height()+1 != h.height {
			return nil, errDecided
		}
		return h.x.state.Order(h.time, batches), nil
	})
}

// plan checks the megablock that m describes, whose data is given. It looks at
// no root of m.
func (h *openHeight) plan(m *format.Manifest, batches []*format.Batch, encoded []byte) (*plan, error) {
	key, segments := m.Cut.Append(slices.Clone(m.Transcript[:])), make([]int, len(m.Apps))
	for part, sub := range m.Apps {
		key, segments[part] = codec.AppendUint(key, sub.Segments), sub.Segments
	}
	return h.plans.get(format.Sum(key), func() (*plan, error) {
		ordering, err := h.order(m.Cut, batches)
		if err != nil {
			return nil, err
		}
		transcript, err := parseTranscript(encoded)
		if err != nil {
			return nil, err
		}
		settlement, err := ordering.Settle(segments, transcript)
		if err != nil {
			return nil, err
		}
		return &plan{settlement, subBlockTasks(m, settlement.Work)}, nil
	})
}

// A memo remembers the last few values computed. The zero value is ready.
type memo[T any] struct {
	mu      sync.Mutex
	entries []memoEntry[T]
}

type memoEntry[T any] struct {
	key   format.Hash
	value func() (T, error)
}

// get returns what compute returns, or returned for the same key. Concurrent
// callers share one computation.
func (m *memo[T]) get(key format.Hash, compute func() (T, error)) (T, error) {
	m.mu.Lock()
	i := slices.IndexFunc(m.entries, func(e memoEntry[T]) bool { return e.key == key })
	if i < 0 {
		if len(m.entries) == maxRivals {
			m.entries = slices.Delete(m.entries, 0, 1)
		}
		i, m.entries = len(m.entries), append(m.entries, memoEntry[T]{key, sync.OnceValues(compute)})
	}
	value := m.entries[i].value
	m.mu.Unlock()
	return value()
}
