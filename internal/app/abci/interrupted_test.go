package abci

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// A versioned application hashes as an IAVL store does, and so as examples/cosmos does: a block
// without a write leaves the hash alone, and a write is hashed with the number of its block.
// Its snapshot is of block 1.
type versioned struct {
	types.BaseApplication
	number  int64
	hash    format.Hash
	offered func() // may be nil
}

func (v *versioned) Info(context.Context, *types.RequestInfo) (*types.ResponseInfo, error) {
	return &types.ResponseInfo{LastBlockHeight: v.number, LastBlockAppHash: v.hash[:]}, nil
}

func (v *versioned) FinalizeBlock(_ context.Context, request *types.RequestFinalizeBlock) (*types.ResponseFinalizeBlock, error) {
	response := new(types.ResponseFinalizeBlock)
	for _, tx := range request.Txs {
		result := &types.ExecTxResult{Code: 1}
		if string(tx) != "nonsense" {
			result.Code, v.hash = 0, format.Sum(fmt.Append(v.hash[:], request.Height, tx))
		}
		response.TxResults = append(response.TxResults, result)
	}
	hash := v.hash
	v.number, response.AppHash = request.Height, hash[:]
	return response, nil
}

func (*versioned) ListSnapshots(context.Context, *types.RequestListSnapshots) (*types.ResponseListSnapshots, error) {
	return &types.ResponseListSnapshots{Snapshots: []*types.Snapshot{{Height: 1}}}, nil
}

func (v *versioned) OfferSnapshot(context.Context, *types.RequestOfferSnapshot) (*types.ResponseOfferSnapshot, error) {
	if v.offered != nil {
		v.offered()
	}
	v.number = 1
	return &types.ResponseOfferSnapshot{Result: types.ResponseOfferSnapshot_ACCEPT}, nil
}

// Two heights may have one root, and yet another block number. So the chunks of an interrupted
// import are not the state of a later height.
func TestTheChunksOfAnEarlierHeightAreNotTakenForALaterOne(t *testing.T) {
	var offered func()
	p := program{settings: `{"snapshots": true}`, open: func(string) (types.Application, error) {
		return &versioned{offered: offered}, nil
	}}
	source, first, dir := p.start(t, shortDir(t)), shortDir(t), shortDir(t)
	source.advance(2)

	// dir gets what a kill would leave of the journal while the application restores.
	var interrupted rig
	offered = func() {
		if err := interrupted.journal.db.Checkpoint(filepath.Join(dir, "journal"), pebble.WithFlushedWAL()); err != nil {
			t.Error(err)
		}
	}
	interrupted = p.start(t, first)
	check(t, interrupted.importFrom(source, bytes.Clone))
	offered = nil

	// Meanwhile the application gets one block, whose only transaction is rejected.
	source.commit(source.execute(source.info().Version, 3, "nonsense").Version, 3)

	r := p.start(t, dir)
	check(t, r.importFrom(source, bytes.Clone))
	if got, want := r.execute(r.info().Version, 4, "a=b").Root, source.execute(source.info().Version, 4, "a=b").Root; got != want {
		t.Errorf("after the import the next segment is block %d with the root %.8s, and on its peers block %d with %.8s", r.finalized, got, source.finalized, want)
	}
}

// Anyone can abandon a query, as by a deadline of half a millisecond. If the adapter hung up and
// dialled again, CometBFT's socket server would keep a goroutine and its buffers for ever.
func TestAbandonedQueriesLeaveNothingInTheApplication(t *testing.T) {
	const queries = 1000
	r := program{open: forgetful}.start(t, shortDir(t))
	r.advance(1)
	held := func() int {
		var stacks strings.Builder
		check(t, pprof.Lookup("goroutine").WriteTo(&stacks, 2))
		return strings.Count(stacks.String(), ").handleResponses(")
	}
	before := held()
	abandoned, abandon := context.WithCancel(t.Context())
	abandon()
	for range queries {
		r.wantRead(1, "1")
		_, _ = r.Query(abandoned, protocol.QueryRequest{Height: 1, Key: []byte("height")})
	}
	if left := held() - before; left > 10 {
		t.Errorf("%d abandoned queries have left %d goroutines in the application", queries, left)
	}
}

// A sluggish application answers a query only once it is released.
type sluggish struct {
	types.BaseApplication
	asked    chan struct{}
	released chan struct{}
}

func (s *sluggish) Query(context.Context, *types.RequestQuery) (*types.ResponseQuery, error) {
	s.asked <- struct{}{}
	<-s.released
	return new(types.ResponseQuery), nil
}

// The gRPC server would begin every query that it is sent, and end none that is abandoned.
func TestAbandonedQueriesDoNotPileUpOverGRPC(t *testing.T) {
	const queries = 10
	app := &sluggish{asked: make(chan struct{}, queries+1), released: make(chan struct{})}
	defer close(app.released)
	r := program{grpc: true, open: func(string) (types.Application, error) { return app, nil }}.start(t, shortDir(t))
	first, abandon := context.WithCancel(t.Context())
	go func() {
		<-app.asked
		abandon()
	}()
	_, _ = r.Query(first, protocol.QueryRequest{Key: []byte("a")})
	for range queries {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		_, _ = r.Query(ctx, protocol.QueryRequest{Key: []byte("a")})
		cancel()
	}
	if len(app.asked) > 0 {
		t.Errorf("the application works on %d abandoned queries at once", 1+len(app.asked))
	}
}
