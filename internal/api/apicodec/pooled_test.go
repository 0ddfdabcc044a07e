package apicodec_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"runtime"
	"runtime/debug"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/internal/api/apicodec"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// Whatever a collection finds alive lets the heap grow by twice as much before the next. So if that
// includes the replies that were sent since the last one, a flood of reads has no bound.
func TestRepliesThatHaveBeenSentHoldNoMemory(t *testing.T) {
	const replies, replyMiB = 60, 2
	reply := &apiv1.QueryResponse{Value: make([]byte, replyMiB<<20)}
	answer := func(context.Context, *connect.Request[apiv1.QueryRequest]) (*connect.Response[apiv1.QueryResponse], error) {
		return connect.NewResponse(reply), nil
	}
	handler := apicodec.Handler(connect.NewUnaryHandler("/s/m", answer, apicodec.ForHandler(1<<20, errors.New)))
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
		t.Errorf("%d replies of %d MiB were sent one after another, and %d MiB outlive a collection", replies, replyMiB, held)
	}
	runtime.KeepAlive(handler)
}

// A firstWrite notes the size of the first write, from which a node learns what a reply holds.
type firstWrite struct {
	*httptest.ResponseRecorder
	size int
}

func (w *firstWrite) Write(b []byte) (int, error) {
	w.size = cmp.Or(w.size, len(b))
	return w.ResponseRecorder.Write(b)
}

// Otherwise a client that does not even take the prefix would hold a reply that is counted nowhere.
func TestAReplyIsWrittenTogetherWithItsPrefix(t *testing.T) {
	const size = 100_000
	send := func(_ context.Context, _ *connect.Request[apiv1.QueryRequest], stream *connect.ServerStream[apiv1.QueryResponse]) error {
		return stream.Send(&apiv1.QueryResponse{Value: make([]byte, size)})
	}
	handler := apicodec.Handler(connect.NewServerStreamHandler("/s/m", send, apicodec.ForHandler(1<<20, errors.New)))
	for _, contentType := range []string{"application/grpc", "application/grpc-web", "application/connect+proto"} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/s/m", bytes.NewReader(make([]byte, 5)))
		request.Header.Set("Content-Type", contentType)
		w := &firstWrite{ResponseRecorder: httptest.NewRecorder()}
		if handler.ServeHTTP(w, request); w.size < size || apicodec.Prefix(w.Body.Bytes()).Size() != int64(w.size-5) {
			t.Errorf("%s: the first write has %d bytes, and begins with %.5x", contentType, w.size, w.Body.Bytes())
		}
	}
}
