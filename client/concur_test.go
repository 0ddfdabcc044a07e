package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

var (
	named = client.Query{Application: apitest.Notes, Call: format.EncodeCall("total")}
	// A starved node may refuse a read, and each refusal costs a wait of After.
	patiently = client.ReadOptions{Route: client.Route{Entry: []int{0}, Retry: client.Retry{After: 2 * time.Second, Tries: 1000}}}
)

func (l *liar) DryRun(ctx context.Context, r *connect.Request[apiv1.DryRunRequest]) (*connect.Response[apiv1.DryRunResponse], error) {
	return relay(ctx, l, r, l.honest.DryRun)
}

func (n *network) clientOf(endpoints ...client.Endpoint) *client.Client {
	c := must.Get(client.New(client.Config{Genesis: n.Genesis, Endpoints: endpoints}))
	n.t.Cleanup(c.Close)
	return c
}

// answering returns a network at height 4 whose first validator answers every query with "lie", and the others with "true".
func answering(t *testing.T, others apitest.Health) *network {
	n, _ := written(t)
	others.Answer = []byte("true")
	for _, node := range n.nodes {
		node.Set(others)
	}
	n.nodes[0].Set(apitest.Health{Answer: []byte("lie")})
	return n
}

const trueToTypeScript = `^{"unverified":"74727565","height":4,"confirmed":true}$`

func wantTrue(t *testing.T, c *client.Client, q client.Query) {
	t.Helper()
	if a, err := c.Query(t.Context(), q, patiently); err != nil || string(a.Value) != "true" || a.Height != 4 || a.Agreement != client.OfAThird {
		t.Errorf("got %+v, %v", a, err)
	}
}

func TestOneNodeCannotForgeAReadThatHasNoProof(t *testing.T) {
	t.Parallel()
	n, key := answering(t, apitest.Health{}), note("a")
	key.Unproven = true
	wantTrue(t, n.client(), key)
	wantTrue(t, n.client(), named)
	ts.Concludes(t, trueToTypeScript, n.Genesis, 0, ts.Question{"query", named.Application, named.Call})
}

func TestOneNodeCannotAnswerAQueryThatOthersReject(t *testing.T) {
	t.Parallel()
	n, _ := written(t)
	n.nodes[0].Set(apitest.Health{Answer: []byte("lie")})
	if a, err := n.client().Query(t.Context(), named, patiently); !refusedWith(err, apiv1.ErrorCode_ERROR_CODE_QUERY_REJECTED) {
		t.Errorf("got %+v, %v", a, err)
	}
	ts.Concludes(t, `^Refused`, n.Genesis, 0, ts.Question{"query", named.Application, named.Call})
}

// The others read only their newest state, as a busy ABCI application does.
func TestAQueryIsAgreedThoughTheFirstHeightCannotBeRead(t *testing.T) {
	t.Parallel()
	n := answering(t, apitest.Health{})
	for i := 1; i < len(n.nodes); i++ {
		n.nodes[i].Set(apitest.Health{Answer: []byte("true"), Skipped: func(h format.Height) bool { return h == 1 }})
		_, n.Genesis.Validators[i].API = serveLiar(t, n.nodes[i].Service, lie(func(r *apiv1.QueryRequest) { r.Height = min(r.Height, 1) }))
	}
	wantTrue(t, n.client(), named)
	ts.Concludes(t, trueToTypeScript, n.Genesis, 0, ts.Question{"query", named.Application, named.Call})
}

func TestAQueryThatOnlyOneValidatorAnswersIsUndecided(t *testing.T) {
	t.Parallel()
	n := answering(t, apitest.Health{Application: errors.New("down")})
	briefly := client.ReadOptions{Route: client.Route{Entry: []int{0}, Retry: client.Retry{After: time.Second, Tries: 2}}}
	if a, err := n.client().Query(t.Context(), named, briefly); !errors.Is(err, client.ErrGaveUp) {
		t.Errorf("got %+v, %v", a, err)
	}
	ts.Concludes(t, `^Unanswered`, n.Genesis, 0, ts.Question{"query", named.Application, named.Call, 0, ts.Briefly})
}

func TestAPrunedHeightIsQueriedOnlyAtANodeThatItsUserHasNamed(t *testing.T) {
	t.Parallel()
	n := answering(t, apitest.Health{Kept: 3})
	past := patiently
	past.Height = 2
	if a, err := n.client().Query(t.Context(), named, past); !refusedWith(err, apiv1.ErrorCode_ERROR_CODE_PRUNED) {
		t.Errorf("a validator's word gives %+v, %v", a, err)
	}
	ts.Concludes(t, `^Refused: .*too few validators keep`, n.Genesis, 0, ts.Question{"query", named.Application, named.Call, 2})

	n.nodes[0].Set(apitest.Health{Kept: 3})
	archive := n.Serve(0, nil)
	archive.Set(apitest.Health{Answer: []byte("true")})
	endpoints, urls := append(client.EndpointsOf(n.Genesis.Roster()), client.Endpoint{URL: archive.URL}), []string{}
	if a, err := n.clientOf(endpoints...).Query(t.Context(), named, past); err != nil || string(a.Value) != "true" || a.Agreement != client.OfEndpoints {
		t.Errorf("an archive's word gives %+v, %v", a, err)
	}
	for _, endpoint := range endpoints {
		urls = append(urls, endpoint.URL)
	}
	for _, urls := range [][]string{urls, urls[len(n.nodes):]} {
		ts.Concludes(t, `"74727565","height":2,"confirmed":false`, n.Genesis, 0, ts.Question{"query", named.Application, named.Call, 2, 120_000, urls})
	}
}

// A validator's endpoint stays after the council has removed it, and is no archive that the user has named.
func TestARemovedValidatorDoesNotPassForAnArchive(t *testing.T) {
	t.Parallel()
	n := answering(t, apitest.Health{Kept: 3})
	c := n.client()
	c.Disempower(0)
	past := patiently
	past.Height = 2
	if a, err := c.Query(t.Context(), named, past); !refusedWith(err, apiv1.ErrorCode_ERROR_CODE_PRUNED) {
		t.Errorf("got %+v, %v", a, err)
	}
}

func TestADryRunIsAgreedBetweenANearAndAFarNode(t *testing.T) {
	t.Parallel()
	n, _ := written(t)
	n.corrupt(t, lie(func(*apiv1.DryRunRequest) { time.Sleep(3 * pace) }))
	n.Produce(pace)
	validators := client.EndpointsOf(n.Genesis.Roster())
	c := n.clientOf(validators[1], validators[0])
	if _, err := c.DryRun(t.Context(), bundle, patiently); err != nil {
		t.Error(err)
	}
}

func TestOneNodeCannotForgeADryRun(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(*apiv1.DryRunResponse){
		"outcome": func(r *apiv1.DryRunResponse) {
			r.Outcome = &apiv1.Outcome{Status: apiv1.Outcome_STATUS_REJECTED, Code: "funds"}
		},
		"purse":  func(r *apiv1.DryRunResponse) { r.Legs[1].Purse = format.Purse{}.WithAmount("USD", 9).Append(nil) },
		"writes": func(r *apiv1.DryRunResponse) { r.Legs[1].Writes = nil },
	} {
		t.Run(name, func(t *testing.T) {
			n, _ := written(t)
			n.corrupt(t, lie(forge))
			wantTrueTrace(t, n)
		})
	}
}

// At first each node stands at a height of its own, with another balance.
func TestADryRunIsAskedAgainUntilNodesAgree(t *testing.T) {
	t.Parallel()
	n, _ := written(t)
	for i, node := range n.nodes {
		var asked atomic.Bool
		_, n.Genesis.Validators[i].API = serveLiar(t, node.Service, func(m proto.Message) {
			if r, ok := m.(*apiv1.DryRunResponse); ok && !asked.Swap(true) {
				r.Legs[1].Purse = format.Purse{}.WithAmount("USD", uint64(2+i)).Append(nil)
			}
		})
	}
	wantTrueTrace(t, n)
}

func wantTrueTrace(t *testing.T, n *network) {
	t.Helper()
	trace, err := n.client().DryRun(t.Context(), bundle, patiently)
	if err != nil || trace.Outcome.Status != format.Applied || trace.Legs[1].Purse.Amount("USD") != 1 || len(trace.Legs[1].Writes) != 1 || trace.Agreement != client.OfAThird {
		t.Errorf("got %+v, %v", trace, err)
	}
}
