package api_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/api/scope"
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

func TestAHealthCheckAsksTheOtherValidatorsBeforeItPasses(t *testing.T) {
	t.Parallel()
	chain, node := start(t)
	chain.Commit(apitest.Plan{})
	if code, text := fetch(node, "/readyz"); code != http.StatusOK {
		t.Fatalf("at first it gave %d, %s", code, text)
	}
	node.Set(apitest.Health{Needed: 1})
	if code, text := fetch(node, "/readyz"); code != http.StatusServiceUnavailable {
		t.Errorf("it gave %d, %s", code, text)
	}
}

// afterASnapshot returns a node that seeks every height, and a transaction that one of those may have settled.
func afterASnapshot(t *testing.T) (*apitest.Chain, *apitest.Node, *format.Tx) {
	chain := apitest.NewChain(t, 1)
	tx := chain.Sign(0, 2, sink)
	for range 2 * apitest.Window {
		chain.Commit(apitest.Plan{})
	}
	chain.Restore()
	node := chain.Serve(0, nil)
	node.Set(apitest.Health{Sought: heights.Above(0, chain.Height())})
	return chain, node, tx
}

// A stream looks its old transactions up in order. So once it has told of the second, it has passed the first.
func TestAStreamCallsNoReceiptPrunedThatIsBeingFetched(t *testing.T) {
	t.Parallel()
	chain, node, tx := afterASnapshot(t)
	node.Set(apitest.Health{Sought: heights.Only(1)})
	unsought := chain.Sign(1, apitest.Window+2, sink)
	s := openStream(t, chain, node)
	s.send(tx.Bytes, unsought.Bytes)
	for _, want := range []format.ID{unsought.ID, tx.ID} {
		var told [][]byte
		for len(told) == 0 {
			reply := must.Get(s.Receive())
			told = slices.Concat(reply.GetPruned(), reply.GetLapsed())
		}
		if len(told) != 1 || format.ID(told[0]) != want {
			t.Fatalf("it tells of %x, and not of %s alone", told, want)
		}
		node.Set(apitest.Health{})
	}
}

func TestThePageCallsNothingPrunedThatIsBeingFetched(t *testing.T) {
	t.Parallel()
	_, node, tx := afterASnapshot(t)
	for _, path := range []string{"/page/transactions/" + tx.ID.String(), "/page/heights/2"} {
		if code, text := fetch(node, path); code != http.StatusServiceUnavailable || !strings.Contains(text, "still fetching") {
			t.Errorf("%s gave %d, %s", path, code, text)
		}
	}
	node.Set(apitest.Health{})
	if code, text := fetch(node, "/page/transactions/"+tx.ID.String()); code != http.StatusOK || !strings.Contains(text, "pruned") {
		t.Errorf("once it seeks nothing, it gave %d, %s", code, text)
	}
}

func TestRootsThatAreBeingFetchedAreNotCalledPruned(t *testing.T) {
	t.Parallel()
	_, node, _ := afterASnapshot(t)
	_, err := node.Service.GetRoots(t.Context(), connect.NewRequest(&apiv1.GetRootsRequest{Height: 2}))
	wantRefusal(t, err, apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED)
}

func TestAHeightInAGapIsRefusedWithTheNextThatIsKept(t *testing.T) {
	t.Parallel()
	chain := apitest.NewChain(t, 1)
	var resumes []format.Height
	for range 2 {
		chain.LeaveGap(3 * apitest.Window)
		resumes = append(resumes, chain.Commit(apitest.Plan{}))
	}
	node := chain.Serve(0, nil)
	node.Set(apitest.Health{Answer: []byte("a")})
	for _, want := range resumes {
		height := uint64(want - 2*apitest.Window)
		_, ofRoots := node.Service.GetRoots(t.Context(), connect.NewRequest(&apiv1.GetRootsRequest{Height: height}))
		_, ofMegablock := node.Service.GetMegablock(t.Context(), connect.NewRequest(&apiv1.GetMegablockRequest{Height: height}))
		_, ofQuery := node.Service.Query(t.Context(), connect.NewRequest(&apiv1.QueryRequest{
			Application: apitest.Notes, Question: &apiv1.QueryRequest_Key{Key: apitest.NoteKey("a")}, Height: height,
		}))
		for read, err := range map[string]error{"roots": ofRoots, "megablock": ofMegablock, "query": ofQuery} {
			if got := refusalIn(t, err); got.GetOldestHeight() != uint64(want) {
				t.Errorf("of the %s below height %d it says %v", read, want, got)
			}
		}
	}
}

// A node that lacks old heights cannot say that a reference is unused. It must not tell by that which are used.
func TestABackfillTellsARivalNothingOfAReference(t *testing.T) {
	t.Parallel()
	chain, _, _ := afterASnapshot(t)
	skipped := chain.Height()
	chain.Adopt(0)
	for range genesis.FirstNotice {
		chain.Commit(apitest.Plan{})
	}
	draft := format.Draft{Genesis: chain.Genesis.Hash(), Expiry: chain.Height() + 2, Legs: []format.Leg{sink}, Sections: format.Sections{Reference: 1}}
	chain.Offer(must.Get(draft.Sign(apitest.Key)))
	chain.Commit(apitest.Plan{})
	chain.Indexed = true
	node := chain.ServeMembers(0, nil, map[string]api.Member{
		"rival": {Tokens: hashesOf([]byte("rival")), Scope: scope.New(nil, nil, nil)}, "auditor": {Tokens: hashesOf([]byte("auditor"))},
	})
	node.Set(apitest.Health{Sought: heights.Above(0, skipped)})
	for member, tells := range map[string]bool{"auditor": true, "rival": false} {
		var codes [2]connect.Code
		for i := range codes {
			request := connect.NewRequest(&apiv1.GetHistoryRequest{Account: format.AddressOf(apitest.Key).String(), Reference: uint64(i + 1), NewestFirst: true})
			request.Header().Set("Authorization", "Bearer "+member)
			_, err := node.Service.GetHistory(t.Context(), request)
			codes[i] = connect.CodeOf(err)
		}
		if (codes[0] != codes[1]) != tells {
			t.Errorf("the %s gets %v for a reference that is used, and %v for one that is not", member, codes[0], codes[1])
		}
	}
}
