package check

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A lateLink brings the last bytes of a stream's first message just as the call is cancelled.
type lateLink struct{ http.Handler }

func (l lateLink) Do(request *http.Request) (*http.Response, error) {
	const headerBytes = 5
	recorder := httptest.NewRecorder()
	l.ServeHTTP(recorder, request)
	response, body := recorder.Result(), recorder.Body.Bytes()
	response.Body = io.NopCloser(lateBody{request.Context(), bytes.NewReader(body[:headerBytes+binary.BigEndian.Uint32(body[1:])])})
	return response, nil
}

type lateBody struct {
	ctx  context.Context
	rest *bytes.Reader
}

func (b lateBody) Read(p []byte) (int, error) {
	if len(p) >= b.rest.Len() {
		<-b.ctx.Done()
	}
	return b.rest.Read(p)
}

// The window has noted its cut by then. Fetched again, all of that would pass for repeats, which the model does not charge.
func TestAMegablockThatArrivesAsItsSourceIsLeftIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStory(t, nil)
		_, handler := apiv1connect.NewNodeServiceHandler(streamer{blocks: &[]*apiv1.Megablock{s.certify(s.next())}, source: prunedBelow(0)})
		source := &validator{NodeServiceClient: apiv1connect.NewNodeServiceClient(lateLink{handler}, "http://validator")}
		next, blocks := format.Height(1), make(chan *megablock)
		go func() {
			_ = s.stream(t.Context(), source, &next, leastSilence, blocks)
			close(blocks)
		}()
		time.Sleep(mostSilence) // The replay is behind.
		kept := 0
		for range blocks {
			kept++
		}
		if kept != 1 || next != 2 {
			t.Errorf("%d megablocks were kept, and height %d is the next to fetch", kept, next)
		}
	})
}
