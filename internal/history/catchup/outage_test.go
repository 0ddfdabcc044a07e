package catchup

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
)

// A withoutImports application cannot import.
type withoutImports struct{ protocol.Application }

func (w withoutImports) Info(ctx context.Context) (protocol.Info, error) {
	info, err := w.Application.Info(ctx)
	info.Snapshots, info.Ranges = false, false
	return info, err
}

// The application has been down everywhere, so no peer exports it, and the peers have pruned the heights that this node missed.
func TestAnApplicationPassesAGapThatHasLeftItAsItWas(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"it could import", "it could not"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const left = format.Height(5)
			n := newNetwork(t, historytest.Genesis(validators, 3, window))
			n.noLanes = true
			var app protocol.Application = n.host("", true)
			info := must.Get(app.Info(n.ctx))
			n.chain.Roots[0] = info.Root
			must.Get(app.Commit(n.ctx, info.Version, left))
			o := n.open(0, vfs.NewMem(), Config{Snapshots: true})
			for i := 1; i < validators; i++ {
				n.open(i, vfs.NewMem(), Config{Applications: []protocol.Application{n.host("", false)}}).face.behave(
					func(_ context.Context, q request, honest func(request) page) page {
						if q.kind.isExport() {
							return page{verdict: gone}
						}
						return honest(q)
					})
			}
			n.cluster.Start()
			n.grow(120, 0)
			for _, h := range n.heights[:left] {
				h.Log(t, o.log)
				h.Write(t, o.history)
			}
			n.prune(1, 2, 3)
			n.jump(o)
			if name == "it could not" {
				app = withoutImports{app}
			}
			ctx, cancel := context.WithTimeout(n.ctx, time.Minute)
			defer cancel()
			restored, err := o.RestoreApplication(ctx, 0, app, left)
			if after := must.Get(app.Info(n.ctx)); !restored || after.Height < o.history.Base() || after.Root != info.Root {
				t.Errorf("it is at height %d, and history starts above %d: %v", after.Height, o.history.Base(), err)
			}
		})
	}
}
