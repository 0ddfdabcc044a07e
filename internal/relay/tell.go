package relay

import (
	"context"
	"sync"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

// A validator that accepts a message gets it every tellEvery. With each failure that pause doubles, up to tellRarely.
const tellEvery, tellRarely = 5 * time.Second, 10 * time.Minute

// KeepTelling has a follower with a pass repeat a request to the validators that do not feed it, until ctx ends.
// Only those accept it that list the follower.
func (r *Relay) KeepTelling(ctx context.Context, topic mesh.Topic, request []byte) {
	type turn struct {
		last  time.Time
		pause time.Duration
	}
	for turns := map[int]*turn{}; wait.Sleep(ctx, tellEvery); {
		var calls sync.WaitGroup
		for slot, v := range r.config.Validators() {
			if turns[slot] == nil {
				turns[slot] = new(turn)
			}
			t := turns[slot]
			if v.Address == "" || time.Since(t.last) < t.pause || r.sources.has(format.Address(v.Key)) {
				continue
			}
			next := &turn{time.Now(), min(max(2*t.pause, tellEvery), tellRarely)}
			turns[slot] = next
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, tellEvery)
				defer cancel()
				if _, err := r.config.Mesh.CallAt(ctx, v.Address, topic, request); err == nil {
					next.pause = 0
				}
			})
		}
		calls.Wait()
	}
}

// has reports whether a node is a source. A call beside its connections would end one of them.
func (s *sources) has(key format.Address) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, source := range s.bySlot {
		if source.key == key {
			return true
		}
	}
	return false
}
