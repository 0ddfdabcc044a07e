package client_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// The client cannot tell an application that does not exist from one whose charter it lacks, or that
// is installed before the expiry. Whoever has refused the bytes can still have them ordered.
func TestNoRefusalIsFinalForAnApplicationThatTheClientDoesNotKnow(t *testing.T) {
	for _, code := range []apiv1.ErrorCode{apiv1.ErrorCode_ERROR_CODE_MALFORMED, apiv1.ErrorCode_ERROR_CODE_UNKNOWN_APPLICATION} {
		n := newNetwork(t, 1, 1, 1, 1)
		n.corrupt(t, lie(func(r *apiv1.SubmitStreamResponse) {
			for _, refusal := range r.Refusals {
				refusal.Error.Code = code
			}
		}))
		route := client.Route{Entry: []int{0}, Retry: client.Retry{After: time.Hour, Tries: 1}}
		r := begin(t, n.client(), route, n.Sign(0, 5, format.Leg{App: "later"}).Bytes)
		<-r.done
		if _, final := errors.AsType[*client.Error](r.err); final || !errors.Is(r.err, client.ErrGaveUp) {
			t.Errorf("%v: got %v", code, r.err)
		}
		if lied := errors.Is(r.err, client.ErrUnverifiable); lied != (code == apiv1.ErrorCode_ERROR_CODE_MALFORMED) {
			t.Errorf("%v: the node is taken for a liar: %t", code, lied)
		}
	}
}

func TestNothingIsSentToAnApplicationThatNoCharterHas(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	c := n.client()
	tx := client.Transaction{Key: apitest.Key, Legs: []format.Leg{sink, {App: "nothing"}}, Sending: func(format.ID) { t.Error("it is sent") }}
	_, alone := c.Submit(t.Context(), tx)
	_, together := c.SubmitAll(t.Context(), []client.Transaction{tx})
	for _, err := range []error{alone, together} {
		if _, sent := errors.AsType[*client.SubmitError](err); sent || !refusedWith(err, apiv1.ErrorCode_ERROR_CODE_UNKNOWN_APPLICATION) {
			t.Errorf("got %v", err)
		}
	}
}

func TestAnApplicationIsNotDeniedWhileNoNodeCanProveTheCharter(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	c := n.client()
	for _, node := range n.nodes {
		node.Stop()
	}
	once := client.ReadOptions{Route: client.Route{Retry: client.Retry{Tries: 1}}}
	if _, err := c.Query(t.Context(), client.Query{Application: "later", Key: []byte("k")}, once); !errors.Is(err, client.ErrGaveUp) {
		t.Errorf("got %v", err)
	}
}
