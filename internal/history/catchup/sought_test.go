package catchup

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/history"
)

// The API calls a height pruned unless it is sought. A new disk judges its room by the heights that it has seen, which here are far the largest.
func TestABackfillCallsNoHeightPrunedThatItGoesOnToFetch(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Snapshots: true})
	n.grow(300, 1)
	for _, o := range n.nodes[1:validators] {
		o.face.behave(func(_ context.Context, q request, honest func(request) page) page {
			if q.kind == kindBatches && q.height <= 300 {
				return page{verdict: notYet}
			}
			return honest(q)
		})
	}
	n.retention = history.Retention{Bytes: 64 << 20}
	o := n.restart(0, vfs.NewMem(), Config{Snapshots: true})
	n.check(o.restore(n.ctx))
	for range 2 {
		h := n.chain.Next(n.chain.Traffic(10_000))
		h.Log(t, o.log)
		h.Write(t, o.history)
	}
	if wanted := must.Get(o.history.Wants()).Blocks; len(wanted) == 0 || wanted.Has(1) || !o.Sought().Has(1) {
		t.Errorf("it wants %v, and seeks %v", wanted, o.Sought())
	}
	for _, o := range n.nodes[1:validators] {
		o.face.manner.Store(nil)
	}
	for o.history.Oldest() > 1 {
		if !wait.Sleep(n.ctx, applyPause) {
			t.Fatalf("its history starts at %d", o.history.Oldest())
		}
	}
}
