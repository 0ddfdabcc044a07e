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
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/history/heights"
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
	asked := ts.Question{"history", q.Account[:], from.String()}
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
		ts.NotFooled(t, chain.Genesis, node.URL, url, asked)
	}
	_, url := serveLiar(t, node.Service, lie(func(r *apiv1.GetHistoryRequest) { r.Account = first.Sender().String() }))
	q.Account = format.Address{7}
	if _, err := openOnce(t, chain, url).History(t.Context(), q, client.ReadOptions{}); !errors.Is(err, client.ErrUnverifiable) {
		t.Errorf("another account's history gives %v", err)
	}
	ts.NotFooled(t, chain.Genesis, node.URL, url, ts.Question{"history", q.Account[:], from.String()})
}

func TestAHistoryHasNoBeginningOnANodeThatStillFetchesItsPast(t *testing.T) {
	chain := apitest.NewChain(t, 1)
	chain.Indexed = true
	q := client.HistoryQuery{Subject: format.Subject{Account: settle(chain, echo("skipped")).Sender()}}
	chain.Commit(apitest.Plan{})
	chain.Restore()
	node := chain.Serve(0, nil)
	node.Set(apitest.Health{Sought: heights.Of(heights.Range{Last: chain.Height()})})
	settle(chain, echo("held"))
	c := openOnce(t, chain, node.URL)
	wantRefusal := func() {
		t.Helper()
		page, err := c.History(t.Context(), q, client.ReadOptions{})
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED {
			t.Fatalf("%+v gives %+v, %v", q, page, err)
		}
	}
	wantRefusal()
	q.Cursor.Height = 1 // where a subscriber was when the node leapt
	wantRefusal()
	q.Cursor.Height, q.NewestFirst = 0, true
	page := must.Get(c.History(t.Context(), q, client.ReadOptions{}))
	if q.Cursor = page.Next; len(page.Entries) != 1 || page.Done {
		t.Fatalf("the newest page is %+v", page)
	}
	wantRefusal()
	node.Set(apitest.Health{}) // No peer has the rest.
	if page := must.Get(c.History(t.Context(), q, client.ReadOptions{})); !page.Done || page.Oldest != chain.Height() {
		t.Fatalf("the last page is %+v", page)
	}
}
