package catchup

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/internal/history/catchup/catchuptest"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
)

// Every peer holds the snapshot's height from the start, but the chain goes on for an hour and a half.
func TestASnapshotThatOutlastsThePeersHoldsArrives(t *testing.T) {
	t.Parallel()
	g := historytest.Genesis(validators, 3, window)
	g.BlockInterval.Duration = time.Minute
	n := newNetwork(t, g)
	for i := range n.nodes {
		n.open(i, vfs.NewMem(), Config{Snapshots: true})
	}
	n.cluster.Start()
	n.outrun()
	top := n.chain.Height()
	meanwhile := sync.OnceFunc(func() {
		n.grow(90, 0)
		for i := 1; i < validators; i++ {
			n.nodes[i].history.Hold(0, top)
			n.prune(i)
		}
	})
	for _, peer := range n.nodes[1:validators] {
		peer.face.behave(func(_ context.Context, q request, honest func(request) page) page {
			if q.kind == kindRecord {
				meanwhile()
			}
			return honest(q)
		})
	}
	if err := n.nodes[0].restore(n.ctx); errors.Is(err, errGone) {
		t.Errorf("the peers pruned what they had begun to hold: %v", err)
	} else {
		n.check(err)
	}
}

// A peer gets each request at once, and its reply then waits for minutes behind the pages on a thin link.
func TestAHoldIsRenewedWhileItsRepliesAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lease, reply, height = time.Minute, 3 * time.Minute, 100
		var mu sync.Mutex
		renewed, renewals := time.Now(), 0
		config := Config{Genesis: historytest.Genesis(2, 1, window), Engine: newEngine()}
		config.Network = scriptedNetwork{script: func(request) (time.Duration, []byte) {
			mu.Lock()
			defer mu.Unlock()
			renewed, renewals = time.Now(), renewals+1
			return reply, nil
		}}
		config.History, config.Log = catchuptest.OpenInMemory(t, config.Genesis)
		s := New(config)
		s.holding.Store(height)
		keepRunning(t, s)
		for range replyTimeout / time.Second {
			time.Sleep(time.Second)
			mu.Lock()
			age, calls := time.Since(renewed), renewals
			mu.Unlock()
			if age >= lease || calls > mesh.MaxSyncCalls/2 {
				t.Fatalf("after %d requests the hold is %v old", calls, age)
			}
		}
	})
}
