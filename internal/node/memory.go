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

// neededBytes returns the least soft limit at which the node does not spend its time collecting. That leaves room
// for half as much again as is alive. The limit also counts the gaps between live objects, which no
// collection gives back, so it leaves room for a quarter of the live heap beside those.
func neededBytes() int64 {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
	}
	metrics.Read(samples)
	heap, stacks, gaps := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	return int64(max((heap+stacks)*3/2, heap*5/4+stacks+gaps*9/8)) // the runtime's records of them take less than an eighth
}

// limitMemory keeps the soft limit up to date until ctx ends.
func limitMemory(ctx context.Context) {
	defer debug.SetMemoryLimit(math.MaxInt64)
	var set int64
	for ok := true; ok; ok = wait.Sleep(ctx, 250*time.Millisecond) {
		// Setting it stops the world.
		if limit := max(generousBytes, neededBytes()); limit != set {
			set = limit
			debug.SetMemoryLimit(limit)
		}
	}
}
