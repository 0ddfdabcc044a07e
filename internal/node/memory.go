package node

import (
	"context"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"tidewater.example/megablock/internal/base/wait"
)

// generousBytes is how far [GCPercent] may take the node's memory. Floods of several kinds
// together can keep over a gibibyte alive, which it would let grow to nearly four.
const generousBytes = 2 << 30

// memoryLimit returns the collector's soft limit. It leaves room for half as much again as is
// alive, so that a node which needs much does not spend its time collecting.
func memoryLimit(alive uint64) int64 { return max(generousBytes, int64(alive+alive/2)) }

// limitMemory keeps the soft limit up to date until ctx ends.
func limitMemory(ctx context.Context) {
	alive := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	defer debug.SetMemoryLimit(math.MaxInt64)
	var set int64
	for ok := true; ok; ok = wait.Sleep(ctx, 250*time.Millisecond) {
		metrics.Read(alive)
		// Setting it stops the world.
		if limit := memoryLimit(alive[0].Value.Uint64() + alive[1].Value.Uint64()); limit != set {
			set = limit
			debug.SetMemoryLimit(limit)
		}
	}
}
