package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestBothClientsRefuseACursorThatLeadsNowhere(t *testing.T) {
	t.Parallel()
	chain := apitest.NewChain(t, 1)
	chain.Indexed = true
	node := chain.Serve(0, nil)
	q := client.HistoryQuery{Subject: format.Subject{Account: settle(chain, echo("one")).Sender()}, Cursor: format.Cursor{Height: 1}}
	type reply = *apiv1.GetHistoryResponse
	for name, forge := range map[string]func(reply){
		"an index that no node takes": func(r reply) { r.Done, r.Next = false, fmt.Sprintf("%d.255.9.2147483648", r.Height) },
		"a part that no node takes":   func(r reply) { r.Done, r.Next = false, fmt.Sprintf("%d.256.0.0", r.Height) },
		"inside an undecided height":  func(r reply) { r.Done, r.Next = false, fmt.Sprintf("%d.255.9.9", r.Height+1) },
		"empty, and one step further": func(r reply) { r.Done, r.Next, r.Entries = false, "1.0.0.1", nil },
		"empty, and no further":       func(r reply) { r.Done, r.Next, r.Entries = false, "1", nil },
		"done before its end":         func(r reply) { r.Next, r.Entries = "1", nil },
	} {
		t.Run(name, func(t *testing.T) {
			_, url := serveLiar(t, node.Service, lie(forge))
			if _, err := openOnce(t, chain, url).History(t.Context(), q, client.ReadOptions{}); !errors.Is(err, client.ErrUnverifiable) {
				t.Error(err)
			}
			ts.NotFooled(t, chain.Genesis, node.URL, url, ts.Question{"history", q.Account[:], "1"})
		})
	}
}

func TestThePageAfterAnEmptyOneComesFromAnotherNode(t *testing.T) {
	t.Parallel()
	const heights = 100
	chain := apitest.NewChain(t, 1)
	chain.Indexed = true
	node := chain.Serve(0, nil)
	q := client.HistoryQuery{Subject: format.Subject{Account: settle(chain, echo("one")).Sender()}, NewestFirst: true}
	for chain.Height() < heights {
		chain.Commit(apitest.Plan{})
	}
	var drip *liar
	drip, url := serveLiar(t, node.Service, lie(func(r *apiv1.GetHistoryResponse) {
		r.Done, r.Next, r.Entries = false, fmt.Sprint(heights-drip.lies.Load()), nil
	}))
	c := must.Get(client.New(client.Config{Genesis: chain.Genesis, Endpoints: []client.Endpoint{{URL: url}, {URL: node.URL}}}))
	defer c.Close()
	// The node's lies are not the reader's pages: it is also asked as a witness.
	pages := 0
	for found := false; !found; pages++ {
		page := must.Get(c.History(t.Context(), q, client.ReadOptions{Route: fromFirst}))
		found, q.Cursor = len(page.Entries) > 0, page.Next
		time.Sleep(300 * time.Millisecond) // in which a probe would find the node sound
	}
	if lies := drip.lies.Load(); pages > heights/2 || lies == 0 {
		t.Errorf("the reader took %d pages, and one node gave %d empty ones", pages, lies)
	}
}
