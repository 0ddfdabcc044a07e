package abci

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// An echoing application names whichever block a query asks for. It has read that one only for
// the paths /key and /past/, and otherwise the newest, committed or not. It has pruned block 1.
type echoing struct {
	versioned
	committed int64
}

func (e *echoing) Commit(context.Context, *types.RequestCommit) (*types.ResponseCommit, error) {
	e.committed = e.number
	return new(types.ResponseCommit), nil
}

func (e *echoing) Query(_ context.Context, request *types.RequestQuery) (*types.ResponseQuery, error) {
	named := request.Height
	if named == 0 {
		named = e.committed
	}
	switch {
	case request.Path != "/key" && request.Path != "/past/balance":
		return &types.ResponseQuery{Height: named, Value: fmt.Append(nil, e.number)}, nil
	case named == 1:
		return &types.ResponseQuery{Height: named, Log: "version does not exist"}, nil
	}
	return &types.ResponseQuery{Height: named, Value: fmt.Append(nil, named)}, nil
}

func TestOnlyPathsKnownToLookBackAreAnsweredForThePast(t *testing.T) {
	r := program{
		settings: `{"committed_reads": true, "key_path": "/key", "historical_paths": ["/past/"]}`,
		open:     func(string) (types.Application, error) { return new(echoing), nil },
	}.start(t, shortDir(t))
	want := func(height format.Height, path, want string) {
		t.Helper()
		response, err := r.Query(t.Context(), protocol.QueryRequest{Height: height, Call: []byte(path)})
		if string(response.Value) != want || errors.Is(err, protocol.ErrHeightNotKept) != (want == "") {
			t.Errorf("%s at height %d gives %q, %v; want %q", path, height, response.Value, err, want)
		}
	}
	r.advance(2) // block 3
	want(2, "/newest", "3")
	want(1, "/newest", "")
	want(1, "/key", "") // It could, but nobody has said so.
	want(1, "/past/balance", "2")
	want(0, "/past/balance", "")

	r.execute(r.info().Version, 3, "a=b") // which is finalized, and not committed
	want(2, "/newest", "")
	want(2, "/key", "3")
	want(2, "/past/balance", "3")
}

// lookingBack runs an [echoing] application whose key path reads the past.
func lookingBack() program {
	return program{
		settings: `{"key_path": "/key", "historical_paths": ["/key", "/past/"]}`, disk: vfs.NewMem(),
		open: func(string) (types.Application, error) { return new(echoing), nil },
	}
}

func TestAnArchiveReadsHeightsWhoseBlocksItHasForgotten(t *testing.T) {
	notKept := protocol.ErrHeightNotKept.Error()
	for _, archive := range []bool{true, false} {
		config := lookingBack().config(shortDir(t))
		config.Archive = archive
		r := open(t, config)
		r.advance(3)                  // block 4,
		r.commit(r.info().Version, 5) // which lasts for three heights
		r.commit(r.execute(r.execute(r.info().Version, 5, "a=b").Version, 6, "a=b").Version, 7)
		r.advance(20)
		// The application is spared the blocks that it would take to get this far.
		const far = 2 * keptBlocks
		check(t, r.journal.addBlock(&block{number: far}))
		r.committed, r.finalized, r.saved = far, far, far
		r.commit(r.base+far, 21)
		if _, err := r.journal.block(20); !errors.Is(err, errNoBlock) {
			t.Fatalf("the journal has not forgotten block 20: %v", err)
		}
		verify := func() {
			for height, block := range map[format.Height]string{1: "2", 2: "3", 3: "4", 4: "4", 5: "4", 6: notKept, 7: "6", 8: "7", 20: "19"} {
				r.wantRead(height, map[bool]string{true: block, false: notKept}[archive])
			}
			if got := r.info().Oldest; got != map[bool]format.Height{true: 0, false: 21}[archive] {
				t.Errorf("archive %v: the oldest height is %d", archive, got)
			}
		}
		verify()
		recent, err := r.journal.spans() // as at a start
		if check(t, err); len(recent) != 1 {
			t.Errorf("a start holds %d spans in memory", len(recent))
		}
		check(t, r.begin(recent, r.root, far, far))
		verify()
	}
}

func TestANamedQueryIsNotComputedByLaterRules(t *testing.T) {
	config := lookingBack().config(shortDir(t))
	r := open(t, config)
	r.advance(2)
	r.config.RulesFrom = 3
	r.advance(4)
	r.wantRead(2, "3") // A key holds what it held.
	for height, want := range map[format.Height]error{1: protocol.ErrHeightNotKept, 2: protocol.ErrHeightNotKept, 3: nil, 4: nil} {
		if _, err := r.Query(t.Context(), protocol.QueryRequest{Height: height, Call: []byte("/past/balance")}); !errors.Is(err, want) {
			t.Errorf("at height %d: %v; want %v", height, err, want)
		}
	}
}

func TestAnApplicationThatStaysAheadIsReadEarly(t *testing.T) {
	notKept := protocol.ErrHeightNotKept.Error()
	for lag := format.Height(2); lag <= 3; lag++ {
		r := program{open: forgetful, settings: `{"committed_reads": true}`}.start(t, shortDir(t))
		versions := []protocol.Version{r.info().Version}
		for ordered := format.Height(1); ordered <= 10; ordered++ {
			var txs []string
			for key := range 10 {
				txs = append(txs, fmt.Sprint("key", key, "=", ordered))
			}
			versions = append(versions, r.execute(versions[ordered-1], ordered, txs...).Version)
			if ordered <= lag+1 {
				continue
			}
			// Each height settles one segment, and the application never rests at that one.
			settled := ordered - lag
			r.commit(versions[settled], settled)
			r.wantValue(settled, fmt.Sprint("key", settled), notKept)
			if asked := settled - (lag - 1); asked >= 2 { // when this block was the committed one
				r.wantValue(settled, fmt.Sprint("key", asked), fmt.Sprint(settled))
			}
			r.wantValue(settled+1, fmt.Sprint("key", settled), notKept) // It has been read, but is not settled.
		}
	}
}

func TestAnEarlyAnswerDoesNotOutliveItsBlock(t *testing.T) {
	notKept := protocol.ErrHeightNotKept.Error()
	r := program{open: forgetful}.start(t, shortDir(t))
	r.advance(1)
	r.execute(r.info().Version, 2, "height=discarded")
	r.wantRead(1, notKept)
	replay := segment(r.info().Version, 2, "height=2")
	replay.Trace = true
	second, err := r.Execute(t.Context(), replay)
	check(t, err)
	r.execute(second.Version, 3, "height=3")
	r.commit(second.Version, 2)
	r.wantRead(2, notKept)
}

func TestEarlyAnswersAreBounded(t *testing.T) {
	var early earlyAnswers
	large, request := earlyAnswer{response: protocol.QueryResponse{Value: make([]byte, maxEarlyBytes/2)}}, new(types.RequestQuery)
	for _, c := range []struct {
		block, settled int64
		kept           bool
	}{{2, 1, true}, {3, 2, false}, {4, 3, true}} {
		early.add(c.block, request, large, c.settled)
		if _, kept := early.get(c.block, request); kept != c.kept || len(early.blocks) != 1 {
			t.Errorf("block %d: kept is %v, among %d blocks", c.block, kept, len(early.blocks))
		}
	}
}

// A lingering application stays in the block 4 until it is let go.
type lingering struct {
	echoing
	entered, leave chan struct{}
}

func (l *lingering) FinalizeBlock(ctx context.Context, request *types.RequestFinalizeBlock) (*types.ResponseFinalizeBlock, error) {
	if request.Height == 4 {
		close(l.entered)
		<-l.leave
	}
	return l.echoing.FinalizeBlock(ctx, request)
}

func TestAKeptHeightIsNotCalledPrunedWhileABlockIsOpen(t *testing.T) {
	p, app := lookingBack(), &lingering{entered: make(chan struct{}), leave: make(chan struct{})}
	p.open = func(string) (types.Application, error) { return app, nil }
	r := p.start(t, shortDir(t))
	r.advance(2) // block 3
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(app.leave)
	calls.Go(func() {
		if _, err := r.Execute(t.Context(), segment(r.info().Version, 3, "a=b")); err != nil {
			t.Error(err)
		}
	})
	<-app.entered
	calls.Go(func() { r.wantRead(1, "2") })
	calls.Go(func() { r.wantRead(2, "3") })

	impatient, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := r.Query(impatient, protocol.QueryRequest{Height: 1, Key: []byte("height")}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a read that cannot wait for the block gets %v", err)
	}
	if _, err := r.Query(t.Context(), protocol.QueryRequest{Height: 1, Call: []byte("/newest")}); !errors.Is(err, protocol.ErrHeightNotKept) {
		t.Errorf("a path that does not look back gives %v", err)
	}
}

// The block that was begun may be half written, so the read must be refused. But it is answered once that is committed.
func TestAKeptHeightIsNotCalledPrunedAfterARestart(t *testing.T) {
	p, dir := snapshotting(1), shortDir(t)
	p.settings = `{"committed_reads": true, "key_path": "/key", "historical_paths": ["/key"]}`
	r := p.start(t, dir)
	r.advance(2)
	r.execute(r.info().Version, 3, "height=3")
	check(t, r.close())

	r = p.start(t, dir)
	if _, err := r.Query(t.Context(), protocol.QueryRequest{Height: 2, Key: []byte("height")}); err == nil || errors.Is(err, protocol.ErrHeightNotKept) {
		t.Errorf("the read ends with: %v", err)
	}
}
