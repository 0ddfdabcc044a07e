package api_test

import (
	"net/http/httptrace"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/api/standing"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestANodeThatKeepsSendingCallsElsewhereHasTheClientConnectAnew(t *testing.T) {
	t.Parallel()
	_, node := start(t)
	node.Set(apitest.Health{Doubt: standing.ErrCutOff})
	var reused bool
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { reused = c.Reused }})
	ask := func() {
		_, err := node.Service.GetRoots(ctx, connect.NewRequest(&apiv1.GetRootsRequest{}))
		wantRefusal(t, err, apiv1.ErrorCode_ERROR_CODE_CATCHING_UP)
	}
	ask()
	time.Sleep(time.Second)
	if ask(); !reused {
		t.Fatal("a single refusal has ended the connection")
	}
	// The GOAWAY may come a moment after the reply.
	for deadline := time.Now().Add(time.Minute); reused; _, _ = node.Service.GetStatus(ctx, connect.NewRequest(&apiv1.GetStatusRequest{})) {
		if time.Now().After(deadline) {
			t.Fatal("the client stays on its connection")
		}
	}
}
