package protocol

import (
	"bytes"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// twiceFed has a second leg whose call is the first two values of the first.
func twiceFed() *format.Tx {
	return must.Get(format.Draft{
		Legs: []format.Leg{{App: "ledger"}, {App: "desk"}}, Expiry: 1,
		Sections: format.Sections{Feeds: []format.Feed{{Leg: 1, Value: 0}, {Leg: 1, Value: 1}}},
	}.Blank(format.Address{1}))
}

func returning(first, second string) format.Outputs {
	return format.Outputs{format.NewOutput([][]byte{[]byte(first), []byte(second)}, nil)}
}

func TestLegsHaveContextsFromFormat4On(t *testing.T) {
	for _, version := range []uint64{genesis.Format3, genesis.Format4} {
		terms := amendedTerms()
		c := terms.Book.Newest().Clone()
		c.Previous, c.Start, c.Format = terms.Book.HashOf(c), 400, version
		must.Do(terms.Book.Add(c))
		place := Place{twiceFed(), 1, returning("a", "b")}
		items := []Item{{Legs: []Leg{{Place: place}}}}
		request := ExecuteRequest{Height: 400, Items: items}
		terms.addContexts(&request)
		var want []byte
		if version == genesis.Format4 {
			want = place.Tx.Context(1, place.Outputs).Append(nil)
		}
		if got := request.Items[0].Legs[0].Context; !bytes.Equal(got, want) || items[0].Legs[0].Context != nil {
			t.Errorf("under format %d the context is %x, want %x and the caller's items unchanged", version, got, want)
		}
	}
}

func TestEqualCallsFromOtherValuesAreOtherWork(t *testing.T) {
	item := func(outputs format.Outputs) []Item {
		tx := twiceFed()
		return []Item{{Legs: []Leg{{Call: tx.Call(1, outputs), Place: Place{tx, 1, outputs}}}}}
	}
	if first := item(returning("ab", "c")); SameItems(first, item(returning("a", "bc"))) || !SameItems(first, item(returning("ab", "c"))) {
		t.Error("work is reused by the call, and not by the context")
	}
}
