package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/lane"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A client that took a true refusal for a lie would shun one honest node after another,
// and with them hold up all its other requests.
func TestTrueRefusalsMakeNoLiars(t *testing.T) {
	half := format.Leg{App: apitest.Sink, Call: make([]byte, format.MaxBundleCallBytes/2+1)}
	n := newNetwork(t, 1, 1, 1, 1)
	route := client.Route{Retry: client.Retry{Tries: 4}}
	r := begin(t, n.client(), route, client.Transaction{Key: apitest.Key, Legs: []format.Leg{half, half}})
	if <-r.done; !refusedWith(r.err, apiv1.ErrorCode_ERROR_CODE_TOO_LARGE) || len(r.setbacks) != 1 {
		t.Errorf("too large: got %v after %d setbacks", r.err, len(r.setbacks))
	}
	route.Retry.After = time.Second // It waits that long after each of these refusals.
	r = begin(t, n.client(), route, client.Transaction{Key: apitest.Key, Legs: []format.Leg{sink, {App: "nothing"}}})
	if <-r.done; !errors.Is(r.err, client.ErrGaveUp) {
		t.Errorf("an unknown application: got %v", r.err)
	}
	for _, s := range r.setbacks {
		if errors.Is(s.Err, client.ErrUnverifiable) {
			t.Errorf("an unknown application: %v", s.Err)
		}
	}
}

// The client checks only the codes that blame a transaction. A liar must not get the
// same message across by the hint beside another code.
func TestAHintCannotBlameTheTransaction(t *testing.T) {
	for _, code := range []apiv1.ErrorCode{apiv1.ErrorCode_ERROR_CODE_BACKLOG, apiv1.ErrorCode_ERROR_CODE_INTERNAL, 999} {
		n := newNetwork(t, 1, 1, 1, 1)
		n.corrupt(t, lie(func(r *apiv1.SubmitStreamResponse) {
			r.Refusals = []*apiv1.Refusal{{Ordinals: []uint64{0}, Error: &apiv1.Error{Code: code, Retry: apiv1.Retry_RETRY_NEVER}}}
		}))
		r := begin(t, n.client(), client.Route{Entry: []int{0}, Retry: client.Retry{Tries: 1}}, single)
		<-r.done
		if refusal, ok := errors.AsType[*client.Error](r.err); ok && refusal.Retry == apiv1.Retry_RETRY_NEVER {
			t.Errorf("%v: the caller is told that the request is at fault, and %d such await a height", code, n.Offered())
		}
		ts.Concludes(t, `^Unsettled: .*Unanswered`, n.Genesis, 0, ts.Question{"send", n.Sign(1, 5, sink).Bytes, ts.Briefly})
	}
}

// The client knows two validators of four. Those that do not call the sender unfunded are busy.
func TestOneValidatorCannotEndAPaymentAsUnfunded(t *testing.T) {
	t.Parallel()
	unfunded := &execute.TurnedAwayError{Outcome: format.Outcome{Status: format.Refused, Code: format.CodeUnfunded}}
	submit := func(second error, tries int) error {
		n := newNetwork(t, 1, 1, 1, 1)
		n.nodes[0].Set(apitest.Health{Lane: unfunded})
		n.nodes[1].Set(apitest.Health{Lane: second})
		n.Genesis.Validators[2].API, n.Genesis.Validators[3].API = "", ""
		c := must.Get(client.New(client.Config{Genesis: n.Genesis}))
		defer c.Close()
		route := client.Route{Entry: []int{0}, Retry: client.Retry{After: 50 * time.Millisecond, Tries: tries}}
		r := begin(t, c, route, n.Sign(0, 5, sink).Bytes)
		<-r.done
		return r.err
	}
	if err := submit(new(lane.OverloadedError), 10); !strings.HasPrefix(fmt.Sprint(err), "gave up after 10 attempts") {
		t.Errorf("on one validator's word: %v", err)
	}
	if err := submit(unfunded, 1000); !refusedWith(err, apiv1.ErrorCode_ERROR_CODE_UNFUNDED) || strings.Contains(err.Error(), "1000 attempts") {
		t.Errorf("on the word of two: %v", err)
	}
}

// One node says that the query is at fault, and the others cannot answer just now.
func TestAReadThatGivesUpPassesOnNoUnconfirmedRefusal(t *testing.T) {
	n, _ := written(t)
	for name, tries := range map[string]int{"the tries run out": 1, "the caller leaves": 20} {
		c := must.Get(client.New(client.Config{Genesis: n.Genesis}))
		defer c.Close()
		for other := 1; other < len(n.nodes); other++ {
			n.nodes[other].Set(apitest.Health{Application: execute.ErrDissenting})
			once := client.Route{Entry: []int{other}, Retry: client.Retry{Tries: 1}}
			_, _ = c.Query(t.Context(), note("a"), client.ReadOptions{Route: once}) // it is avoided from now on
		}
		n.nodes[0].Set(apitest.Health{Application: protocol.ErrBadQuery})
		ctx, leave := context.WithCancel(t.Context())
		defer leave()
		o := client.ReadOptions{Route: client.Route{Entry: []int{0}, Retry: client.Retry{Tries: tries}}, Setback: func(client.Setback) { leave() }}
		if _, err := c.Query(ctx, note("a"), o); err == nil || refusedWith(err, apiv1.ErrorCode_ERROR_CODE_QUERY_REJECTED) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	ts.Concludes(t, `^Unanswered`, n.Genesis, 0, ts.Question{"read", apitest.Notes, [][]byte{note("a").Key}, 0, ts.Briefly})
}

// All streams take turns at verifying certificates, and a liar has any number of true ones.
func TestAStreamCannotBringMoreHeightsThanItWasSentTransactions(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	var unasked []*apiv1.Settlement
	for range 3 {
		n.Commit(apitest.Plan{})
		certificate := must.Get(n.History.Certificate(n.Height()))
		unasked = append(unasked, &apiv1.Settlement{Height: uint64(certificate.Height), Certificate: certificate.Bytes})
	}
	n.corrupt(t, func(m proto.Message) {
		if r, ok := m.(*apiv1.SubmitStreamResponse); ok {
			r.Settlements = unasked
			r.Refusals = []*apiv1.Refusal{{Ordinals: []uint64{0}, Error: &apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_BACKLOG}}}
		}
	})
	r := begin(t, n.client(), client.Route{Entry: []int{0}, Retry: client.Retry{Tries: 1}}, single)
	if <-r.done; !errors.Is(r.err, client.ErrUnverifiable) {
		t.Errorf("got %v", r.err)
	}
}

// An application's fault is the same on every node. If they passed it on, the client would
// take them all for liars, and have nowhere to send the payments of other applications.
func TestAnApplicationsFalseProofMakesNoLiars(t *testing.T) {
	n, _ := written(t)
	for _, node := range n.nodes {
		node.Set(apitest.Health{Answer: []byte("unproven")})
	}
	once := client.ReadOptions{Route: client.Route{Retry: client.Retry{Tries: 1}}}
	if _, err := n.client().Query(t.Context(), note("a"), once); !refusedWith(err, apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE) {
		t.Errorf("got %v", err)
	}
}

// A refuser is a node that refuses every query in the same words.
type refuser struct {
	apiv1connect.NodeServiceClient
	code apiv1.ErrorCode
	text string
}

func (r refuser) Query(context.Context, *connect.Request[apiv1.QueryRequest]) (*connect.Response[apiv1.QueryResponse], error) {
	err := connect.NewError(connect.CodeInvalidArgument, errors.New(r.text))
	err.AddDetail(must.Get(connect.NewErrorDetail(&apiv1.Error{Code: r.code, Message: r.text})))
	return nil, err
}

// Each validator in turn is asked first, and the liar is the last. With three, any two are over a third.
func TestALiarCannotChooseWhyAReadIsRefused(t *testing.T) {
	const rejected, malformed = apiv1.ErrorCode_ERROR_CODE_QUERY_REJECTED, apiv1.ErrorCode_ERROR_CODE_MALFORMED
	down := refuser{code: apiv1.ErrorCode_ERROR_CODE_CATCHING_UP}
	for name, c := range map[string]struct {
		nodes [3]refuser
		code  apiv1.ErrorCode // none if the read is to give up
		text  string
	}{
		"another code":         {[3]refuser{{nil, rejected, "true"}, {nil, rejected, "true"}, {nil, malformed, "true"}}, rejected, "true"},
		"other words":          {[3]refuser{{nil, rejected, "true"}, {nil, rejected, "true"}, {nil, rejected, "false"}}, rejected, "true"},
		"honest words differ":  {[3]refuser{{nil, rejected, "true"}, {nil, rejected, "also true"}, {nil, rejected, "false"}}, rejected, "too few confirm these words: "},
		"one word against one": {[3]refuser{{nil, rejected, "true"}, down, {nil, rejected, "false"}}, rejected, "too few confirm these words: "},
		"one code against one": {[3]refuser{{nil, rejected, "true"}, down, {nil, malformed, "false"}}, 0, ""},
	} {
		n := newNetwork(t, 1, 1, 1)
		for i, node := range c.nodes {
			node.NodeServiceClient = n.nodes[i].Service
			_, n.Genesis.Validators[i].API = serveLiar(t, node, func(proto.Message) {})
		}
		n.Commit(apitest.Plan{})
		for first := range c.nodes {
			o := client.ReadOptions{Height: 1, Route: client.Route{Entry: []int{first}, Retry: client.Retry{Tries: 2}}}
			_, err := n.client().Query(t.Context(), note("a"), o)
			refusal, ok := errors.AsType[*client.Error](err)
			if c.code == 0 && (ok || !errors.Is(err, client.ErrGaveUp)) || c.code != 0 && (!ok || refusal.Code != c.code || !strings.HasPrefix(refusal.Message, c.text)) {
				t.Errorf("%s, asking %d first: got %v", name, first, err)
			}
		}
		want, q := "^Refused: QUERY_REJECTED: "+c.text, ts.Question{"read", apitest.Notes, [][]byte{note("a").Key}, 1}
		if c.code == 0 {
			want, q = "^Unanswered", append(q, ts.Briefly)
		}
		ts.Concludes(t, want, n.Genesis, 2, q)
	}
}
