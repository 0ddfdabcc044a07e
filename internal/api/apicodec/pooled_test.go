package apicodec_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"runtime"
	"runtime/debug"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/internal/api/apicodec"
	"tidewater.example/megablock/internal/base/knownbug"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// Whatever a collection finds alive lets the heap grow by twice as much before the next. So if that
// includes the replies that were sent since the last one, a flood of reads has no bound.
func TestRepliesThatHaveBeenSentHoldNoMemory(t *testing.T) {
	bug := knownbug.Expect(t, "a flood of large replies takes a node's memory without bound")
	const replies, replyMiB = 60, 2
	reply := &apiv1.QueryResponse{Value: make([]byte, replyMiB<<20)}
	answer := func(context.Context, *connect.Request[apiv1.QueryRequest]) (*connect.Response[apiv1.QueryResponse], error) {
		return connect.NewResponse(reply), nil
	}
	handler := connect.NewUnaryHandler("/s/m", answer, apicodec.ForHandler(1<<20, errors.New))
	aliveMiB := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc >> 20)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runtime.GC()
	before := aliveMiB()
	for range replies {
		request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/s/m", nil), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/proto")
		if handler.ServeHTTP(recorder, request); recorder.Body.Len() < replyMiB<<20 {
			t.Fatalf("the reply is %d: %s", recorder.Code, recorder.Body)
		}
	}
	if held := aliveMiB() - before; held > 4*replyMiB {
		bug.Errorf("%d replies of %d MiB were sent one after another, and %d MiB outlive a collection", replies, replyMiB, held)
	}
	runtime.KeepAlive(handler)
}
