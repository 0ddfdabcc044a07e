package api_test

import (
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/heights"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestAReceiptThatIsBeingFetchedIsNotCalledPruned(t *testing.T) {
	bug := knownbug.Expect(t, "a node calls receipts pruned while its backfill fetches them")
	chain := apitest.NewChain(t, 1)
	for range 2 * apitest.Window {
		chain.Commit(apitest.Plan{})
	}
	chain.Restore()
	node := chain.Serve(0, nil)
	node.Set(apitest.Health{Sought: heights.Above(0, chain.Height())})
	tx := must.Get(format.Draft{Expiry: 2, Legs: []format.Leg{{App: apitest.Notes, Call: format.EncodeCall("all")}}}.Blank(format.Address{1}))
	reply, err := node.Service.GetReceipts(t.Context(), connect.NewRequest(&apiv1.GetReceiptsRequest{Ids: []string{tx.ID.String()}}))
	if err == nil && reply.Msg.GetFates()[0].GetState() == apiv1.Fate_STATE_PRUNED {
		bug.Errorf("it seeks every height, and says: %v", reply.Msg)
	}
}
