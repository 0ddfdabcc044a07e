package load

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"tidewater.example/megablock/cmd/trial/internal/workload"
	"tidewater.example/megablock/internal/base/wait"
)

const (
	// heapPerRate is the heap for each request a second. About a quarter is alive on a network that keeps up.
	heapPerRate = 32 << 10
	// heapPerAccount is for the checker's model of payments, which grows with the whole chain however small the share.
	heapPerAccount = 400
	heapPerCore    = 1 << 30
	// A load that needs less than leastHeap leaves the collector alone.
	leastHeap = 256 << 20
)

// ReserveHeap gives this process, until ctx ends, a heap of a fixed size for one of so many shares
// of a workload, and touches all of it. The heap grows only once over half of it is alive.
//
// A virtual machine gets each page from its host at the first touch, slowly. A generator whose heap
// grew during the run fell behind for that, and then needed still more pages for its backlog.
func ReserveHeap(ctx context.Context, w *workload.Workload, shares int) {
	size := int64(peakRate(w) / float64(shares) * heapPerRate)
	if w.HasPayments() {
		size = max(size, int64(w.Accounts)*heapPerAccount)
	}
	if size = min(size, int64(runtime.GOMAXPROCS(0))*heapPerCore); size < leastHeap {
		return
	}
	percent := debug.SetGCPercent(-1)
	touch(make([]byte, size))
	runtime.GC()
	go func() {
		defer debug.SetMemoryLimit(math.MaxInt64)
		defer debug.SetGCPercent(percent)
		alive := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
		for limit := int64(0); wait.Sleep(ctx, 100*time.Millisecond); {
			metrics.Read(alive)
			if need := max(size, int64(2*(alive[0].Value.Uint64()+alive[1].Value.Uint64()))); need > limit {
				limit = need
				debug.SetMemoryLimit(limit)
			}
		}
	}()
}

func touch(memory []byte) {
	var touching sync.WaitGroup
	for piece := range slices.Chunk(memory, 64<<20) {
		touching.Go(func() {
			for i, page := 0, os.Getpagesize(); i < len(piece); i += page {
				piece[i] = 1
			}
		})
	}
	touching.Wait()
}

// peakRate returns the most requests a second that a phase sends.
func peakRate(w *workload.Workload) (peak float64) {
	for _, phase := range w.Phases {
		total := 0.0
		for _, load := range phase.Load {
			total += max(load.Start, load.End)
		}
		peak = max(peak, total*w.Rate)
	}
	return peak
}
