package api_test

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/internal/api"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func failureOf[Q, R any](t *testing.T, method func(context.Context, *connect.Request[Q]) (*connect.Response[R], error), request *Q) error {
	_, err := method(t.Context(), connect.NewRequest(request))
	return err
}

func TestADebtForOneKindOfWorkStopsThatKindAlone(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, owed := range []api.Kind{api.Polling, api.Following, api.Querying, api.DryRunning, api.Submitting} {
		chain, node := start(t)
		settled := chain.Sign(0, apitest.Window, sink)
		chain.Offer(settled)
		chain.Commit(apitest.Plan{})
		node.Server.Overdraw("127.0.0.1", owed, time.Hour)

		s := node.Service
		query := &apiv1.QueryRequest{Application: apitest.Notes, Question: &apiv1.QueryRequest_Key{Key: apitest.NoteKey("a")}}
		for name, call := range map[string]struct {
			kind api.Kind
			err  error
		}{
			"status":         {api.Polling, failureOf(t, s.GetStatus, &apiv1.GetStatusRequest{})},
			"roots":          {api.Polling, failureOf(t, s.GetRoots, &apiv1.GetRootsRequest{})},
			"receipts":       {api.Polling, failureOf(t, s.GetReceipts, &apiv1.GetReceiptsRequest{Ids: []string{settled.ID.String()}})},
			"megablock":      {api.Following, failureOf(t, s.GetMegablock, &apiv1.GetMegablockRequest{})},
			"query":          {api.Querying, failureOf(t, s.Query, query)},
			"dry run":        {api.DryRunning, failureOf(t, s.DryRun, &apiv1.DryRunRequest{Transaction: settled.Bytes})},
			"old submission": {api.Submitting, failureOf(t, s.Submit, &apiv1.SubmitRequest{Transaction: settled.Bytes})},
			"new submission": {0, failureOf(t, s.Submit, &apiv1.SubmitRequest{Transaction: chain.Sign(1, apitest.Window, sink).Bytes})},
		} {
			if call.kind != owed {
				if call.err != nil {
					t.Errorf("a debt of kind %d stops a %s: %v", owed, name, call.err)
				}
			} else if why := wantRefusal(t, call.err, apiv1.ErrorCode_ERROR_CODE_OVERLOADED); why.GetRetryAfterMs() < 60_000 {
				t.Errorf("a %s is refused with %v", name, why)
			}
		}
	}
}

func TestAStreamOfMegablocksWaitsOutItsDebt(t *testing.T) {
	slowtest.SkipIfShort(t)
	_, node := start(t)
	const while = 3 * time.Second // longer than a call would wait
	began := time.Now()
	node.Server.Overdraw("127.0.0.1", api.Following, while)
	blocks := must.Get(node.Service.StreamMegablocks(t.Context(), connect.NewRequest(&apiv1.StreamMegablocksRequest{FromHeight: 1})))
	if !blocks.Receive() || time.Since(began) < while {
		t.Errorf("after %v it had %v, %v", time.Since(began), blocks.Msg(), blocks.Err())
	}
}
