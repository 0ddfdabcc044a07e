package api_test

import (
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// Their requests together are larger than all that the node holds of requests.
func TestFullWatchesDoNotEndEachOther(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	chain.Indexed = true
	node := chain.Serve(0, nil)
	request := &apiv1.WatchRequest{Accounts: make([]byte, format.MaxWatchedAccounts*len(format.Address{})), FromHeight: uint64(chain.Height() + 1)}
	var watches []*connect.ServerStreamForClient[apiv1.WatchResponse]
	for range 2 {
		service := apiv1connect.NewNodeServiceClient(chain.HTTPClient(), node.URL)
		for range 120 {
			watch := must.Get(service.Watch(t.Context(), connect.NewRequest(request)))
			defer watch.Close()
			watch.ResponseHeader() // It waits until the watch has begun.
			watches = append(watches, watch)
		}
	}
	chain.Commit(apitest.Plan{})
	for i, watch := range watches {
		if !watch.Receive() {
			t.Fatalf("watch %d has ended: %v", i, watch.Err())
		}
	}
}
