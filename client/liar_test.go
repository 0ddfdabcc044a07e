package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A liar stands in front of an honest node, and shows every request and reply
// to a function that may change it.
type liar struct {
	apiv1connect.UnimplementedNodeServiceHandler
	honest apiv1connect.NodeServiceClient
	forge  func(proto.Message)
	lies   atomic.Int64
}

// serveLiar returns a liar and its URL.
func serveLiar(t *testing.T, honest apiv1connect.NodeServiceClient, forge func(proto.Message)) (*liar, string) {
	l := &liar{honest: honest, forge: forge}
	_, handler := apiv1connect.NewNodeServiceHandler(l)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return l, server.URL
}

// lie returns a function that forges only messages of one type.
func lie[M proto.Message](forge func(M)) func(proto.Message) {
	return func(m proto.Message) {
		if m, ok := m.(M); ok {
			forge(m)
		}
	}
}

func (l *liar) tamper(m any) {
	before := proto.Clone(m.(proto.Message))
	if l.forge(m.(proto.Message)); !proto.Equal(before, m.(proto.Message)) {
		l.lies.Add(1)
	}
}

func relay[Q, R any](ctx context.Context, l *liar, request *connect.Request[Q], call func(context.Context, *connect.Request[Q]) (*connect.Response[R], error)) (*connect.Response[R], error) {
	l.tamper(request.Msg)
	response, err := call(ctx, connect.NewRequest(request.Msg))
	if err != nil {
		return nil, err
	}
	l.tamper(response.Msg)
	return connect.NewResponse(response.Msg), nil
}

func (l *liar) Query(ctx context.Context, r *connect.Request[apiv1.QueryRequest]) (*connect.Response[apiv1.QueryResponse], error) {
	return relay(ctx, l, r, l.honest.Query)
}

func (l *liar) GetRoots(ctx context.Context, r *connect.Request[apiv1.GetRootsRequest]) (*connect.Response[apiv1.GetRootsResponse], error) {
	return relay(ctx, l, r, l.honest.GetRoots)
}

func (l *liar) GetStatus(ctx context.Context, r *connect.Request[apiv1.GetStatusRequest]) (*connect.Response[apiv1.GetStatusResponse], error) {
	return relay(ctx, l, r, l.honest.GetStatus)
}

func (l *liar) GetReceipts(ctx context.Context, r *connect.Request[apiv1.GetReceiptsRequest]) (*connect.Response[apiv1.GetReceiptsResponse], error) {
	return relay(ctx, l, r, l.honest.GetReceipts)
}

func (l *liar) GetMegablock(ctx context.Context, r *connect.Request[apiv1.GetMegablockRequest]) (*connect.Response[apiv1.GetMegablockResponse], error) {
	return relay(ctx, l, r, l.honest.GetMegablock)
}

func (l *liar) SubmitStream(ctx context.Context, down *connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse]) error {
	up := l.honest.SubmitStream(ctx)
	go func() {
		defer up.CloseRequest()
		for {
			request, err := down.Receive()
			if err != nil {
				return
			}
			if l.tamper(request); up.Send(request) != nil {
				return
			}
		}
	}()
	for {
		reply, err := up.Receive()
		if err != nil {
			return err
		}
		l.tamper(reply)
		if err := down.Send(reply); err != nil {
			return err
		}
	}
}
