package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/execute"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

func (l *liar) GetAccount(ctx context.Context, r *connect.Request[apiv1.GetAccountRequest]) (*connect.Response[apiv1.GetAccountResponse], error) {
	return relay(ctx, l, r, l.honest.GetAccount)
}

var payer = format.AddressOf(apitest.Key)

func referenced(reference uint64) client.Transaction {
	t := single
	t.Reference = reference
	return t
}

// paidOnce returns a network with histories, on which the payer has used reference 1.
func paidOnce(t *testing.T) *network {
	n := &network{Chain: apitest.NewChain(t, 1, 1, 1, 1), t: t}
	n.Indexed = true
	for i := range n.Genesis.Validators {
		n.nodes = append(n.nodes, n.Serve(i, nil))
		n.Genesis.Validators[i].API = n.nodes[i].URL
	}
	n.Adopt(0, 1, 2, 3)
	for range genesis.FirstNotice {
		n.Commit(apitest.Plan{})
	}
	draft := format.Draft{Genesis: n.Genesis.Hash(), Expiry: n.Height() + 1, Legs: single.Legs, Sections: format.Sections{Reference: 1}}
	n.Offer(must.Get(draft.Sign(apitest.Key)))
	n.Commit(apitest.Plan{})
	return n
}

// forgeRow has the first validator lie about a row. The others refuse to answer until it has.
func (n *network) forgeRow(t *testing.T, forge func(*format.Row)) *liar {
	forger := n.corrupt(t, lie(func(r *apiv1.GetAccountResponse) {
		row := must.Get(format.ParseRow(r.Row))
		forge(&row)
		r.Row = row.Append(nil)
	}))
	for i := 1; i < len(n.nodes); i++ {
		_, n.Genesis.Validators[i].API = serveLiar(t, latecomer{n.nodes[i].Service, forger}, func(proto.Message) {})
	}
	return forger
}

type latecomer struct {
	apiv1connect.NodeServiceClient
	after *liar
}

func (l latecomer) GetAccount(ctx context.Context, r *connect.Request[apiv1.GetAccountRequest]) (*connect.Response[apiv1.GetAccountResponse], error) {
	if l.after.lies.Load() == 0 {
		_, err := refuser{code: apiv1.ErrorCode_ERROR_CODE_OVERLOADED}.Query(ctx, nil)
		return nil, err
	}
	return l.NodeServiceClient.GetAccount(ctx, r)
}

func TestOneNodeCannotWidenAWaveOfReferences(t *testing.T) {
	n := paidOnce(t)
	forger := n.forgeRow(t, func(row *format.Row) { row.MaxRanges = format.MaxRanges })
	var (
		ts      []client.Transaction
		sending sync.WaitGroup
	)
	first := n.Height()
	for i := range 2 * format.DefaultRanges {
		tx := referenced(uint64(2 + i))
		tx.Sending = func(format.ID) {
			if i >= format.DefaultRanges && n.Height() == first {
				t.Errorf("reference %d is sent while the first %d are unsettled", tx.Reference, format.DefaultRanges)
			}
		}
		ts = append(ts, tx)
	}
	c := n.defaultClient()
	ctx, leave := context.WithCancel(t.Context())
	sending.Go(func() { _, _ = c.SubmitAll(ctx, ts) })
	apitest.Await(t, "a wave is admitted", func() bool { return n.Offered() >= format.DefaultRanges && forger.lies.Load() > 0 })
	time.Sleep(time.Second) // A slow machine can only hide the fault.
	leave()
	sending.Wait()
}

func TestOneNodeCannotChooseAnAccountsKeys(t *testing.T) {
	n := paidOnce(t)
	n.forgeRow(t, func(row *format.Row) { row.Lock = format.Address{1} })
	if lock, agreement, err := n.defaultClient().Lock(t.Context(), payer, client.ReadOptions{}); lock != payer || agreement != client.OfAThird {
		t.Errorf("got %s, %v, %v", lock, agreement, err)
	}
	alone := must.Get(client.New(client.Config{Genesis: n.Genesis, Endpoints: []client.Endpoint{{URL: n.Genesis.Validators[0].API}}}))
	defer alone.Close()
	if _, agreement, err := alone.Lock(t.Context(), payer, client.ReadOptions{}); err != nil || agreement != client.OfEndpoints {
		t.Errorf("from one endpoint: %v, %v", agreement, err)
	}
}

// The client hears the liars first, since the honest validator is down until they have all spoken.
func TestManySmallLiarsCannotEndAPaymentAsUnfunded(t *testing.T) {
	const liars = 9
	n := newNetwork(t, append(slices.Repeat([]int64{1}, liars), 100)...)
	for _, node := range n.nodes[:liars] {
		node.Set(apitest.Health{Lane: &execute.TurnedAwayError{Outcome: format.Outcome{Status: format.Refused, Code: format.CodeUnfunded}}})
	}
	c, done := n.client(), make(chan error, 1)
	n.nodes[liars].Set(apitest.Health{Lane: execute.ErrUnavailable})
	c.Start(t.Context(), client.Submission{
		Bytes: n.Sign(0, 5, sink).Bytes,
		Route: client.Route{Entry: []int{0}, Retry: client.Retry{After: 50 * time.Millisecond, Tries: 100_000}},
		Done:  func(_ *client.Receipt, err error) { done <- err },
	})
	unasked := func(node *apitest.Node) bool { return node.Submitted.Load() == 0 }
	apitest.Await(t, "every liar is asked, or an end", func() bool { return !slices.ContainsFunc(n.nodes[:liars], unasked) || len(done) > 0 })
	n.nodes[liars].Set(apitest.Health{})
	apitest.Await(t, "an admission or an end", func() bool { return n.Offered() > 0 || len(done) > 0 })
	n.Commit(apitest.Plan{})
	if err := <-done; err != nil {
		t.Error(err)
	}
}

// A validator that has pruned the entry answers just as the second liar does.
func TestOneNodeCannotHideWhatBecameOfAReference(t *testing.T) {
	for name, forge := range map[string]func(proto.Message){
		"no row":   lie(func(r *apiv1.GetAccountResponse) { r.Row = nil }),
		"no entry": lie(func(r *apiv1.GetHistoryResponse) { r.Entries, r.Done = nil, true }),
	} {
		n := paidOnce(t)
		n.corrupt(t, forge)
		if fate, err := n.client().Reference(t.Context(), payer, 1, client.ReadOptions{Route: fromFirst}); err != nil || fate.Entry == nil {
			t.Errorf("%s: got %+v, %v", name, fate, err)
		}
	}
}

// Before format 3 a reference's history leaves out both bundles. Ordering has rejected the later as a duplicate.
func TestAReferenceThatABundlesLegRejectedWithACodeOfOrderingIsFound(t *testing.T) {
	t.Parallel()
	n := paidOnce(t)
	var used format.ID
	for salt := range uint64(2) {
		draft := format.Draft{Genesis: n.Genesis.Hash(), Salt: salt, Expiry: n.Height() + 1, Legs: []format.Leg{sink, sink}, Sections: format.Sections{Reference: 2}}
		tx := must.Get(draft.Sign(apitest.Key))
		if n.Offer(tx); salt == 0 {
			used = tx.ID
		}
		n.Commit(apitest.Plan{Abort: "unauthorized"})
	}
	if fate, err := n.client().Reference(t.Context(), payer, 2, client.ReadOptions{}); err != nil || fate.Entry == nil || fate.Entry.ID != used {
		t.Errorf("got %+v, %v", fate, err)
	}
	ts.Concludes(t, used.String(), n.Genesis, 0, ts.Question{"userOf", payer[:], 2})
}
