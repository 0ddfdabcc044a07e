package links

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// headStart is the least time between the starts of two transfers that overlap.
const headStart = 10 * time.Second

// A transfer is a link that is coming from one peer in pieces.
type transfer struct {
	bytes atomic.Int64 // since the last one joined
	stop  func()
}

// A race chooses the transfers that go on. Copies that share a thin line all come late, and a single peer
// may dawdle. So there is a leader, and one rival after another, which takes its place if it is twice as fast.
type race struct {
	mu      sync.Mutex
	runners []*transfer // the leader first
	joined  time.Time   // when the last did
}

// join reports whether a transfer may go on.
func (r *race) join(t *transfer, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Contains(r.runners, t) {
		return true
	}
	if len(r.runners) > 0 && now.Sub(r.joined) < headStart {
		return false
	}
	if len(r.runners) == 2 {
		if r.runners[1].bytes.Load() > 2*r.runners[0].bytes.Load()+pieceBytes {
			slices.Reverse(r.runners)
		}
		r.runners[1].stop()
		r.runners = r.runners[:1]
	}
	r.runners, r.joined = append(r.runners, t), now
	for _, runner := range r.runners {
		runner.bytes.Store(0)
	}
	return true
}

func (r *race) leave(t *transfer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t.stop()
	r.runners = slices.DeleteFunc(r.runners, func(other *transfer) bool { return other == t })
}
