package node

import (
	"context"
	"runtime/debug"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/execute"
)

const (
	// GCPercent trades memory for fewer collections. The node's heap is mostly
	// batches on their way through. GOGC overrides it.
	GCPercent = 200
	// replayGCPercent takes its place during a replay, when the node holds hundreds of megabytes for
	// its applications. In a virtual machine, to touch twice as much again for the first time
	// costs several times more than to collect it.
	replayGCPercent = 50
	// That is so from leastLag heights behind. From mostLag on, a replay is long enough to repay the memory.
	leastLag, mostLag format.Height = 32, 2000

	collectorPeriod = 200 * time.Millisecond
)

// gcPercent returns how far the heap may grow beyond what is live.
func gcPercent(s execute.Status) int {
	least := s.Height
	for _, app := range s.Applications {
		if app.Running {
			least = min(least, app.Height)
		}
	}
	if lag := s.Newest - least; lag > leastLag && lag < mostLag {
		return replayGCPercent
	}
	return GCPercent
}

// steerCollector keeps the collector at [gcPercent]. It returns nil when ctx ends.
func steerCollector(ctx context.Context, status func() execute.Status) error {
	for last := 0; ctx.Err() == nil; wait.Sleep(ctx, collectorPeriod) {
		if percent := gcPercent(status()); percent != last {
			debug.SetGCPercent(percent)
			last = percent
		}
	}
	return nil
}
