package api_test

import (
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/history/heights"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func getMegablock(t *testing.T, node *apitest.Node, request *apiv1.GetMegablockRequest) (*apiv1.GetMegablockResponse, error) {
	reply, err := node.Service.GetMegablock(t.Context(), connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return reply.Msg, nil
}

// A snapshot brings no megablock of its own height.
func TestTheNewestMegablockIsNotCalledPrunedAfterASnapshot(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	for range 2 * apitest.Window {
		chain.Commit(apitest.Plan{})
	}
	chain.Restore()
	node, restored := chain.Serve(0, nil), uint64(chain.Height())

	stream := must.Get(node.Service.StreamMegablocks(t.Context(), connect.NewRequest(&apiv1.StreamMegablocksRequest{})))
	defer stream.Close()
	_, err := getMegablock(t, node, &apiv1.GetMegablockRequest{})
	wantRefusal(t, err, apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED)
	_, err = getMegablock(t, node, &apiv1.GetMegablockRequest{Height: restored})
	wantRefusal(t, err, apiv1.ErrorCode_ERROR_CODE_PRUNED)

	chain.Commit(apitest.Plan{})
	if !stream.Receive() || stream.Msg().GetHeight() != restored+1 {
		t.Errorf("the stream begins with height %d: %v", stream.Msg().GetHeight(), stream.Err())
	}
	if reply, err := getMegablock(t, node, &apiv1.GetMegablockRequest{}); reply.GetHeight() != restored+1 {
		t.Errorf("the newest is height %d: %v", reply.GetHeight(), err)
	}
}

func TestTheStateAtWhichANodeLandedStaysReadable(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	for range 2 * apitest.Window {
		chain.Commit(apitest.Plan{})
	}
	chain.Restore()
	node, landed := chain.Serve(0, nil), chain.Height()
	node.Set(apitest.Health{Answer: []byte("a"), Sought: heights.Of(heights.Range{Last: landed})})
	chain.Commit(apitest.Plan{})

	reply, err := node.Service.Query(t.Context(), connect.NewRequest(&apiv1.QueryRequest{
		Application: apitest.Notes, Question: &apiv1.QueryRequest_CallText{CallText: "all"}, Height: uint64(landed),
	}))
	if err != nil || reply.Msg.GetHeight() != uint64(landed) {
		t.Fatalf("the reply is %v, %v; want one at height %d", reply, err, landed)
	}
}

func TestALargeMegablockComesInPagesAndFewAtOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	chain, node := start(t)
	height, _ := chain.SettleBacklog()
	request := &apiv1.GetMegablockRequest{Height: uint64(height), WithTransactions: true}

	release, _ := node.Server.TakeLargeTurns()
	must.Get(getMegablock(t, node, &apiv1.GetMegablockRequest{Height: uint64(height)})) // without transactions it is small
	_, err := getMegablock(t, node, request)
	wantRefusal(t, err, apiv1.ErrorCode_ERROR_CODE_OVERLOADED)
	release()

	// Each is asked of a node that it does not owe yet.
	node = chain.Serve(0, nil)
	_, err = getMegablock(t, node, request)
	wantRefusal(t, err, apiv1.ErrorCode_ERROR_CODE_TOO_LARGE)
	if _, free := node.Server.TakeLargeTurns(); !free {
		t.Error("the refused call has kept its turn")
	}
	request.Paged = true
	first := must.Get(getMegablock(t, chain.Serve(0, nil), request)).GetMegablock()
	request.FirstPart = first.GetNextPart()
	second := must.Get(getMegablock(t, chain.Serve(0, nil), request)).GetMegablock()
	if len(first.GetParts()) != 2 || first.GetNextPart() != 2 || len(second.GetParts()) != 1 || second.GetNextPart() != 0 {
		t.Errorf("%d parts up to %d, and then %d up to %d", len(first.GetParts()), first.GetNextPart(), len(second.GetParts()), second.GetNextPart())
	}
	request.FirstPart = 3
	_, err = getMegablock(t, node, request)
	wantRefusal(t, err, apiv1.ErrorCode_ERROR_CODE_MALFORMED)
}
