package api_test

import (
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/internal/api/apitest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestAPanicInTheCheckOfASubmissionRefusesOnlyThat(t *testing.T) {
	chain, node := start(t)
	node.Set(apitest.Health{Panics: true})
	tx := chain.Sign(0, 5, sink, sink)
	_, err := node.Service.Submit(t.Context(), connect.NewRequest(&apiv1.SubmitRequest{Transaction: tx.Bytes}))
	wantRefusal(t, err, apiv1.ErrorCode_ERROR_CODE_INTERNAL)

	s := openStream(t, chain, node)
	s.send(tx.Bytes)
	s.until(func() bool { return s.answered == 1 })
	if s.refused[0] != apiv1.ErrorCode_ERROR_CODE_INTERNAL || node.Entered.Load() != 0 {
		t.Errorf("the stream's answer is %v, and %d groups have not left the door", s.refused[0], node.Entered.Load())
	}

	node.Set(apitest.Health{})
	s.send(tx.Bytes)
	s.until(func() bool { return s.answered == 2 })
	chain.Commit(apitest.Plan{})
	if s.finish(); len(s.receipts) != 1 {
		t.Errorf("the same stream then got %d receipts, want 1", len(s.receipts))
	}
}
