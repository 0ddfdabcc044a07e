// Package schedule says when things happen in a trial: phases, requests and
// spikes. Times count from the start of the first phase.
//
// Everything follows from the workload, the start time and the chain's height,
// so machines that never talk to each other arrive at the same schedule.
package schedule

import (
	"context"
	"sync"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/workload"
)

const (
	// Notice is how long in advance the end of a phase is known at the least.
	// Work may be prepared this far ahead.
	Notice = time.Second
	// maxStall ends a phase that waits for heights on a chain that has stopped.
	maxStall = 2 * time.Minute
)

// A Timeline holds the edges of the phases. An edge is known from the outset
// unless a phase before it waits for heights. It is safe for concurrent use.
type Timeline struct {
	phases []workload.Phase
	start  time.Time

	mu      sync.Mutex
	edges   []time.Duration // the known ones; edge i begins phase i, and the last of all begins the drain
	grown   chan struct{}   // closed and replaced when edges grows
	height  uint64          // the newest seen
	rose    time.Duration   // when it was first seen
	opening uint64          // the newest seen before the last known edge
}

// New returns the timeline of a run that begins at start.
func New(w *workload.Workload, start time.Time) *Timeline {
	// Going by way of now gives start a monotonic reading.
	now := time.Now()
	t := &Timeline{phases: w.Phases, start: now.Add(start.Sub(now)), edges: []time.Duration{0}, grown: make(chan struct{})}
	t.extend()
	return t
}

func (t *Timeline) extend() {
	for i := len(t.edges) - 1; i < len(t.phases) && t.phases[i].MinHeights == 0; i++ {
		t.edges = append(t.edges, t.edges[i]+t.phases[i].Seconds.Duration())
	}
}

// Now returns the time into the run, which is negative before it.
func (t *Timeline) Now() time.Duration { return time.Since(t.start) }

// Start returns when the first phase begins.
func (t *Timeline) Start() time.Time { return t.start }

// At converts a clock reading to a time into the run.
func (t *Timeline) At(when time.Time) time.Duration { return when.Sub(t.start) }

// Sleep waits until the given time into the run.
func (t *Timeline) Sleep(ctx context.Context, until time.Duration) error {
	timer := time.NewTimer(until - t.Now())
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Edges returns the edges that are known so far. The caller must not change them.
func (t *Timeline) Edges() []time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.edges
}

// Edge waits until it is known when phase i begins. The drain counts as the
// phase after the last.
func (t *Timeline) Edge(ctx context.Context, i int) (time.Duration, error) {
	for {
		t.mu.Lock()
		edges, grown := t.edges, t.grown
		t.mu.Unlock()
		if i < len(edges) {
			return edges[i], nil
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// Reach waits until offset after the beginning of phase i.
func (t *Timeline) Reach(ctx context.Context, i int, offset time.Duration) error {
	edge, err := t.Edge(ctx, i)
	if err != nil {
		return err
	}
	return t.Sleep(ctx, edge+offset)
}

// Ended reports whether phase i is over at a time no more than [Notice] ahead.
func (t *Timeline) Ended(i int, at time.Duration) bool {
	edges := t.Edges()
	return i+1 < len(edges) && at >= edges[i+1]
}

// Phase returns the phase in progress at a time no more than [Notice] ahead.
func (t *Timeline) Phase(at time.Duration) int {
	i := 0
	for t.Ended(i, at) {
		i++
	}
	return i
}

// Observe tells the timeline the newest height at some time. It must be called
// regularly, also while the chain stands still, if a phase has min_heights.
func (t *Timeline) Observe(height uint64, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if height > t.height {
		t.height, t.rose = height, now
	}
	i := len(t.edges) - 1
	if i == len(t.phases) {
		return
	}
	if now <= t.edges[i] {
		t.opening = t.height
		return
	}
	planned := t.edges[i] + t.phases[i].Seconds.Duration()
	// One more, because the last height before the edge may have gone unseen.
	enough := t.height > t.opening+t.phases[i].MinHeights
	if !enough && now < max(planned, t.rose+maxStall) {
		return
	}
	// Whole seconds make machines agree that saw the height at slightly different times.
	t.edges = append(t.edges, max(planned, (now+Notice).Truncate(time.Second)+time.Second))
	t.opening = t.height
	t.extend()
	close(t.grown)
	t.grown = make(chan struct{})
}
