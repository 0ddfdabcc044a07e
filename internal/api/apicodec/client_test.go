package apicodec

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A stuckConnection gives the headers of each reply. Whoever then reads or closes the
// body waits until the channel is closed, as for a write that a node holds up.
type stuckConnection chan struct{}

func (c stuckConnection) Do(request *http.Request) (*http.Response, error) {
	header := http.Header{"Content-Type": {request.Header.Get("Content-Type")}}
	return &http.Response{StatusCode: http.StatusOK, ProtoMajor: 2, Header: header, Body: c, Request: request}, nil
}

func (c stuckConnection) Read([]byte) (int, error) { <-c; return 0, io.ErrUnexpectedEOF }

func (c stuckConnection) Close() error { <-c; return nil }

func TestACallEndsWithItsContextThoughItsConnectionIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stuck := make(stuckConnection)
		time.AfterFunc(time.Hour, func() { close(stuck) })
		node, began := NewClient(stuck, "http://node", 1<<20), time.Now()

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := node.GetStatus(ctx, connect.NewRequest(new(apiv1.GetStatusRequest))); connect.CodeOf(err) != connect.CodeDeadlineExceeded {
			t.Errorf("the call ended with %v", err)
		}

		ctx, cancel = context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		stream, err := node.StreamMegablocks(ctx, connect.NewRequest(new(apiv1.StreamMegablocksRequest)))
		if err != nil || stream.Receive() {
			t.Fatalf("the stream began with %v, or brought something", err)
		}
		_ = stream.Close()
		if took := time.Since(began); took != 2*time.Second {
			t.Errorf("two calls of a second each took %v", took)
		}
		<-stuck
	})
}
