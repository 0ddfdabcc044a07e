package appkit

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"tidewater.example/megablock/internal/app/protocol"
)

// prepare gives the items' calls to [App.Ahead], in their order and on several goroutines. It ends early with ctx.
func (h *Host) prepare(ctx context.Context, items []protocol.Item, workers int) {
	if h.app.Ahead == nil {
		return
	}
	var taken atomic.Int64
	var all sync.WaitGroup
	for range min(workers, len(items)) {
		all.Go(func() {
			defer func() { _ = recover() }() // The leg will meet the same panic, and be rejected for it.
			for i := taken.Add(1) - 1; i < int64(len(items)) && ctx.Err() == nil; i = taken.Add(1) - 1 {
				for _, leg := range items[i].Legs {
					h.app.Ahead(leg.Call)
				}
			}
		})
	}
	all.Wait()
}

// Calls that wait in the lanes may never run, so they get half of the threads. Calls that are
// being executed get all but the one that executes them.
func workersAhead() int  { return max(1, runtime.GOMAXPROCS(0)/2) }
func workersDuring() int { return runtime.GOMAXPROCS(0) - 1 }
