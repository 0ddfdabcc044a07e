package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func (l *liar) GetLinks(ctx context.Context, r *connect.Request[apiv1.GetLinksRequest]) (*connect.Response[apiv1.GetLinksResponse], error) {
	return relay(ctx, l, r, l.honest.GetLinks)
}

// amended returns a network whose first charter is in force, and whose second, with the last operator, is pending.
func amended(t *testing.T) *network {
	n := newNetwork(t, 1, 1, 1, 1)
	n.Adopt(0, 1, 2)
	for range genesis.FirstNotice {
		n.Commit(apitest.Plan{})
	}
	n.Adopt(3)
	return n
}

func TestTermsBeforeTheFirstCharterStarts(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	c := n.client()
	n.Adopt(0, 1)
	if terms := must.Get(c.Terms(t.Context(), client.ReadOptions{})); terms.InForce.Adopted() || terms.Pending != nil {
		t.Errorf("after two votes of four, the terms are %+v", terms)
	}
	if votes := must.Get(c.Votes(t.Context(), client.ReadOptions{})); len(votes.For) != 1 {
		t.Errorf("the votes are %+v", votes)
	}
	if row, _, err := c.Row(t.Context(), format.Address{}, client.ReadOptions{}); row != nil || err != nil {
		t.Errorf("the public's row is %+v, %v", row, err)
	}
	announced := n.Adopt(2)
	if terms := must.Get(c.Terms(t.Context(), client.ReadOptions{})); terms.InForce.Adopted() || terms.Pending.Start != announced+genesis.FirstNotice {
		t.Errorf("after three, the terms are %+v", terms)
	}
	if row, height, err := c.Row(t.Context(), format.Address{}, client.ReadOptions{}); row == nil || height != announced {
		t.Errorf("the public's row is %+v at height %d, %v", row, height, err)
	}
}

func TestNoNodeCanHideOrForgeACharter(t *testing.T) {
	// usurp replaces the last link by one whose charter has another council, and which some validators sign.
	usurp := func(signers ...int) func(proto.Message) {
		g := newNetwork(t, 1, 1, 1, 1).Genesis
		return lie(func(r *apiv1.GetLinksResponse) {
			link := must.Get(format.ParseLink(r.Links[1]))
			charter := must.Get(genesis.ParseCharter(link.Charter))
			charter.Council = format.Address{1}
			if link.Charter = charter.Encode(); signers != nil {
				m := &format.Manifest{Height: format.Height(r.Height), Node: format.SubBlock{Root: format.NodeRoot(link.Head, charter.Hash())}}
				m.Root = m.CombinedRoot()
				link.Certificate = certificatetest.Sign(g, m, 1, signers...)
			}
			r.Links[1] = link.Encode()
		})
	}
	for name, forge := range map[string]func(proto.Message){
		"another charter": usurp(),
		"no quorum":       usurp(0, 1),
		"no links":        lie(func(r *apiv1.GetLinksResponse) { r.Links = nil }),
		"not the first":   lie(func(r *apiv1.GetLinksResponse) { r.Links = r.Links[1:] }),
		"not the last":    lie(func(r *apiv1.GetLinksResponse) { r.Links = r.Links[:len(r.Links)-1] }),
		"the first twice": lie(func(r *apiv1.GetLinksResponse) { r.Links[1] = r.Links[0] }),
		"no hashes":       lie(func(r *apiv1.GetLinksResponse) { r.Links, r.NodeHashes = nil, nil }),
		"hashes for a head": lie(func(r *apiv1.GetLinksResponse) {
			r.Links, r.NodeHashes, r.Head = nil, nil, append([]byte{'N'}, r.NodeHashes...)
		}),
		"an older hash": lie(func(r *apiv1.GetLinksResponse) {
			first := format.Sum(must.Get(format.ParseLink(r.Links[0])).Charter)
			r.Links, r.NodeHashes = r.Links[:1], append(r.NodeHashes[:len(first)], first[:]...)
		}),
	} {
		t.Run(name, func(t *testing.T) {
			n := amended(t)
			n.corrupt(t, forge)
			var setbacks []client.Setback
			c := n.client(n.endpoints()...) // A client that is given its endpoints fetches no links by itself, before the liar is asked.
			terms, err := c.Terms(t.Context(), client.ReadOptions{Route: fromFirst, Setback: func(s client.Setback) { setbacks = append(setbacks, s) }})
			if err != nil || len(setbacks) != 1 || !errors.Is(setbacks[0].Err, client.ErrUnverifiable) {
				t.Fatalf("got %v after %v", err, setbacks)
			}
			if c := terms.Pending; !terms.InForce.Adopted() || c.Council != (format.Address{}) || c.Operators[3].Key != format.AddressOf(apitest.Key) {
				t.Errorf("the pending charter is %+v", c)
			}
			n.corrupt(t, lie(func(r *apiv1.GetLinksResponse) {
				if len(r.Links) == 2 {
					forge(r)
				} else {
					r.Links = nil // That client asks on until it gets no more.
				}
			}))
			n.tellTypeScript(t, "sync")
		})
	}
}

func TestLinksComeInPages(t *testing.T) {
	slowtest.SkipIfShort(t)
	const validators, quorum = 130, 87
	chain := apitest.NewChain(t, slices.Repeat([]int64{1}, validators)...)
	node := chain.Serve(0, nil)
	chain.Genesis.Validators[0].API = node.URL
	for validator := range validators {
		chain.Adopt(validator)
		for i := 1; i < genesis.FirstNotice && validator+1 >= quorum; i++ {
			chain.Commit(apitest.Plan{})
		}
	}
	page := must.Get(node.Service.GetLinks(t.Context(), connect.NewRequest(new(apiv1.GetLinksRequest)))).Msg.GetLinks()
	c, began := must.Get(client.New(client.Config{Genesis: chain.Genesis, Retry: client.Retry{After: time.Minute}})), time.Now()
	defer c.Close()
	terms := must.Get(c.Terms(t.Context(), client.ReadOptions{}))
	t.Logf("%d links of %d bytes took %v", len(c.Charters()), len(page[0]), time.Since(began))
	if got := len(c.Charters()); got != validators-quorum+1 || got <= len(page) || slices.Contains(terms.InForce.Operators, genesis.Operator{}) {
		t.Errorf("there are %d charters, of which %d fit in a page", got, len(page))
	}
}
