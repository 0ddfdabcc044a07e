package api_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

func TestARemovedOriginKeepsNeitherItsStreamNorItsLeave(t *testing.T) {
	const origin = "https://office.example"
	chain, node := start(t)
	node.Server.SetOrigins([]string{origin})
	preflight := must.Get(http.NewRequest(http.MethodOptions, node.URL+apiv1connect.NodeServiceSubmitProcedure, nil))
	preflight.Header = http.Header{"Origin": {origin}, "Access-Control-Request-Method": {"POST"}}
	response := must.Get(chain.HTTPClient().Do(preflight))
	if response.Body.Close(); response.Header.Get("Access-Control-Max-Age") != "2" {
		t.Errorf("a browser may go on for %s s", response.Header.Get("Access-Control-Max-Age"))
	}

	chain.Commit(apitest.Plan{})
	request := connect.NewRequest(&apiv1.StreamMegablocksRequest{FromHeight: 1})
	request.Header().Set("Origin", origin)
	stream := must.Get(node.Service.StreamMegablocks(t.Context(), request))
	for range 3 {
		node.Server.SetOrigins([]string{origin})
		if chain.Commit(apitest.Plan{}); !stream.Receive() {
			t.Fatalf("the same list has ended the stream: %v", stream.Err())
		}
	}
	node.Server.SetOrigins(nil)
	for heights := 0; stream.Receive(); heights++ {
		if chain.Commit(apitest.Plan{}); heights == 1000 {
			t.Fatal("the stream goes on")
		}
	}
}
