package abci

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/slowtest"
)

// Each start of the application takes half a minute.
func TestASlowApplicationIsRestartedRarelyUnlessItsBlocksAreFull(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var starts atomic.Int64
	config := savingEvery(1).counted(&starts).config(shortDir(t))
	config.clock = func() time.Time { return genesisTime.Add(time.Duration(starts.Load()) * 30 * time.Second) }
	r := open(t, config)
	height := r.runTo(keptBlocks+10, 0)
	check(t, r.close())

	r = open(t, config)
	before := starts.Load()
	if height = r.runTo(2*keptBlocks+300, height); starts.Load() != before {
		t.Fatalf("it was restarted %d blocks after a pause of a minute", keptBlocks)
	}

	// Let one segment outweigh keptBlocks full blocks.
	r.settings.MaxBlockBytes = 100
	r.commit(r.execute(r.info().Version, height+1, slices.Repeat([]string{strings.Repeat("x", keptBlocks)}, 100)...).Version, height+1)
	if r.runTo(r.finalized+retryBlocks, height+1); r.journalBlocks() != keptBlocks {
		t.Errorf("the journal has %d blocks", r.journalBlocks())
	}
}

// An operator has put the next release in place, ahead of the halt height.
func TestARestartDoesNotRunAReplacedProgram(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var starts atomic.Int64
	config := savingEvery(1).counted(&starts).config(shortDir(t))
	config.Replaced = func() bool { return true }
	if open(t, config).runTo(keptBlocks+10, 0); starts.Load() != 1 {
		t.Errorf("it was started %d times", starts.Load())
	}
}

// The application comes back with a state that the journal does not know. A query that has waited gets its turn at once.
func TestAFailedRestartAnswersNoQuery(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	r := savingEvery(1).start(t, shortDir(t))
	height := r.runTo(keptBlocks+1, 0)
	check(t, os.WriteFile(filepath.Join(r.stateDir(), "saved"), make([]byte, 100), 0o600))
	if r.secure() == nil {
		t.Fatal("the state is accepted")
	}
	if response, err := r.Query(t.Context(), protocol.QueryRequest{Height: height, Key: []byte("height")}); err == nil {
		t.Errorf("it answers %q", response.Value)
	}
}

// A loading application has a snapshot of one chunk, and lets a test hold up the call for that.
type loading struct {
	types.Application
	load func()
}

func (loading) ListSnapshots(context.Context, *types.RequestListSnapshots) (*types.ResponseListSnapshots, error) {
	return &types.ResponseListSnapshots{Snapshots: []*types.Snapshot{{Height: 2, Chunks: 1}}}, nil
}

func (l loading) LoadSnapshotChunk(context.Context, *types.RequestLoadSnapshotChunk) (*types.ResponseLoadSnapshotChunk, error) {
	l.load()
	return &types.ResponseLoadSnapshotChunk{Chunk: []byte("chunk")}, nil
}

func TestAnExportOutlivesARestart(t *testing.T) {
	asked, restarted := make(chan struct{}), make(chan struct{})
	ask := sync.OnceFunc(func() { close(asked) })
	p := savingEvery(1).wrapped(func(app types.Application) types.Application {
		return loading{app, func() { ask(); <-restarted }}
	})
	p.settings = `{"snapshots": true}`
	r := p.start(t, shortDir(t))
	r.advance(3)
	exported := make(chan error, 1)
	go func() {
		_, err := r.Export(t.Context(), 3, 1, 0)
		exported <- err
	}()
	<-asked
	r.gate.Lock()
	err := r.restart(nil)
	r.gate.Unlock()
	close(restarted)
	check(t, err)
	check(t, <-exported)
}
