package abci

import (
	"bufio"
	"bytes"
	"runtime"
	"testing"

	"github.com/cometbft/cometbft/abci/types"
	"google.golang.org/protobuf/encoding/protowire"
)

func TestADenseReplyIsRefusedBeforeItIsDecoded(t *testing.T) {
	const size = 16 << 20
	empties := func(field byte) []byte { return bytes.Repeat([]byte{field<<3 | 2, 0}, size/2) }
	within := func(field protowire.Number, b []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), b)
	}
	for name, c := range map[string]struct {
		body     []byte
		response message
	}{
		"results":           {empties(2), &types.ResponseFinalizeBlock{}},
		"attributes":        {within(2, within(7, empties(2))), &types.ResponseFinalizeBlock{}},
		"steps of a proof":  {within(8, empties(1)), &types.ResponseQuery{}},
		"snapshots":         {empties(1), &types.ResponseListSnapshots{}},
		"transactions":      {empties(1), &types.ResponsePrepareProposal{}},
		"validators":        {empties(2), &types.ResponseInitChain{}},
		"senders to reject": {empties(3), &types.ResponseApplySnapshotChunk{}},
	} {
		in := bufio.NewReader(bytes.NewReader(protowire.AppendBytes(nil, within(7, c.body))))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := readReply(in, 7, c.response)
		runtime.ReadMemStats(&after)
		if ratio := (after.TotalAlloc - before.TotalAlloc) / size; err == nil || ratio > 4 {
			t.Errorf("%s: got %v, and %d bytes were allocated for each that was sent", name, err, ratio)
		}
	}
}
