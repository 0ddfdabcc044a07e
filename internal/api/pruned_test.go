package api_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/app/protocol"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestARefusalOfAKeptHeightGivesItsTrueCause(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	node := chain.Serve(0, nil)
	for chain.Height() < 5 {
		chain.Commit(apitest.Plan{})
	}
	for _, c := range []struct {
		health apitest.Health
		code   apiv1.ErrorCode
		words  string
	}{
		{
			apitest.Health{Skipped: func(h format.Height) bool { return h < 4 }, WhySkipped: protocol.ErrRulesNotKept, Answer: []byte("a")},
			apiv1.ErrorCode_ERROR_CODE_PRUNED, "no longer has the rules of height 2",
		},
		{apitest.Health{SetAside: 4}, apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE, "second adapter"},
	} {
		node.Set(c.health)
		_, err := node.Service.Query(t.Context(), connect.NewRequest(&apiv1.QueryRequest{
			Application: apitest.Notes, Question: &apiv1.QueryRequest_Call{Call: format.EncodeCall("count")}, Height: 2,
		}))
		if got := wantRefusal(t, err, c.code).GetMessage(); !strings.Contains(got, c.words) {
			t.Errorf("got %q, want %q", got, c.words)
		}
	}
}
