package client_test

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/lane"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// hedgedFromFirst leaves all but the first attempt to the client.
var hedgedFromFirst = client.Route{Entry: []int{0}}

func (n *network) defaultClient() *client.Client {
	c, err := client.New(client.Config{Genesis: n.Genesis})
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(c.Close)
	return c
}

// No height commits until the transaction is offered, so only a hedge can get it there.
func TestAHedgeSendsTheSameBytes(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.nodes[0].Set(apitest.Health{Lose: true})
	r := begin(t, n.defaultClient(), hedgedFromFirst, single)
	n.commitOffered(1, apitest.Plan{})
	r.applied(t, 1)
}

func TestARefusedTransactionGoesElsewhere(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.nodes[0].Set(apitest.Health{Lane: &lane.OverloadedError{}})
	r := begin(t, n.defaultClient(), hedgedFromFirst, single)
	n.commitOffered(1, apitest.Plan{})
	r.applied(t, 1)
}

// hangOn makes the first validator sit on one kind of request until the test ends.
func hangOn[M proto.Message](t *testing.T, n *network) {
	n.corrupt(t, lie(func(M) { <-t.Context().Done() }))
}

func TestAReadDoesNotWaitOutASilentNode(t *testing.T) {
	n, _ := written(t)
	hangOn[*apiv1.QueryRequest](t, n)
	var attempts []int
	options := client.ReadOptions{
		Route:   hedgedFromFirst,
		Attempt: func(endpoint int) { attempts = append(attempts, endpoint) },
		Setback: func(s client.Setback) {
			if len(attempts) == 1 {
				t.Errorf("no other node was asked before: %v", s.Err)
			}
		},
	}
	if a, err := n.defaultClient().Query(t.Context(), note("a"), options); err != nil || a.Height != 4 || attempts[0] != 0 {
		t.Errorf("got %+v, %v from %v", a, err, attempts)
	}
}

// The verdict needs two witnesses. The lookups go on until the silent one is drawn.
func TestALookupDoesNotWaitOutASilentWitness(t *testing.T) {
	n := newNetwork(t, 3, 2, 2, 2)
	n.Commit(apitest.Plan{})
	hangOn[*apiv1.GetReceiptsRequest](t, n)
	c := n.defaultClient()
	for met := false; !met; {
		var attempts []int
		options := client.ReadOptions{
			Route:   client.Route{Entry: []int{1}},
			Attempt: func(endpoint int) { attempts = append(attempts, endpoint) },
			Setback: func(s client.Setback) {
				if errors.Is(s.Err, client.ErrSilent) && attempts[len(attempts)-1] == s.Endpoint {
					t.Errorf("nobody else was asked while %d was silent", s.Endpoint)
				}
			},
		}
		if fate, err := c.Lookup(t.Context(), format.ID{7: 9}, options); err != nil || !fate.Certain {
			t.Fatalf("got %+v, %v", fate, err)
		}
		met = slices.Contains(attempts, 0)
	}
}
