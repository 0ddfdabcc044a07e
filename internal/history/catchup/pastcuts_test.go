package catchup

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
)

// A lonelyNetwork has no peer in reach.
type lonelyNetwork struct{ mesh.Network }

func (lonelyNetwork) Self() mesh.Peer                                                            { return 0 }
func (lonelyNetwork) Up(mesh.Peer) bool                                                          { return false }
func (lonelyNetwork) Serve(mesh.Topic, func(context.Context, mesh.Peer, []byte) ([]byte, error)) {}

// A stuckLog counts the reads that have begun, and ends none before its context does.
type stuckLog struct {
	dataLog
	ctx   context.Context
	reads atomic.Int32
}

func (l *stuckLog) Get(format.Hash) (batchlog.Entry, error) {
	l.reads.Add(1)
	<-l.ctx.Done()
	return batchlog.Entry{}, l.ctx.Err()
}

func TestSnapshotsAndBackfillsHoldEightFullCutsAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		defer workers.Wait()
		defer cancel()
		s := New(Config{Genesis: historytest.Genesis(4, 1, 100), Network: lonelyNetwork{}, History: new(history.Store)})
		log := &stuckLog{ctx: ctx}
		s.log = log
		full := &format.Manifest{Height: 1, Cut: format.Cut{{Count: format.MaxCutBytes / format.MaxBatchBytes}}}
		for range restoreWorkers {
			workers.Go(func() { _, _, _ = s.digests(ctx, full) })
		}
		if synctest.Wait(); log.reads.Load() != 8 {
			t.Errorf("it is reading %d cuts", log.reads.Load())
		}
	})
}
