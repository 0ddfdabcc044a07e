package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// withKeys returns a network of the newest format, with histories. Each of its heights takes a second.
func withKeys(t *testing.T) *network {
	n := &network{Chain: apitest.NewChainOf(t, genesis.NewestFormat, 1, 1, 1, 1), t: t}
	n.Indexed = true
	for i := range n.Genesis.Validators {
		n.nodes = append(n.nodes, n.Serve(i, nil))
		n.Genesis.Validators[i].API = n.nodes[i].URL
	}
	n.Adopt(0, 1, 2, 3)
	n.pass(genesis.FirstNotice)
	return n
}

func (n *network) in(d time.Duration) time.Time { return time.Unix(int64(n.Height()), 0).Add(d) }

// order commits a height with a keyed payment.
func (n *network) order(plan apitest.Plan, key string, deadline time.Time, legs ...format.Leg) {
	d := format.Draft{Genesis: n.Genesis.Hash(), Expiry: n.Height() + 2, Legs: legs}
	d.Once.Key, d.NotAfter = key, deadline.UnixMilli()
	n.Offer(must.Get(d.Sign(apitest.Key)))
	n.Commit(plan)
}

// wantPayment asks both clients.
func (n *network) wantPayment(t *testing.T, key string, deadline time.Time, want client.PaymentState) {
	t.Helper()
	if fate := must.Get(n.client().Payment(t.Context(), payer, key, deadline, client.ReadOptions{Route: fromFirst})); fate.State != want {
		t.Errorf("%s at height %d is %s, want %s: %+v", key, n.Height(), fate.State, want, fate)
	}
	ts.Concludes(t, fmt.Sprintf(`^"%s"$`, want), n.Genesis, 0, ts.Question{"payment", payer[:], key, deadline.UnixMilli()})
}

func TestEveryCopyOfAKeyedPaymentLearnsOfTheOneThatPaid(t *testing.T) {
	t.Parallel()
	n := withKeys(t)
	n.Produce(pace)
	payment, deadline := single, n.in(100*time.Hour)
	payment.PayOnce("3f2b8c1e-7a54-4d0b-9c6e-1f0a2b3c4d5e", deadline)
	first := must.Get(n.client().Pay(t.Context(), payment))
	second := must.Get(n.client().Pay(t.Context(), payment))
	if first.State != client.Paid || second.State != client.Paid || second.Entry.ID != first.Entry.ID || second.Copy.Outcome.Code != format.CodeDuplicate {
		t.Errorf("the first is %+v, and the second %+v", first, second)
	}
	ts.Concludes(t, `^\["paid","`+first.Entry.ID.String()+`","rejected"\]$`, n.Genesis, 0, ts.Question{"pay", apitest.Sink, payment.Once.Key, deadline.UnixMilli()})
	ts.Concludes(t, `^\["paid","\w+","applied"\]$`, n.Genesis, 0, ts.Question{"pay", apitest.Sink, "another", deadline.UnixMilli()})

	payment.Memo = []byte("something else")
	if _, err := n.client().Pay(t.Context(), payment); !errors.Is(err, client.ErrOtherPayment) {
		t.Errorf("got %v", err)
	}
	ts.Concludes(t, "^OtherPayment", n.Genesis, 0, ts.Question{"pay", apitest.Notes, payment.Once.Key, deadline.UnixMilli()})
	payment.PayOnce("too late", time.UnixMilli(1))
	if fate := must.Get(n.client().Pay(t.Context(), payment)); fate.State != client.NotPaid || fate.Copy.Outcome.Code != format.CodeUntimely {
		t.Errorf("got %+v", fate)
	}
}

func TestAPaymentIsNotPaidOnlyOnceNoCopyCanRun(t *testing.T) {
	t.Parallel()
	n := withKeys(t)
	deadline := n.in(5 * time.Second)
	n.order(apitest.Plan{}, "rejected", deadline, client.Leg(apitest.Notes, "nonsense"))
	n.wantPayment(t, "rejected", deadline, client.NotPaid)
	n.wantPayment(t, "rejected", deadline.Add(time.Hour), client.PaymentOpen) // Its key is forgotten by then.
	n.wantPayment(t, "lost", deadline, client.PaymentOpen)

	// The application hangs beyond the deadline, and beyond the end of the key.
	n.order(apitest.Plan{Stall: true}, "waits", deadline, sink)
	for _, heights := range []int{10, 12 * 60} {
		for range heights {
			n.Commit(apitest.Plan{Stall: true})
		}
		n.wantPayment(t, "waits", deadline, client.PaymentOpen)
		n.wantPayment(t, "lost", deadline, client.NotPaid)
	}
	n.Commit(apitest.Plan{})
	n.wantPayment(t, "waits", deadline, client.Paid)
	c := n.client()
	fate := must.Get(c.Payment(t.Context(), payer, "waits", deadline, client.ReadOptions{}))
	if at := must.Get(c.TimeOf(t.Context(), fate.Entry.Receipt, client.ReadOptions{})); at.After(deadline) {
		t.Errorf("it took effect at %v, after %v", at, deadline)
	}
}

func TestNoPaymentIsCalledUnpaidBecauseItsHeightIsPruned(t *testing.T) {
	t.Parallel()
	n := withKeys(t)
	deadline := n.in(5 * time.Second)
	n.order(apitest.Plan{}, "paid", deadline, sink)
	n.pass(200)
	n.Prune()
	n.wantPayment(t, "paid", deadline, client.PaymentUnknown)
	n.wantPayment(t, "lost", deadline, client.NotPaid) // by the keys that are remembered
	n.pass(12 * 60)
	n.wantPayment(t, "paid", deadline, client.PaymentUnknown)
	n.wantPayment(t, "lost", deadline, client.PaymentUnknown)
}

func TestAKeyThatHasPaidStaysPaidBesideALaterRejection(t *testing.T) {
	t.Parallel()
	n := withKeys(t)
	n.order(apitest.Plan{}, "k", n.in(time.Second), sink)
	n.pass(12 * 60)
	later := n.in(time.Second)
	n.order(apitest.Plan{}, "k", later, client.Leg(apitest.Notes, "nonsense"))
	n.wantPayment(t, "k", later, client.Paid)
}

func TestOneNodeCannotHaveAPaymentCalledUnpaid(t *testing.T) {
	t.Parallel()
	n := withKeys(t)
	deadline := n.in(5 * time.Second)
	n.order(apitest.Plan{}, "paid", deadline, sink)
	n.order(apitest.Plan{Stall: true}, "waits", deadline, sink)
	hide := lie(func(r *apiv1.GetHistoryResponse) { r.Entries, r.Done = nil, true })
	deny := lie(func(r *apiv1.GetAccountResponse) {
		r.KeyUsed, r.Settled, r.TimeUnixMs = false, true, deadline.UnixMilli()+1
	})
	n.corrupt(t, func(m proto.Message) { hide(m); deny(m) })
	n.wantPayment(t, "paid", deadline, client.Paid)
	n.wantPayment(t, "waits", deadline, client.PaymentOpen)
	n.wantPayment(t, "unsent", deadline, client.PaymentOpen)

	alone := n.clientOf(client.Endpoint{URL: n.Genesis.Validators[0].API})
	if fate := must.Get(alone.Payment(t.Context(), payer, "paid", deadline, client.ReadOptions{})); fate.State != client.PaymentUnknown {
		t.Errorf("by the liar's word alone it is %+v", fate)
	}
}

func TestAForgottenKeyDoesNotPayAgain(t *testing.T) {
	t.Parallel()
	n := withKeys(t)
	n.order(apitest.Plan{}, "k", n.in(time.Second), sink)
	paid := n.Height()
	n.pass(12 * 60)
	n.Produce(pace)
	retry, c := single, n.defaultClient()
	retry.PayOnce("k", n.in(100*time.Hour))
	if fate := must.Get(c.Pay(t.Context(), retry)); fate.State != client.Paid || fate.Entry.Height != paid {
		t.Errorf("a retry with a new deadline is %+v", fate)
	}
	ts.Concludes(t, `^\["paid","\w+",null\]$`, n.Genesis, 0, ts.Question{"pay", apitest.Sink, "k", retry.NotAfter})
	if _, err := c.Submit(t.Context(), retry); !errors.As(err, new(*client.PaidError)) || client.OutlookOf(err) != client.NotSent {
		t.Errorf("submitted: %v", err)
	}
	signed := must.Get(c.Sign(retry))
	if _, err := c.SubmitSigned(t.Context(), signed); !errors.As(err, new(*client.PaidError)) {
		t.Errorf("as stored bytes: %v", err)
	}
	ts.Concludes(t, `^Unsettled: .*AlreadyPaid`, n.Genesis, 0, ts.Question{"send", signed.Bytes})

	// The search does not stop this one, which its application rejects.
	retry.Legs = []format.Leg{{App: apitest.Notes}}
	if fate, err := c.Pay(t.Context(), retry); !errors.Is(err, client.ErrOtherPayment) {
		t.Errorf("a key that has paid gives %+v, %v", fate, err)
	}
}

// A rowKeeper tells a member that the payer's row is out of its scope, and so is a history that has none of its trades.
type rowKeeper struct{ apiv1connect.NodeServiceClient }

func (rowKeeper) GetAccount(context.Context, *connect.Request[apiv1.GetAccountRequest]) (*connect.Response[apiv1.GetAccountResponse], error) {
	return nil, refusal(&apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_OUT_OF_SCOPE})
}

var ownTradesOnly = historian{serve: func(_ context.Context, _ *apiv1.GetHistoryRequest, honest func() (*apiv1.GetHistoryResponse, error)) (*apiv1.GetHistoryResponse, error) {
	if page, err := honest(); err != nil || len(page.Entries) > 0 {
		return page, err
	}
	return nil, refusal(&apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_OUT_OF_SCOPE})
}}

func TestTheSecondPartyOfATradeLearnsItsFateWithoutThePayersRow(t *testing.T) {
	t.Parallel()
	n := withKeys(t)
	deadline := n.in(5 * time.Second)
	n.order(apitest.Plan{}, "paid", deadline, sink)
	n.Offer(must.Get(format.Draft{Genesis: n.Genesis.Hash(), Expiry: n.Height() + 1, Legs: single.Legs, Sections: format.Sections{Reference: 1}}.Sign(apitest.Key)))
	n.pass(1)
	for i, node := range n.nodes {
		_, n.Genesis.Validators[i].API = serveLiar(t, historian{rowKeeper{node.Service}, ownTradesOnly.serve}, func(proto.Message) {})
	}
	n.wantPayment(t, "paid", deadline, client.Paid)
	n.wantPayment(t, "unsent", deadline, client.PaymentOpen)
	n.pass(10)
	n.wantPayment(t, "unsent", deadline, client.PaymentUnknown)
	if fate, err := n.client().Reference(t.Context(), payer, 1, client.ReadOptions{}); err != nil || fate.Entry == nil {
		t.Errorf("its own trade: %+v, %v", fate, err)
	}
	if fate, err := n.client().Reference(t.Context(), payer, 2, client.ReadOptions{}); !client.IsOutOfScope(err) {
		t.Errorf("another number: %+v, %v", fate, err)
	}
}

func TestAForgottenKeyDoesNotPayAgainOnceItsHeightIsPruned(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "a retry with a new deadline pays again once the key is forgotten and every endpoint has pruned its payment")
	n := withKeys(t)
	n.order(apitest.Plan{}, "k", n.in(time.Second), sink)
	paid := n.Height()
	n.pass(12 * 60)
	n.Prune()
	n.Produce(pace)
	retry := single
	retry.PayOnce("k", n.in(100*time.Hour))
	if fate, err := n.defaultClient().Pay(t.Context(), retry); err == nil && fate.State == client.Paid && fate.Entry.Height != paid {
		bug.Errorf("it has paid at heights %d and %d", paid, fate.Entry.Height)
	}
}
