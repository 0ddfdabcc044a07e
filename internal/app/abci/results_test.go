package abci

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cometbft/cometbft/abci/types"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

type zeros struct{}

func (zeros) Read(b []byte) (int, error) {
	clear(b)
	return len(b), nil
}

func TestEventsCannotMakeTheResultsOfABlockTooLarge(t *testing.T) {
	slowtest.SkipIfShort(t)
	head := func(field protowire.Number, size int) []byte {
		return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.BytesType), uint64(size))
	}
	result := &types.ExecTxResult{Code: 3, Data: []byte("data"), Log: "why", GasUsed: 7, Codespace: "bank"}
	want := &types.ResponseFinalizeBlock{AppHash: []byte("hash"), TxResults: []*types.ExecTxResult{result}}
	// before returns a reply, but for the events at its end.
	before := func(events int) []byte {
		encoded := must.Get(result.Marshal())
		return slices.Concat(head(5, len(want.AppHash)), want.AppHash, head(2, len(encoded)+events), encoded)
	}
	overSocket := func(events io.Reader, size int, got *types.ResponseFinalizeBlock) error {
		wrapped := append(head(21, len(before(size))+size), before(size)...)
		framed := append(protowire.AppendVarint(nil, uint64(len(wrapped)+size)), wrapped...)
		return readReply(bufio.NewReader(io.MultiReader(bytes.NewReader(framed), events)), 21, got)
	}
	many, long := bytes.Repeat(head(7, 0), 16<<20), head(7, 2*maxReplyBytes)
	for name, read := range map[string]func(*types.ResponseFinalizeBlock) error{
		"many over gRPC": func(got *types.ResponseFinalizeBlock) error {
			return replyCodec{}.Unmarshal(append(before(len(many)), many...), got)
		},
		"a long one over the socket": func(got *types.ResponseFinalizeBlock) error {
			return overSocket(io.MultiReader(bytes.NewReader(long), zeros{}), len(long)+2*maxReplyBytes, got)
		},
	} {
		got := new(types.ResponseFinalizeBlock)
		if err := read(got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// An allergic application accepts every transaction, and fails on a block that has the poison.
type allergic struct{ types.Application }

func (a allergic) FinalizeBlock(ctx context.Context, request *types.RequestFinalizeBlock) (*types.ResponseFinalizeBlock, error) {
	if slices.ContainsFunc(request.Txs, func(tx []byte) bool { return strings.HasPrefix(string(tx), "poison") }) {
		return nil, errors.New("it has crashed")
	}
	return a.Application.FinalizeBlock(ctx, request)
}

func TestAnApplicationGetsPastATransactionThatCrashesIt(t *testing.T) {
	bug := knownbug.Expect(t, "one transaction that crashes an ABCI application keeps it down")
	p, dir := snapshotting(1).wrapped(func(app types.Application) types.Application { return allergic{app} }), shortDir(t)
	var err error
	for range 3 {
		r := p.start(t, dir)
		_, err = r.Execute(t.Context(), segment(r.info().Version, 1, "poison=1"))
		check(t, r.close())
	}
	if err != nil {
		bug.Errorf("at its third start: %v", err)
	}
}

// A wordy application says more of each block than a reply of any other kind may have.
type wordy struct{ types.Application }

func (w wordy) FinalizeBlock(ctx context.Context, request *types.RequestFinalizeBlock) (*types.ResponseFinalizeBlock, error) {
	response, err := w.Application.FinalizeBlock(ctx, request)
	if len(request.Txs) > 0 {
		response.Events = slices.Repeat([]types.Event{{Type: strings.Repeat("x", 1<<20)}}, maxReplyBytes>>20)
	}
	return response, err
}

func TestEventsCannotMakeAReplyTooLargeForGRPC(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	p := snapshotting(1).wrapped(func(app types.Application) types.Application { return wordy{app} })
	p.grpc = true
	r := p.start(t, shortDir(t))
	r.advance(1)
	r.wantRead(1, "1")
}
