package client_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/app/protocol"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/execute"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func note(name string) client.Query {
	return client.Query{Application: apitest.Notes, Key: apitest.NoteKey(name)}
}

// written returns a network whose note "a" is "old" at height 2 and "new" at 4.
// The second write is ordered at height 3, and settles late beside a bundle.
func written(t testing.TB) (n *network, late *format.Tx) {
	n = newNetwork(t, 1, 1, 1, 1)
	n.Offer(n.Sign(0, 5, apitest.Write("a", "old")), n.Sign(0, 5, apitest.Write("b", "other")))
	n.Commit(apitest.Plan{})
	late = n.Sign(0, 5, apitest.Write("a", "new"))
	n.Offer(late)
	n.Commit(apitest.Plan{Stall: true})
	n.Offer(n.Sign(0, 5, sink, sink), n.Sign(0, 5, format.Leg{App: "nobody"}))
	n.Commit(apitest.Plan{})
	return n, late
}

func TestQuery(t *testing.T) {
	n, _ := written(t)
	c := n.client()
	for _, want := range []struct {
		name      string
		ask, at   format.Height
		value     []byte
		certified bool
	}{
		{"a", 0, 4, format.Text("new").Append(nil), true},
		{"a", 3, 3, format.Text("old").Append(nil), true},
		{"a", 1, 1, nil, true},
		{"nothing", 0, 4, nil, true},
		{"a", 0, 4, format.Text("new").Append(nil), false},
	} {
		q := note(want.name)
		q.Unproven = !want.certified
		got, err := c.Query(t.Context(), q, client.ReadOptions{Height: want.ask})
		if err != nil || got.Height != want.at || !bytes.Equal(got.Value, want.value) || (got.Certificate != nil) != want.certified {
			t.Errorf("%+v: got %+v, %v", want, got, err)
		}
	}
}

func TestReadGoesWhereTheApplicationIs(t *testing.T) {
	for _, fault := range []error{execute.ErrUnavailable, execute.ErrDissenting, protocol.ErrBadQuery} {
		n, _ := written(t)
		n.nodes[0].Set(apitest.Health{Application: fault})
		if _, err := n.client().Query(t.Context(), note("a"), client.ReadOptions{Route: fromFirst}); err != nil {
			t.Errorf("%v: %v", fault, err)
		}
	}
}

func TestRejectedQueryIsBelievedFromAThird(t *testing.T) {
	n, _ := written(t)
	setbacks := 0
	q := client.Query{Application: apitest.Notes, Call: format.EncodeCall("nonsense")}
	_, err := n.client().Query(t.Context(), q, client.ReadOptions{Setback: func(client.Setback) { setbacks++ }})
	if !refusedWith(err, apiv1.ErrorCode_ERROR_CODE_QUERY_REJECTED) || setbacks != 2 {
		t.Errorf("got %v from %d validators", err, setbacks)
	}
}

func TestForgedReadsAreCaught(t *testing.T) {
	type reader func(*client.Client, client.ReadOptions, *format.Tx) (right bool, err error)
	ctx := t.Context()
	var asked ts.Question // by the last reader
	query := func(c *client.Client, o client.ReadOptions, _ *format.Tx) (bool, error) {
		asked = ts.Question{"read", apitest.Notes, [][]byte{note("a").Key}, 0}
		a, err := c.Query(ctx, note("a"), o)
		return err == nil && bytes.HasSuffix(a.Value, []byte("new")), err
	}
	past := func(c *client.Client, o client.ReadOptions, _ *format.Tx) (bool, error) {
		o.Height, asked = 2, ts.Question{"read", apitest.Notes, [][]byte{note("a").Key}, 2}
		a, err := c.Query(ctx, note("a"), o)
		return err == nil && bytes.HasSuffix(a.Value, []byte("old")), err
	}
	roots := func(c *client.Client, o client.ReadOptions, _ *format.Tx) (bool, error) {
		asked = ts.Question{"roots"}
		r, err := c.Roots(ctx, o)
		return err == nil && r.Manifest.Height == 4, err
	}
	fate := func(c *client.Client, o client.ReadOptions, tx *format.Tx) (bool, error) {
		asked = ts.Question{"receipt", tx.ID}
		f, err := c.Lookup(ctx, tx.ID, o)
		return err == nil && f.State == client.Final && f.Receipt.ID == tx.ID, err
	}
	block := func(c *client.Client, o client.ReadOptions, tx *format.Tx) (bool, error) {
		asked = ts.Question{"megablock", 0}
		m, err := c.Megablock(ctx, true, o)
		return err == nil && m.Singles[0][0].Tx.ID == tx.ID && len(m.Bundles) == 1, err
	}
	model, _ := written(t)
	other := model.Sign(0, 5, apitest.Write("b", "other"))
	future := &format.Manifest{Height: 1000, Apps: make([]format.SubBlock, 2)}
	future.Root = future.CombinedRoot()

	for name, c := range map[string]struct {
		read  reader
		forge func(proto.Message)
	}{
		"value":        {query, lie(func(r *apiv1.QueryResponse) { r.Value = []byte("x") })},
		"proven value": {query, lie(func(r *apiv1.QueryResponse) { r.Value, r.Reads[0].Value = []byte("x"), []byte("x") })},
		"absence":      {query, lie(func(r *apiv1.QueryResponse) { r.Value, r.Reads[0].Value = nil, nil })},
		"no proof":     {query, lie(func(r *apiv1.QueryResponse) { r.Value, r.Reads = nil, nil })},
		"another key":  {query, lie(func(r *apiv1.QueryRequest) { r.Question = &apiv1.QueryRequest_KeyText{KeyText: "note b"} })},
		"absent key":   {query, lie(func(r *apiv1.QueryRequest) { r.Question = &apiv1.QueryRequest_KeyText{KeyText: "note z"} })},
		"stale":        {query, lie(func(r *apiv1.QueryRequest) { r.Height, r.MinHeight = 2, 0 })},
		"too new":      {past, lie(func(r *apiv1.QueryRequest) { r.Height = 4 })},
		"relabelled": {query, func(m proto.Message) {
			lie(func(r *apiv1.QueryRequest) { r.Height, r.MinHeight = 2, 0 })(m)
			lie(func(r *apiv1.QueryResponse) { r.Height = 4 })(m)
		}},
		"root":        {roots, lie(func(r *apiv1.GetRootsResponse) { r.CombinedRoot = format.Hash{}.String() })},
		"stale roots": {roots, lie(func(r *apiv1.GetRootsRequest) { r.Height, r.MinHeight = 2, 0 })},
		"no quorum": {roots, lie(func(r *apiv1.GetRootsResponse) {
			r.Height, r.CombinedRoot = 1000, future.Root.String()
			r.Certificate = &apiv1.Certificate{Encoding: certificatetest.Sign(model.Genesis, future, 1, 0, 1)}
		})},
		"another receipt": {fate, lie(func(r *apiv1.GetReceiptsRequest) { r.Ids[0] = other.ID.String() })},
		"stale fate": {fate, lie(func(r *apiv1.GetReceiptsResponse) {
			r.Fates[0] = &apiv1.Fate{Id: r.Fates[0].Id, State: apiv1.Fate_STATE_PENDING, Height: 3}
		})},
		"transcript": {block, lie(func(r *apiv1.GetMegablockResponse) { r.Megablock.Transcript = nil })},
		"results":    {block, lie(func(r *apiv1.GetMegablockResponse) { r.Megablock.Parts[0] = r.Megablock.Parts[1] })},
		"a short page": {block, lie(func(r *apiv1.GetMegablockResponse) {
			r.Megablock.Parts, r.Megablock.NextPart = r.Megablock.Parts[:2], 2
		})},
		"an empty page": {block, lie(func(r *apiv1.GetMegablockResponse) { r.Megablock.Parts = nil })},
		"an extra part": {block, lie(func(r *apiv1.GetMegablockResponse) {
			r.Megablock.Parts = append(r.Megablock.Parts, r.Megablock.Parts[2])
		})},
		"transaction":   {block, lie(func(r *apiv1.GetMegablockResponse) { r.Megablock.Parts[0].Segments[0].Transactions[0] = other.Bytes })},
		"hidden bundle": {block, lie(func(r *apiv1.GetMegablockResponse) { r.Megablock.Parts[2].Segments[0].Transactions[1] = nil })},
	} {
		t.Run(name, func(t *testing.T) {
			n, tx := written(t)
			n.corrupt(t, c.forge)
			var setbacks []client.Setback
			reader := n.client()
			right, err := c.read(reader, client.ReadOptions{Route: fromFirst, Setback: func(s client.Setback) { setbacks = append(setbacks, s) }}, tx)
			if !right || len(setbacks) != 1 || !errors.Is(setbacks[0].Err, client.ErrUnverifiable) || reader.Height() != 4 {
				t.Errorf("right: %v, %v, after %v, at height %d", right, err, setbacks, reader.Height())
			}
			n.tellTypeScript(t, asked...)
		})
	}
}

func TestReadsWithoutProofNeverGoBack(t *testing.T) {
	unproven := note("a")
	unproven.Unproven = true
	for name, read := range map[string]func(*client.Client, client.ReadOptions) error{
		"query": func(c *client.Client, o client.ReadOptions) error {
			_, err := c.Query(t.Context(), unproven, o)
			return err
		},
		"dry run": func(c *client.Client, o client.ReadOptions) error {
			_, err := c.DryRun(t.Context(), bundle, o)
			return err
		},
		"lookup": func(c *client.Client, o client.ReadOptions) error {
			_, err := c.Lookup(t.Context(), format.ID{7: 9}, o)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, _ := written(t)
			n.corrupt(t, lie(func(r *apiv1.QueryRequest) { r.Height, r.MinHeight = 4, 0 }))
			c, newest := n.client(), n.Commit(apitest.Plan{})
			if err := read(c, client.ReadOptions{Route: client.Route{Entry: []int{1}}}); err != nil {
				t.Fatal(err)
			}
			if a, err := c.Query(t.Context(), unproven, client.ReadOptions{Route: fromFirst}); err != nil || a.Height != newest {
				t.Errorf("after height %d, got %+v, %v", newest, a, err)
			}
		})
	}
}

func TestAnUnprovenAnswerCannotInventAHeight(t *testing.T) {
	n, _ := written(t)
	n.corrupt(t, lie(func(r *apiv1.QueryResponse) { r.Height = 1000 }))
	c, q := n.client(), note("a")
	q.Unproven = true
	if a, err := c.Query(t.Context(), q, client.ReadOptions{Route: fromFirst}); err != nil || a.Height != 4 || c.Height() != 4 {
		t.Errorf("got %+v, %v, and the client is at height %d", a, err, c.Height())
	}
}

func TestLookupOutvotesALiar(t *testing.T) {
	n, settled := written(t)
	pending, unsent := n.Sign(1, 5, sink), n.Sign(2, 5, sink)
	n.Offer(pending)
	n.Commit(apitest.Plan{Stall: true})
	n.corrupt(t, lie(func(r *apiv1.GetReceiptsResponse) {
		var id format.ID
		_ = id.UnmarshalText([]byte(r.Fates[0].Id))
		r.Fates[0], r.LapseSignature = &apiv1.Fate{Id: r.Fates[0].Id, State: apiv1.Fate_STATE_UNKNOWN, Height: 1000}, n.signLapse(id[:])
	}))
	// A lie that is thrown out, as for its signature, would never be outvoted.
	c, o := n.client(), client.ReadOptions{Route: fromFirst, Setback: func(s client.Setback) { t.Fatalf("a setback: %v", s.Err) }}
	for id, want := range map[format.ID]client.State{settled.ID: client.Final, pending.ID: client.Pending, unsent.ID: client.Unknown} {
		got, err := c.Lookup(t.Context(), id, o)
		if err != nil || got.State != want || !got.Certain || got.Height > 5 || got.Lapsed(id) != (want == client.Unknown) {
			t.Errorf("got %+v, %v; want %v", got, err, want)
		}
	}

	lonely, err := client.New(client.Config{Genesis: n.Genesis, Endpoints: []client.Endpoint{{URL: n.nodes[1].URL}}})
	if err != nil {
		t.Fatal(err)
	}
	defer lonely.Close()
	if got, err := lonely.Lookup(t.Context(), unsent.ID, client.ReadOptions{}); err != nil || got.Certain || got.Lapsed(unsent.ID) {
		t.Errorf("from a quarter of the power: got %+v, %v", got, err)
	}
	ts.Concludes(t, `"status":"applied"`, n.Genesis, 0, ts.Question{"receipt", settled.ID})
	ts.Concludes(t, `^"pending"`, n.Genesis, 0, ts.Question{"receipt", pending.ID})
	ts.Concludes(t, `^"lapsed"`, n.Genesis, 0, ts.Question{"receipt", unsent.ID})
}

func TestMegablocksResumeElsewhere(t *testing.T) {
	n, late := written(t)
	next := format.Height(1)
	for m, err := range n.client().Megablocks(t.Context(), true, client.ReadOptions{Height: next, Route: fromFirst}) {
		if err != nil || m.Height != next {
			t.Fatalf("got %v, %v; want height %d", m, err, next)
		}
		switch next++; m.Height {
		case 4:
			single, bundle := m.Singles[0][0], m.Bundles[0]
			if single.Tx.ID != late.ID || single.Height != 3 || single.Time != 3000 || bundle.Time != 4000 || len(m.Unrun) != 1 {
				t.Errorf("got %+v", m)
			}
			n.Commit(apitest.Plan{})
		case 5:
			n.nodes[0].Stop()
			n.Commit(apitest.Plan{})
		case 6:
			return
		}
	}
}

func TestDryRunSendsNoSignature(t *testing.T) {
	trace, err := newNetwork(t, 1).client().DryRun(t.Context(), bundle, client.ReadOptions{})
	if err != nil || trace.Outcome.Status != format.Applied || len(trace.Legs) != 2 || trace.Legs[1].Purse.Amount("USD") != 1 {
		t.Errorf("got %+v, %v", trace, err)
	}
}

// The liar's reads are all proven, and say nothing about its answer.
func TestANamedQueryIsNeverCertified(t *testing.T) {
	for name, forge := range map[string]func(*apiv1.QueryResponse){
		"with no reads":   func(r *apiv1.QueryResponse) { r.Value, r.Reads = []byte("x"), nil },
		"with true reads": func(r *apiv1.QueryResponse) { r.Value = []byte("x") },
	} {
		t.Run(name, func(t *testing.T) {
			n, _ := written(t)
			n.corrupt(t, func(m proto.Message) {
				lie(func(r *apiv1.QueryRequest) {
					r.Question = &apiv1.QueryRequest_KeyText{KeyText: "note b"}
					r.Proof = &apiv1.Proof{}
				})(m)
				lie(forge)(m)
			})
			q := client.Query{Application: apitest.Notes, Call: format.EncodeCall("total")}
			a, err := n.client().Query(t.Context(), q, client.ReadOptions{Route: fromFirst})
			if !refusedWith(err, apiv1.ErrorCode_ERROR_CODE_QUERY_REJECTED) {
				t.Errorf("got %+v, %v; want the others' refusal", a, err)
			}
			a, err = n.clientOf(client.Endpoint{URL: n.Genesis.Validators[0].API}).Query(t.Context(), q, client.ReadOptions{})
			if err != nil || string(a.Value) != "x" || a.Certificate != nil || a.Agreement != client.OfEndpoints {
				t.Errorf("got %+v, %v; want the only endpoint's word, and no certificate", a, err)
			}
		})
	}
}

// keepers returns a network of which only the last node keeps anything.
func keepers(t *testing.T, validators int) (n *network, settled *format.Tx) {
	n = newNetwork(t, slices.Repeat([]int64{1}, validators)...)
	settled = n.Sign(0, 5, apitest.Write("a", "old"))
	n.Offer(settled)
	n.Commit(apitest.Plan{})
	n.Commit(apitest.Plan{})
	for i, node := range n.nodes[:validators-1] {
		node.Set(apitest.Health{Kept: 3})
		_, n.Genesis.Validators[i].API = serveLiar(t, node.Service, lie(func(r *apiv1.GetReceiptsResponse) {
			r.Fates[0] = &apiv1.Fate{Id: r.Fates[0].Id, State: apiv1.Fate_STATE_PRUNED, Height: r.Height}
		}))
	}
	return n, settled
}

// There are more endpoints than a read has tries.
func TestWhatOneEndpointKeepsIsNeverCalledPruned(t *testing.T) {
	n, settled := keepers(t, 30)
	for _, c := range []*client.Client{n.client(), n.defaultClient()} {
		for range 5 {
			if a, err := c.Query(t.Context(), note("a"), client.ReadOptions{Height: 2}); err != nil {
				t.Errorf("the query gives %+v, %v", a, err)
			}
			if fate, err := c.Lookup(t.Context(), settled.ID, client.ReadOptions{}); err != nil || fate.State != client.Final {
				t.Errorf("the lookup gives %+v, %v", fate, err)
			}
		}
	}
	ts.Concludes(t, `^{"values"`, n.Genesis, 0, ts.Question{"read", apitest.Notes, [][]byte{note("a").Key}, 2})
	ts.Concludes(t, `"status":"applied"`, n.Genesis, 0, ts.Question{"receipt", settled.ID})
}

func TestPrunedIsTheAnswerOnceNobodyElseCanBeReached(t *testing.T) {
	n, settled := keepers(t, 4)
	c := n.client()
	n.nodes[3].Stop()
	if _, err := c.Query(t.Context(), note("a"), client.ReadOptions{Height: 2}); !refusedWith(err, apiv1.ErrorCode_ERROR_CODE_PRUNED) {
		t.Errorf("the query gives %v", err)
	}
	if fate, err := c.Lookup(t.Context(), settled.ID, client.ReadOptions{}); err != nil || fate.State != client.Pruned || fate.Certain {
		t.Errorf("the lookup gives %+v, %v", fate, err)
	}
}

// Every node takes several times as long over a megablock as a reply is given.
func TestASlowMegablockArrivesInTheEnd(t *testing.T) {
	const after = 20 * time.Millisecond
	n, _ := written(t)
	for i, node := range n.nodes {
		_, n.Genesis.Validators[i].API = serveLiar(t, node.Service, lie(func(*apiv1.GetMegablockResponse) { time.Sleep(5 * after) }))
	}
	o := client.ReadOptions{Height: 1, Route: client.Route{Retry: client.Retry{After: after}}}
	for m, err := range n.client().Megablocks(t.Context(), false, o) {
		if err != nil {
			t.Fatal(err)
		}
		if m.Height == 4 {
			return
		}
	}
}
