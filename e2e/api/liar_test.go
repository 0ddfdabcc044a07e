package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	. "tidewater.example/megablock/e2e/harness"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	service "tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A forgery may change any request or reply.
type forgery func(proto.Message)

// on returns a forgery of one type of message.
func on[M proto.Message](forge func(M)) forgery {
	return func(m proto.Message) {
		if m, ok := m.(M); ok {
			forge(m)
		}
	}
}

func (f forgery) and(next forgery) forgery { return func(m proto.Message) { f(m); next(m) } }

// A liar stands before a node, and forges what verifying clients ask of it. The page's files and its own JSON pass unchanged.
type liar struct {
	url   string
	calls *http.ServeMux
	forge forgery
	lies  atomic.Int64
}

func serveLiar(t *testing.T, v *Node, forge forgery) *liar {
	l, rest := &liar{calls: http.NewServeMux(), forge: forge}, proxyTo(v, nil)
	relay(l, service.NodeServiceQueryProcedure, v.Raw.Query)
	relay(l, service.NodeServiceDryRunProcedure, v.Raw.DryRun)
	relay(l, service.NodeServiceGetRootsProcedure, v.Raw.GetRoots)
	relay(l, service.NodeServiceGetReceiptsProcedure, v.Raw.GetReceipts)
	relay(l, service.NodeServiceGetHistoryProcedure, v.Raw.GetHistory)
	relay(l, service.NodeServiceGetMegablockProcedure, v.Raw.GetMegablock)
	relay(l, service.NodeServiceGetSchemaProcedure, v.Raw.GetSchema)
	relay(l, service.NodeServiceGetLinksProcedure, v.Raw.GetLinks)
	h2c := &http.Transport{Protocols: new(http.Protocols)}
	h2c.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(h2c.CloseIdleConnections)
	l.relayStream(service.NewNodeServiceClient(&http.Client{Transport: h2c}, "http://"+v.API))
	l.calls.Handle("/", rest)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.Header.Get("Content-Type"), "json") {
			rest.ServeHTTP(w, r)
		} else {
			l.calls.ServeHTTP(w, r)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	l.url = server.URL
	return l
}

func (l *liar) show(message any) {
	m := message.(proto.Message)
	truth := proto.CloneOf(m)
	if l.forge(m); !proto.Equal(truth, m) {
		l.lies.Add(1)
	}
}

func relay[Q, R any](l *liar, procedure string, honest func(context.Context, *connect.Request[Q]) (*connect.Response[R], error)) {
	l.calls.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, request *Q) (*R, error) {
		l.show(request)
		response, err := honest(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		l.show(response.Msg)
		return response.Msg, nil
	}))
}

func (l *liar) relayStream(honest service.NodeServiceClient) {
	const procedure = service.NodeServiceSubmitStreamProcedure
	l.calls.Handle(procedure, connect.NewBidiStreamHandler(procedure, func(ctx context.Context, down *connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse]) error {
		up := honest.SubmitStream(ctx)
		go func() {
			for request, err := down.Receive(); err == nil && up.Send(request) == nil; {
				request, err = down.Receive()
			}
			_ = up.CloseRequest()
		}()
		reply, err := up.Receive()
		for ; err == nil; reply, err = up.Receive() {
			if l.show(reply); down.Send(reply) != nil {
				break
			}
		}
		return err
	}))
}
