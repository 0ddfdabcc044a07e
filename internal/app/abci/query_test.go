package abci

import (
	"context"
	"errors"
	"fmt"
	"testing"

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
