package protocol

import (
	"context"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/rules/largest"
)

//gate:race never
func TestTheLargestResultsOfASegmentCross(t *testing.T) {
	slowtest.SkipIfShort(t)
	const txs = format.MaxCutBytes / largest.LeastLegWeight / format.MaxLegs
	call := make([]byte, 50) // the longest that adds no weight
	outputs := slices.Repeat(format.Outputs{format.NewOutput(nil, [][]byte{make([]byte, len(call)+format.OutputSlack-4)})}, format.MaxLegs)
	tx := must.Get(format.Draft{Legs: slices.Repeat([]format.Leg{{App: "a", Call: call}}, format.MaxLegs)}.Blank(format.Address{1}))
	flat := ExecuteRequest{Parent: 1, Rules: 1, Singles: NewSingles(txs)}
	flatReply := ExecuteResponse{Version: 2, Singles: NewSingleResults(txs)}
	for i := range txs {
		flat.Singles.AddTx(tx)
		flatReply.Singles.SetOutputs(i, outputs...)
	}
	itemsReply := ExecuteResponse{Version: 2, Results: slices.Repeat([]Result{{Outputs: outputs}}, txs)}
	for i, request := range []ExecuteRequest{flat, flat.AsItems()} {
		client := connect(t, echo{execute: func(context.Context) ExecuteResponse { return []ExecuteResponse{flatReply, itemsReply}[i] }})
		if i == 0 {
			must.Get(client.Info(t.Context())) // After this, calls bypass gRPC.
		}
		response, err := client.Execute(t.Context(), request)
		if err != nil || response.Len() != txs || !slices.Equal(response.List()[txs-1].Outputs, outputs) {
			t.Errorf("form %d: %d results, and %v", i, response.Len(), err)
		}
	}
}
