package catchup

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

// startWithFailingReads returns a network whose validator 0 is an archive without any of its 100 heights.
// For as long as failing is set, validator 3 cannot read its batch log.
func startWithFailingReads(t *testing.T) (n *network, failing *atomic.Bool) {
	n, failing = newNetwork(t, historytest.Genesis(validators, 3, window)), new(atomic.Bool)
	n.open(0, vfs.NewMem(), Config{Snapshots: true, Archive: true})
	n.open(1, vfs.NewMem(), Config{})
	n.open(2, vfs.NewMem(), Config{})
	n.open(3, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "/batches") {
			return syscall.EIO
		}
		return nil
	})), Config{})
	n.cluster.Start()
	n.grow(100, 4)
	failing.Store(true)
	return n, failing
}

// A replay, a backfill and a mend all give a height up on that word.
func TestAFailedReadTellsNoPeerThatAHeightIsGone(t *testing.T) {
	t.Parallel()
	n, _ := startWithFailingReads(t)
	_, err := n.nodes[0].peers.call(n.ctx, 3, request{kind: kindBatches, height: 1})
	if err == nil || errors.Is(err, errGone) {
		t.Errorf("the failed read gives: %v", err)
	}
}

func TestAnArchiveSkipsNothingThatAValidatorFailsToRead(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n, failing := startWithFailingReads(t)
	n.prune(1, 2)
	o := n.nodes[0]
	n.expectKeeperAwaited(o)
	failing.Store(false)
	meshtest.Await(t, "the first height", func() bool { return o.history.Oldest() == 1 })
}
