package api_test

import (
	"bytes"
	"context"
	"runtime"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A value of two bytes takes about fifty on its way to being text.
func TestAnApplicationCannotMakeMuchOfAnAnswerInText(t *testing.T) {
	_, node := start(t)
	one := format.EncodeCall("a", format.Uint(0))[len(format.EncodeCall("a")):]
	answer := bytes.Repeat(one, 4<<20/len(one))
	node.Set(apitest.Health{Answer: answer})
	request := &apiv1.QueryRequest{Application: apitest.Notes, Question: &apiv1.QueryRequest_CallText{CallText: "all"}}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	response := must.Get(node.Service.Query(t.Context(), connect.NewRequest(request)))
	runtime.ReadMemStats(&after)
	if ratio := int(after.TotalAlloc-before.TotalAlloc) / len(answer); ratio > 16 || !bytes.Equal(response.Msg.GetValue(), answer) {
		t.Errorf("the node and its client allocated %d bytes for each of the answer's", ratio)
	}
}

// Each application's writes are held until the dry run ends, whichever leg is its.
func TestDryRunsTakeTurnsAtEveryApplicationThatTheyUse(t *testing.T) {
	chain, node := start(t)
	hang := make(chan struct{})
	defer close(hang)
	node.Set(apitest.Health{Hang: hang})
	var refused atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	const each = 4 // what one connection may run
	for _, first := range []string{apitest.Notes, apitest.Sink} {
		request := &apiv1.DryRunRequest{Transaction: chain.Sign(0, 5, format.Leg{App: first}, sink).Bytes}
		for range each {
			go func() {
				if _, err := node.Service.DryRun(ctx, connect.NewRequest(request)); connect.CodeOf(err) == connect.CodeResourceExhausted {
					refused.Add(1)
				}
			}()
		}
	}
	apitest.Await(t, "all run or are refused", func() bool { return node.Hanging.Load()+refused.Load() == 2*each })
	if running := node.Hanging.Load(); running > each {
		t.Errorf("%d dry runs of one connection use one application at once", running)
	}
}

// Each may bring an answer of 4 MiB.
func TestAnApplicationIsAskedFewQueriesAtOnce(t *testing.T) {
	const connections, each, most = 4, 4, 8
	_, node := start(t)
	hang := make(chan struct{})
	defer close(hang)
	node.Set(apitest.Health{Hang: hang})
	request := &apiv1.QueryRequest{Application: apitest.Notes, Question: &apiv1.QueryRequest_CallText{CallText: "all"}}
	var ended atomic.Int64
	for range connections {
		service := apiv1connect.NewNodeServiceClient(oneConnection(t, node, 0), node.URL)
		for range each {
			go func() {
				_, _ = service.Query(t.Context(), connect.NewRequest(request))
				ended.Add(1)
			}()
		}
	}
	apitest.Await(t, "all run or are refused", func() bool { return node.Hanging.Load()+ended.Load() == connections*each })
	if running := node.Hanging.Load(); running == 0 || running > most {
		t.Errorf("%d queries run at once", running)
	}
}
