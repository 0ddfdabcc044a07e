package api_test

import (
	"net/http"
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
		t.Errorf("it seeks every height, and says: %v", reply.Msg)
	}
	node.Set(apitest.Health{Sought: heights.Above(2, chain.Height())})
	reply, err = node.Service.GetReceipts(t.Context(), connect.NewRequest(&apiv1.GetReceiptsRequest{Ids: []string{tx.ID.String()}}))
	if err != nil || reply.Msg.GetFates()[0].GetState() != apiv1.Fate_STATE_PRUNED {
		t.Errorf("it seeks only later heights, and says: %v, %v", reply, err)
	}
}

func TestOnlyALoadBalancersCheckPassesDuringABackfill(t *testing.T) {
	t.Parallel()
	chain, node := start(t)
	chain.Commit(apitest.Plan{})
	node.Set(apitest.Health{Sought: heights.Only(1)})
	for path, want := range map[string]int{"/readyz": http.StatusServiceUnavailable, "/readyz?applications=" + apitest.Notes: http.StatusOK} {
		if code, text := fetch(node, path); code != want {
			t.Errorf("%s gave %d, %s", path, code, text)
		}
	}
}

func TestAStreamCallsNoReceiptPrunedThatIsBeingFetched(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "a stream calls a receipt pruned that its node is fetching")
	chain := apitest.NewChain(t, 1)
	tx := chain.Sign(0, 2, sink)
	for range 2 * apitest.Window {
		chain.Commit(apitest.Plan{})
	}
	chain.Restore()
	node := chain.Serve(0, nil)
	node.Set(apitest.Health{Sought: heights.Above(0, chain.Height())})
	s := openStream(t, chain, node)
	s.send(tx.Bytes)
	must.Do(s.CloseRequest())
	for reply, err := s.Receive(); err == nil; reply, err = s.Receive() {
		if len(reply.GetPruned()) > 0 {
			bug.Errorf("it seeks every height, and says pruned")
		}
	}
}
