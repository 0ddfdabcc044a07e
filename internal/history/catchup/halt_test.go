package catchup

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

func TestNoSnapshotTakesANodePastItsHaltHeight(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Snapshots: true, HaltHeight: 5})
	n.outrun()
	o := n.nodes[0]
	if o.surveyDue(1) {
		t.Error("it considers a snapshot by choice")
	}
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	go func() {
		select {
		case <-o.Stranded():
			cancel()
		case <-ctx.Done():
		}
	}()
	restored, _ := o.Recover(ctx, 1, errGone)
	if last, _ := o.history.Last(); restored || last != 0 || n.ctx.Err() != nil {
		t.Errorf("the node is at height %d, and has not said that it is stranded", last)
	}
}

func TestNoImportByChoiceTakesAnApplicationPastTheHaltHeight(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := start(t, Config{Snapshots: true, HaltHeight: 5})
	n.growTooLongToReplay(n.nodes[0])
	must.Get(n.nodes[0].RestoreApplication(n.ctx, 0, unimportable{t: t}, 0))
}

// An unimportable application fails the test if it is offered a snapshot.
type unimportable struct {
	stumbler
	t *testing.T
}

func (u unimportable) Import(_ context.Context, height format.Height, _ format.Hash, _ []byte) (protocol.ImportProgress, error) {
	u.t.Errorf("an import at height %d", height)
	return protocol.ImportProgress{Done: true}, nil
}

// The node will never have the heights up to the snapshot, and cannot stop without the application.
func TestAProgramThatLacksRulesImportsOnANodeThatGoesNoFurther(t *testing.T) {
	t.Parallel()
	for name, halt := range map[string]format.Height{"halted": 5, "stranded": 8} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := start(t, Config{Snapshots: true, HaltHeight: halt})
			n.grow(5, 8)
			o := n.nodes[0]
			n.follow(o)
			n.grow(10, 8)
			if halt > 5 {
				close(o.stranded)
			}
			i := importer{source: o.Source, height: n.chain.Height()}
			if safe, err := o.maySkip(n.ctx, i, protocol.Info{RulesFrom: 3, Snapshots: true}, 0); !safe {
				t.Errorf("it may not import: %v", err)
			}
		})
	}
}

// An unfit application fails every import, as an ABCI one does that must run blocks of later rules for it.
type unfit struct{ stumbler }

func (unfit) Import(context.Context, format.Height, format.Hash, []byte) (protocol.ImportProgress, error) {
	return protocol.ImportProgress{}, errCrashed
}

// The node has pruned, and its peers have not.
func TestAnApplicationThatFailsToImportBeyondTheHaltHeightReplays(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := startKeepingAll(t)
	n.retention = history.Retention{Age: time.Second}
	n.growUnevenly()
	n.growUnevenly()
	halt := n.chain.Height()
	o := n.restart(0, vfs.NewMem(), Config{Snapshots: true, HaltHeight: halt})
	for _, h := range n.heights {
		h.Log(t, o.log)
		h.Write(t, o.history)
	}
	if n.prune(0); o.history.Base() == 0 {
		t.Fatal("nothing is pruned")
	}
	n.grow(10, 8)
	o.history.Retain(0)
	meshtest.Await(t, "the application to be left to replay", func() bool {
		restored, err := o.RestoreApplication(n.ctx, 0, unfit{}, 0)
		if o.CannotHalt(0) {
			t.Error("the halt gives it up, although peers have its heights")
		}
		return !restored && err == nil
	})
	n.expectKept(o, 1, halt)
}

// It stops only once its applications have saved what it has, for which one may need older heights.
func TestTheBackfillOfAStrandedNodeDoesNotYield(t *testing.T) {
	t.Parallel()
	n := start(t, Config{Snapshots: true, HaltHeight: 5})
	n.outrun()
	o := n.nodes[0]
	if !o.backfill.mustYield() {
		t.Error("it does not yield to a replay")
	}
	if close(o.stranded); o.backfill.mustYield() {
		t.Error("it yields to a replay that will never come")
	}
}
