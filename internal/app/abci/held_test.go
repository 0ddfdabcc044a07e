package abci

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/abci/types"
)

// A tidying application lists no snapshot below a block.
type tidying struct {
	types.Application
	oldest *atomic.Uint64
}

func (f tidying) ListSnapshots(ctx context.Context, request *types.RequestListSnapshots) (*types.ResponseListSnapshots, error) {
	list, err := f.Application.ListSnapshots(ctx, request)
	return &types.ResponseListSnapshots{Snapshots: slices.DeleteFunc(list.GetSnapshots(), func(s *types.Snapshot) bool { return s.Height < f.oldest.Load() })}, err
}

func TestASlowImportOutlastsTheSnapshotThatItBeganWith(t *testing.T) {
	var oldest, chunks atomic.Uint64
	config := snapshotting(1).wrapped(func(app types.Application) types.Application { return tidying{app, &oldest} }).config(shortDir(t))
	config.clock = func() time.Time { return genesisTime.Add(time.Duration(chunks.Load()) * time.Minute) }
	source, r := open(t, config), snapshotting(1).start(t, shortDir(t))
	source.advance(6) // the snapshot of block 4, and three more
	check(t, r.importFrom(source, func(chunk []byte) []byte {
		switch chunks.Add(1) {
		case 2:
			source.held.copying.Wait()
			source.advance(12)
			oldest.Store(8)
		case 6:
			t.Fatal("the import has begun anew")
		}
		return chunk
	}))
	r.wantRead(6, "6")
}
