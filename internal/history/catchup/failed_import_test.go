package catchup

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/slowtest"
)

// A spurning application fails the first height that it is given, as an ABCI one does whose
// snapshot is from before an upgrade. It learns that from the last chunk, and keeps none.
type spurning struct {
	protocol.Application
	height format.Height
	begun  atomic.Bool
}

func (a *spurning) Import(ctx context.Context, height format.Height, root format.Hash, chunk []byte) (protocol.ImportProgress, error) {
	if a.height == 0 {
		a.height = height
	}
	switch {
	case height != a.height:
		return a.Application.Import(ctx, height, root, chunk)
	case chunk == nil:
		return protocol.ImportProgress{Missing: []int{0}}, nil
	case !a.begun.Swap(true):
		return protocol.ImportProgress{Missing: []int{1}}, nil
	}
	a.begun.Store(false)
	return protocol.ImportProgress{}, errCrashed
}

func (n *network) expectFailedImport(app protocol.Application) {
	n.t.Helper()
	if _, err := n.nodes[0].RestoreApplication(n.ctx, 0, app, 0); !errors.Is(err, errCrashed) {
		n.t.Fatalf("the import has ended with: %v", err)
	}
}

// advance adds some heights that validator 0 applies, and after which the peers still export the earlier ones.
func (n *network) advance() {
	o := n.nodes[0]
	for range 5 {
		n.grow(1, 0)
		h := n.heights[len(n.heights)-1]
		h.Log(n.t, o.log)
		h.Write(n.t, o.history)
	}
}

func TestAnImportThatHasFailedAndLeftNoChunksGivesWayToANewerHeight(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := startWithApplication(t)
	app := &spurning{Application: n.host("", false)}
	n.expectFailedImport(app)
	n.advance()
	n.expectRestored(app)
}

func TestAnImportKeepsItsChunksHoweverOftenItFails(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := startWithApplication(t)
	app := &mortal{Application: n.host("", false)}
	app.left.Store(1)
	n.expectFailedImport(app)
	begun := n.nodes[0].history.Skipped(0)
	for range 3 {
		n.advance()
		n.expectFailedImport(app)
	}
	app.left.Store(stateKeys)
	if info := n.expectRestored(app); info.Height != begun {
		t.Errorf("it began at height %d, and was restored at %d", begun, info.Height)
	}
}

// A hoarding application fails the first height that it is given at the second chunk, and keeps the first.
type hoarding struct {
	protocol.Application
	height format.Height
	chunks atomic.Int64
}

func (a *hoarding) Import(ctx context.Context, height format.Height, root format.Hash, chunk []byte) (protocol.ImportProgress, error) {
	if a.height == 0 {
		a.height = height
	}
	if height == a.height && chunk != nil && a.chunks.Add(1) > 1 {
		return protocol.ImportProgress{}, errCrashed
	}
	return a.Application.Import(ctx, height, root, chunk)
}

func TestAnImportThatAlwaysFailsAndKeepsItsChunksGivesWayToANewerHeight(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const tries = 5
	n := startWithApplication(t)
	app := &hoarding{Application: n.host("", false)}
	for range tries {
		if _, err := n.nodes[0].RestoreApplication(n.ctx, 0, app, 0); err == nil {
			return
		} else if !errors.Is(err, errCrashed) {
			t.Fatal(err)
		}
		for range staleHeights / 15 { // So it is stale by the last try.
			n.advance()
		}
	}
	t.Errorf("it was given height %d %d times, and the chain is at %d", app.height, tries, n.chain.Height())
}

func TestStatusSaysWhyAnImportHasFailedUntilOneSucceeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := startWithApplication(t)
	app := &spurning{Application: n.host("", false)}
	n.expectFailedImport(app)
	if detail := n.nodes[0].Status().Detail; !strings.Contains(detail, errCrashed.Error()) {
		t.Errorf("after the failure, the status says %q", detail)
	}
	n.advance()
	n.expectRestored(app)
	if detail := n.nodes[0].Status().Detail; strings.Contains(detail, errCrashed.Error()) {
		t.Errorf("after the success, the status says %q", detail)
	}
}
