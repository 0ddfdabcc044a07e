package abci

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/slowtest"
)

// eventful emits an event with two attributes for every 20 bytes, as the Cosmos SDK's MsgMultiSend about does.
type eventful struct{ types.BaseApplication }

func (eventful) FinalizeBlock(_ context.Context, request *types.RequestFinalizeBlock) (*types.ResponseFinalizeBlock, error) {
	response := &types.ResponseFinalizeBlock{AppHash: []byte("hash")}
	event := types.Event{Type: "t", Attributes: []types.EventAttribute{{Key: "a"}, {Key: "b"}}}
	for _, tx := range request.Txs {
		response.TxResults = append(response.TxResults, &types.ExecTxResult{Events: slices.Repeat([]types.Event{event}, len(tx)/20)})
	}
	return response, nil
}

// That makes five million events and attributes, which is more than one reply may have.
func TestAFullCutOfDenseEventsIsRun(t *testing.T) {
	slowtest.SkipIfShort(t)
	const txBytes = 100_000
	r := program{open: func(string) (types.Application, error) { return eventful{}, nil }}.start(t, shortDir(t))
	txs := slices.Repeat([]string{strings.Repeat("x", txBytes)}, format.MaxCutBytes/txBytes)
	if results := r.execute(r.info().Version, 1, txs...).Results; len(results) != len(txs) {
		t.Errorf("%d results for %d transactions", len(results), len(txs))
	}
}
