package appkit

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// purseUsers are methods that only several legs can use.
var purseUsers = Methods{
	"pour": Method(func(leg *Leg, m move) error {
		leg.Give("USD", m.amount)
		return takeFrom.Post(leg, m.from, m.amount)
	}),
	"catch": Method(func(leg *Leg, m move) error {
		amount, err := leg.Take("USD", All())
		if stamped.Emit(leg, uint64(leg.Sender[0])); err != nil {
			return err
		}
		return addTo.Post(leg, m.to, amount)
	}),
	"borrow": Method(func(leg *Leg, m move) error { leg.Oblige("loan", m.amount); return nil }),
	"repay":  Method(func(leg *Leg, _ move) error { leg.Discharge("loan"); return nil }),
}

// randomPayment returns one to five legs of two parties, which mostly balance.
func randomPayment(r *rand.Rand) *format.Tx {
	d := format.Draft{Expiry: 1}
	for len(d.Legs) == 0 || len(d.Legs) < 4 && r.IntN(2) == 0 {
		some := [][]string{{"pour", "catch"}, {"pour", "catch"}, {"mint"}, {"move"}, {"borrow", "repay"}, {"borrow"}, {purseMethods[r.IntN(len(purseMethods))].name}}
		for _, method := range some[r.IntN(len(some))] {
			call := format.EncodeCall(method, format.Uint(r.Uint64N(50)), format.Uint(r.Uint64N(60)), format.Uint(1+r.Uint64N(300)))
			d.Legs, d.Actors = append(d.Legs, format.Leg{App: "tally", Call: call}), append(d.Actors, uint8(len(d.Legs)%2))
		}
	}
	d.Parties = []format.Party{format.OneKey(Address{1}).Party(), format.OneKey(Address{2}).Party()}[:min(len(d.Legs), 2)]
	if r.IntN(4) == 0 {
		d.Growth = []uint64{1, 9, 200}[r.IntN(3)]
	}
	return noError(d.Blank(Address{3}))
}

// asBundle finds the outcome of an item's legs as a node finds a bundle's, with one more leg in each call, and returns the version after it.
func asBundle(t *testing.T, h *Host, parent protocol.Version, joined protocol.Item) (protocol.Result, protocol.Version) {
	bundle := protocol.Item{Sender: joined.Sender, LegGrowth: joined.LegGrowth}
	var (
		response protocol.ExecuteResponse
		purse    format.Purse
	)
	for i, leg := range joined.Legs {
		leg.Purse = purse
		bundle.Legs = append(bundle.Legs, leg)
		response = noError(h.Execute(t.Context(), protocol.ExecuteRequest{Parent: parent, Rules: 1, Items: []protocol.Item{bundle}}))
		if r := response.Results[0]; r.Code != "" {
			return protocol.Result{Code: r.Code, Reason: r.Reason, Leg: uint8(i)}, parent
		}
		purse = response.Results[0].Purses[i]
	}
	if !purse.IsEmpty() {
		code, reason := purse.Leftover()
		return protocol.Result{Code: code, Reason: reason, Leg: uint8(len(joined.Legs) - 1)}, parent
	}
	return protocol.Result{Outputs: response.Results[0].Outputs, Effects: response.Results[0].Effects}, response.Version
}

func TestJoinedLegsEndAsTheirBundleWould(t *testing.T) {
	for seed, limit := range []uint64{0, anchorBytes + 4000} { // The second fills.
		r, singles := rand.New(rand.NewPCG(uint64(seed), 0)), protocol.NewSingles(0)
		for range 600 {
			singles.AddTx(randomPayment(r))
		}
		flat := protocol.ExecuteRequest{Rules: 1, Seal: true, Singles: singles}
		var responses []protocol.ExecuteResponse
		for way, request := range []protocol.ExecuteRequest{flat, flat, flat.AsItems()} {
			h := openPurses(t, limit, purseUsers)
			h.posts.Store(way == 0)
			request.Parent = noError(h.Info(t.Context())).Version
			responses = append(responses, noError(h.Execute(t.Context(), request)))
		}
		serial := openPurses(t, limit, purseUsers)
		version, applied, results := noError(serial.Info(t.Context())).Version, 0, [][]protocol.Result{responses[0].List(), responses[1].List(), responses[2].List()}
		for i, item := range flat.AsItems().Items {
			var want protocol.Result
			if want, version = asBundle(t, serial, version, item); want.Code == "" && len(item.Legs) > 1 {
				applied++
			}
			for way := range results {
				got := results[way][i]
				if len(item.Legs) == 1 && got.Code != "" && want.Code != "" { // One leg has its own words for a purse that is left, which it checks first.
					got.Code, got.Reason = want.Code, want.Reason
				}
				if !reflect.DeepEqual(got, want) {
					t.Fatalf("payment %d gives %+v in way %d, and as a bundle %+v", i, got, way, want)
				}
			}
		}
		for way, response := range responses {
			if response.Root != noError(serial.Seal(t.Context(), version)) {
				t.Errorf("way %d has another root", way)
			}
		}
		if applied < 50 {
			t.Errorf("only %d of several legs have applied", applied)
		}
	}
}

func TestAnOrderInJoinedLegsBindsThePostingsAfterIt(t *testing.T) {
	options := tallyOptions()
	options.Genesis.Applications[0].Issues = []string{"USD"}
	h := noError(Open(App{Name: "tally", Rules: 1, PolicyRules: 1, Controls: func(*Leg, string) error { return nil }, Run: Methods{"pay": func(leg *Leg) error {
		leg.Moves("USD", leg.Sender)
		return addTo.Post(leg, 1, 1)
	}}.Run}, options))
	defer h.Close()
	h.posts.Store(true)
	pause := format.Draft{Legs: []format.Leg{{App: "tally", Call: format.EncodeCall("pause", format.Text("USD"))}, {App: "tally", Call: format.EncodeCall("heed")}}}
	singles := protocol.NewSingles(0)
	for i := range 2*leastPosted + 1 {
		if i == leastPosted {
			singles.AddTx(noError(pause.Blank(Address{1})))
		} else {
			singles.Add(Address{1}, nil, format.EncodeCall("pay"))
		}
	}
	response := noError(h.Execute(t.Context(), protocol.ExecuteRequest{Parent: noError(h.Info(t.Context())).Version, Rules: 1, Singles: singles}))
	for i, result := range response.All() {
		if (result.Code == CodeBarred) != (i > leastPosted) {
			t.Fatalf("single %d gives %+v", i, *result)
		}
	}
}

// A release that begins to ask for contexts may well find that the charter joins its legs.
func TestJoinedLegsHaveTheContextOfTheirBundle(t *testing.T) {
	tx := noError(format.Draft{
		Legs:     []format.Leg{{App: "tally", Call: format.EncodeCall("look", format.Uint(0))}, {App: "tally", Call: format.EncodeCall("look", format.Uint(1))}},
		Sections: format.Sections{Parties: []format.Party{format.OneKey(Address{1}).Party(), format.OneKey(Address{2}).Party()}, Actors: []uint8{0, 1}},
	}.Blank(Address{3}))
	h := noError(Open(App{Name: "tally", Rules: 1, Context: true, Run: func(leg *Leg) error {
		if c, known := leg.Context(); !known || !bytes.Equal(leg.Call(), tx.Legs[c.Leg].Call) || !bytes.Equal(c.Append(nil), tx.Context(c.Leg, nil).Append(nil)) {
			t.Errorf("the context is %+v, and known: %t", c, known)
		}
		return nil
	}}, tallyOptions()))
	defer h.Close()
	info, singles := noError(h.Info(t.Context())), protocol.NewSingles(0)
	singles.AddTx(tx)
	response := noError(h.Execute(t.Context(), protocol.ExecuteRequest{Parent: info.Version, Rules: 1, Singles: singles}))
	if result := response.List()[0]; !info.Joins || result.Code != "" {
		t.Errorf("it joins: %t, with the result %+v", info.Joins, result)
	}
}
