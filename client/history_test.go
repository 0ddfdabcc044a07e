package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func (l *liar) GetHistory(ctx context.Context, r *connect.Request[apiv1.GetHistoryRequest]) (*connect.Response[apiv1.GetHistoryResponse], error) {
	return relay(ctx, l, r, l.honest.GetHistory)
}

func TestANodeCannotForgeRepeatOrReorderAHistory(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	chain.Indexed = true
	node := chain.Serve(0, nil)
	settle(chain, echo("before the cursor"))
	from := format.Cursor{Height: chain.Height() + 1}
	first, _ := settle(chain, echo("one")), settle(chain, echo("two"))
	honest := must.Get(client.New(client.Config{Genesis: chain.Genesis, Endpoints: []client.Endpoint{{URL: node.URL}}}))
	defer honest.Close()
	q := client.HistoryQuery{Subject: format.Subject{Account: first.Sender()}, Cursor: from}
	if page := must.Get(honest.History(t.Context(), q, client.ReadOptions{})); len(page.Entries) != 2 || !slices.Equal(page.Entries[0].Outputs, echoed("one")) {
		t.Fatalf("an honest node gives %+v", page)
	}
	type reply = *apiv1.GetHistoryResponse
	for name, forge := range map[string]func(reply){
		"reordered":         func(r reply) { slices.Reverse(r.Entries) },
		"repeated":          func(r reply) { r.Entries[1] = r.Entries[0] },
		"another's bytes":   func(r reply) { r.Entries[0].Transaction = r.Entries[1].Transaction },
		"without its value": func(r reply) { r.Entries[0].Receipt.Outputs = nil },
		"cursor held back":  func(r reply) { r.Next = from.String() },
		"cursor run ahead":  func(r reply) { r.Next = "1000" },
	} {
		_, url := serveLiar(t, node.Service, lie(forge))
		if _, err := openOnce(t, chain, url).History(t.Context(), q, client.ReadOptions{}); !errors.Is(err, client.ErrUnverifiable) {
			t.Errorf("%s: %v", name, err)
		}
	}
	_, url := serveLiar(t, node.Service, lie(func(r *apiv1.GetHistoryRequest) { r.Account = first.Sender().String() }))
	q.Account = format.Address{7}
	if _, err := openOnce(t, chain, url).History(t.Context(), q, client.ReadOptions{}); !errors.Is(err, client.ErrUnverifiable) {
		t.Errorf("another account's history gives %v", err)
	}
}
