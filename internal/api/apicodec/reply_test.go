package apicodec_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/internal/api/apicodec"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// The stand-in for a reply relies on how Connect writes, so this fails if a release of it writes otherwise.
func TestRepliesAndErrorsArriveWholeInEveryProtocol(t *testing.T) {
	var values [][]byte
	for _, size := range []int{0, 1, 2, 3, 4, 5, 100_000, 0} { // some encode to as many bytes as a prefix has
		values = append(values, bytes.Repeat([]byte{7}, size))
	}
	refusal := func() error { return connect.NewError(connect.CodeNotFound, errors.New("no more")) }
	answer := func(_ context.Context, r *connect.Request[apiv1.QueryResponse]) (*connect.Response[apiv1.QueryResponse], error) {
		if string(r.Msg.GetValue()) == "fail" {
			return nil, refusal()
		}
		return connect.NewResponse(r.Msg), nil
	}
	send := func(_ context.Context, _ *connect.Request[apiv1.QueryResponse], stream *connect.ServerStream[apiv1.QueryResponse]) error {
		err := stream.Send(nil)
		for _, value := range values {
			err = errors.Join(err, stream.Send(&apiv1.QueryResponse{Value: value}))
		}
		if err != nil {
			return err
		}
		return refusal()
	}
	mux := http.NewServeMux()
	mux.Handle("/s/one", connect.NewUnaryHandler("/s/one", answer, apicodec.ForHandler(1<<20, errors.New)))
	mux.Handle("/s/all", connect.NewServerStreamHandler("/s/all", send, apicodec.ForHandler(1<<20, errors.New)))
	server := httptest.NewUnstartedServer(apicodec.Handler(mux))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()

	plain := connect.WithClientOptions() // it accepts gzip
	for protocol, spoken := range map[string]connect.ClientOption{"Connect": plain, "gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb()} {
		for encoding, encoded := range map[string]connect.ClientOption{"binary": plain, "JSON": connect.WithProtoJSON()} {
			t.Run(protocol+" in "+encoding, func(t *testing.T) {
				one := connect.NewClient[apiv1.QueryResponse, apiv1.QueryResponse](server.Client(), server.URL+"/s/one", spoken, encoded)
				all := connect.NewClient[apiv1.QueryResponse, apiv1.QueryResponse](server.Client(), server.URL+"/s/all", spoken, encoded)
				stream, err := all.CallServerStream(t.Context(), connect.NewRequest(&apiv1.QueryResponse{}))
				if err != nil {
					t.Fatal(err)
				}
				defer stream.Close()
				for _, value := range values {
					reply, err := one.CallUnary(t.Context(), connect.NewRequest(&apiv1.QueryResponse{Value: value}))
					if err != nil || !bytes.Equal(reply.Msg.GetValue(), value) {
						t.Errorf("a reply of %d bytes is lost: %v", len(value), err)
					}
					if !stream.Receive() || !bytes.Equal(stream.Msg().GetValue(), value) {
						t.Errorf("a stream's reply of %d bytes is lost: %v", len(value), stream.Err())
					}
				}
				if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeNotFound {
					t.Errorf("the stream ends with %v", stream.Err())
				}
				_, err = one.CallUnary(t.Context(), connect.NewRequest(&apiv1.QueryResponse{Value: []byte("fail")}))
				if connect.CodeOf(err) != connect.CodeNotFound {
					t.Errorf("the call fails with %v", err)
				}
			})
		}
	}
}
