package bundle_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/bundle"
)

var network = &genesis.Genesis{Applications: []genesis.Application{
	{Name: "a", Issues: []string{"X"}},
	{Name: "b", Holdings: map[string]uint64{"X": 20}},
	{Name: "c", Holdings: map[string]uint64{"X": 20}},
}}

// A toy is an application in which every leg turns on all those before. It holds its
// state before each item that it has run, and after the last.
type toy []uint64

func (t *toy) run(rewind int, items []protocol.Item) (results []protocol.Result) {
	*t = (*t)[:len(*t)-rewind]
	for _, item := range items {
		before := (*t)[len(*t)-1]
		state, result := before, protocol.Result{}
		for _, leg := range item.Legs {
			state = (31*state + leg.Purse.Amount("X") + 1) % 1009
			for _, fed := range leg.Call[1:] {
				state = (7*state + uint64(fed)) % 1009
			}
			if state%11 == 0 {
				result.Code = "unlucky"
				break
			}
			var values, events [][]byte
			if len(leg.Call) > 1 && state%13 != 0 {
				values = append(values, []byte{byte(state % 5)})
			}
			if state%3 == 0 {
				events = append(events, []byte{byte(state)})
			}
			result.Outputs = result.Outputs.With(len(result.Purses), format.NewOutput(values, events))
			result.Purses = append(result.Purses, format.Purse{}.WithAmount("X", state%7*uint64(leg.Call[0])))
		}
		if item.Undo || result.Code != "" {
			state = before
		}
		*t = append(*t, state)
		results = append(results, result)
	}
	return results
}

func newBundle(payer byte, index int, legs ...format.Leg) *bundle.Bundle {
	draft := format.Draft{Salt: uint64(index), Legs: legs}
	for i, leg := range legs {
		if i > 0 && len(leg.Call) > 1 { // Its second byte picks the leg that feeds it.
			draft.Feeds = append(draft.Feeds, format.Feed{Leg: uint8(i), Offset: 2, From: leg.Call[1] % uint8(i)})
		}
	}
	unsigned := draft.Unsigned(format.Address{payer})
	tx := must.Get(format.ParseTx(append(unsigned, make([]byte, ed25519.SignatureSize)...)))
	b, _ := bundle.New(network, format.Position{Index: index}, tx)
	return b
}

func drawBundles(t *rapid.T) (bundles []*bundle.Bundle) {
	for index := range rapid.IntRange(1, 80).Draw(t, "bundles") {
		legs := make([]format.Leg, rapid.IntRange(2, 6).Draw(t, "legs"))
		for i := range legs {
			legs[i] = format.Leg{App: rapid.SampledFrom(network.Applications).Draw(t, "app").Name, Call: []byte{1}}
		}
		if rapid.IntRange(0, 3).Draw(t, "fed") == 3 {
			for i := range legs {
				legs[i].Call = append(legs[i].Call, rapid.Byte().Draw(t, "from"))
			}
		}
		legs[len(legs)-1].Call[0] = 0 // It empties the purse.
		bundles = append(bundles, newBundle(rapid.ByteRange(0, 8).Draw(t, "payer"), index, legs...))
	}
	return bundles
}

func TestTranscriptIsTrueHoweverThePassesAreCutShort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bundles, holdings := drawBundles(t), bundle.NewHoldings(network)
		r, toys := bundle.NewResolver(holdings), []toy{{0}, {0}, {0}}
		var (
			left   []*bundle.Attempt
			failed bundle.Set
			reopen bool
		)
		for _, b := range bundles {
			left = append(left, &bundle.Attempt{Bundle: b})
		}
		// Some start from what a few passes have made of them on another state.
		var rehearsed []*bundle.Attempt
		for _, b := range bundles[:rapid.IntRange(0, len(bundles)).Draw(t, "rehearsed")] {
			rehearsed = append(rehearsed, &bundle.Attempt{Bundle: newBundle(b.Payer()[0], -1, b.Tx.Legs...)})
		}
		for range rapid.IntRange(0, 6).Draw(t, "passes") {
			scout := bundle.NewResolver(holdings)
			scout.Open(rehearsed...)
			calls := scout.Pass()
			var results [][]protocol.Result
			for _, call := range calls {
				results = append(results, (&toy{5}).run(0, call.Items))
			}
			scout.Observe(calls, results)
		}
		for i, a := range rehearsed {
			left[i].TakeGuess(a)
		}

		for len(left) > 0 {
			if reopen || len(r.Window()) == 0 || rapid.IntRange(0, 20).Draw(t, "interruption") == 20 {
				reopen = false
				left = rapid.Permutation(left).Draw(t, "order")
				r.Open(slices.Clone(left[:rapid.IntRange(1, len(left)).Draw(t, "window")])...)
			}
			calls := r.Pass()
			results := make([][]protocol.Result, len(calls))
			for i, call := range calls {
				switch fate := rapid.IntRange(0, 200).Draw(t, "fate"); {
				case fate == 100:
					failed, reopen = failed.With(call.Part), true
					continue
				case fate > 150:
					call.Items = call.Items[:rapid.IntRange(0, len(call.Items)).Draw(t, "finished")]
				}
				results[i] = toys[call.Part].run(call.Rewind, call.Items)
			}
			r.Observe(calls, results)
			left = slices.DeleteFunc(left, func(a *bundle.Attempt) bool { return a.Settled() || a.Apps&failed != 0 })
		}

		transcript := r.Transcript()
		if len(transcript) > 0 {
			transcript = must.Get(format.ParseTranscript(transcript.Encode()))
		}
		var settled []*bundle.Bundle
		for _, entry := range transcript {
			settled = append(settled, bundles[entry.Bundle.Index])
		}
		for _, b := range bundles {
			if !slices.Contains(settled, b) && b.Apps&failed == 0 {
				t.Fatalf("bundle %d is lost", b.Position.Index)
			}
		}
		if _, err := bundle.Check(holdings, settled, transcript); err != nil {
			t.Fatal(err)
		}
		for part, share := range bundle.Split(len(toys), settled, transcript) {
			if bundle.Digest((&toy{0}).run(0, share.Items)) != bundle.Digest(share.Claimed) {
				t.Fatalf("application %d does not return what the transcript claims", part)
			}
		}
	})
}

func TestATranscriptClaimsEachOutputAtItsLeg(t *testing.T) {
	bundles := []*bundle.Bundle{newBundle(0, 0, format.Leg{App: "a"}, format.Leg{App: "b"}, format.Leg{App: "a"})}
	event, value := format.NewOutput(nil, [][]byte{{1}}), format.NewOutput([][]byte{{1}}, nil)
	claims := map[format.Hash]bool{}
	for _, outputs := range []format.Outputs{nil, {event, {}, {}}, {value, {}, {}}, {{}, {}, event}} {
		digest := bundle.Digest(bundle.Split(3, bundles, format.Transcript{{Purses: make([]format.Purse, 3), Outputs: outputs}})[0].Claimed)
		if claims[digest] {
			t.Errorf("the outputs %q pass for others", outputs)
		}
		claims[digest] = true
	}
}
