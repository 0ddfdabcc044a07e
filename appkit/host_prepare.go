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
			for i := taken.Add(1) - 1; i < int64(len(items)) && ctx.Err() == nil; i = taken.Add(1) - 1 {
				h.prepareItem(ctx, &items[i])
			}
		})
	}
	all.Wait()
}

// prepareItem waits its turn among all who prepare. Go has no priorities, so with more of them than spare
// threads the goroutine that executes would wait for up to 10 ms each time that it woke.
func (h *Host) prepareItem(ctx context.Context, item *protocol.Item) {
	select {
	case h.preparing <- struct{}{}:
	case <-ctx.Done():
		return
	}
	defer func() {
		<-h.preparing
		_ = recover() // The leg will meet the same panic, and be rejected for it.
	}()
	for _, leg := range item.Legs {
		h.app.Ahead(leg.Call)
	}
}

// Calls that wait in the lanes may never run, so they get half of the threads. Calls that are
// being executed get all but the one that executes them.
func workersAhead() int  { return max(1, runtime.GOMAXPROCS(0)/2) }
func workersDuring() int { return runtime.GOMAXPROCS(0) - 1 }
