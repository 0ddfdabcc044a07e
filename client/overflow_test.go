package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
)

// The first of two endpoints answers with one frame that overflows a stream's window.
func TestAnOverflowedWindowDoesNotHangTheClient(t *testing.T) {
	chain := apitest.NewChain(t, 1, 1, 1, 1)
	honest := chain.Serve(1, nil)
	liar := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	apitest.OverflowWindows(t, liar)
	c := must.Get(client.New(client.Config{
		Genesis:   chain.Genesis,
		Endpoints: []client.Endpoint{{URL: "http://" + liar.Addr().String()}, {URL: honest.URL}},
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := c.Megablock(ctx, true, client.ReadOptions{Route: client.Route{Entry: []int{0}}}); err != nil {
		t.Errorf("an honest node has the megablock: %v", err)
	}

	tx, done := chain.Sign(0, 5, apitest.Write("a", "b")), make(chan error, 1)
	chain.Offer(tx)
	chain.Commit(apitest.Plan{})
	c.Start(t.Context(), client.Submission{Bytes: tx.Bytes, Route: client.Route{Entry: []int{0}}, Done: func(_ *client.Receipt, err error) { done <- err }})
	if err := <-done; err != nil {
		t.Error(err)
	}
	closed := make(chan struct{})
	go func() { c.Close(); close(closed) }()
	select {
	case <-closed:
	case <-time.After(20 * time.Second):
		t.Error("the payment has its receipt, and Close does not return")
	}
}
