package history

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/rules/order"
)

// A client believes that a pruned height is gone, and a dissenter may take a snapshot in its place.
func TestAFailedReadCallsNoKeptHeightPruned(t *testing.T) {
	var failing atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsRead && strings.HasSuffix(op.Path, ".sst") {
			return errorfs.ErrInjected
		}
		return nil
	}))
	g := historytest.Genesis(4, 3, window)
	chain, f := historytest.NewChain(g), open(t, g, disk, Retention{})
	for range 5 * window {
		f.add(chain.Next(nil))
	}
	f.check(f.shrink(f.held().without(stretch{window, 3 * window})))
	f.check(f.db.flush())

	const below, above = window / 2, 4 * window
	failing.Store(true)
	errBelow, errAbove := f.ViewRecord(below, func([]byte) {}), f.ViewRecord(above, func([]byte) {})
	failing.Store(false)
	if !errors.Is(errAbove, order.ErrUnreadable) {
		t.Errorf("above the gap, the failed read gives: %v", errAbove)
	}
	if _, pruned := errors.AsType[*PrunedError](errBelow); pruned {
		t.Errorf("a failed read passes for a pruning: %v", errBelow)
	} else if !errors.Is(errBelow, order.ErrUnreadable) {
		t.Errorf("below the gap, the failed read gives: %v", errBelow)
	}
	f.check(f.ViewRecord(below, func([]byte) {}))
}
