package apps_test

import (
	"testing"

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
)

// A statement that left out one of the ledger's methods would not add up.
func TestPostingsKnowEveryMethodOfTheLedger(t *testing.T) {
	samples := map[schema.Type]format.Value{
		schema.Address: format.Address{1}.Value(), schema.Text: format.Text("USD"), schema.Number: format.Uint(1),
		schema.Portion: format.Text("all"), schema.Bytes: format.Bytes(nil),
	}
	for _, method := range ledger.App.Describe().Methods {
		call := format.Call{Method: method.Name}
		for _, field := range method.Arguments {
			call.Args = append(call.Args, samples[field.Type])
		}
		if _, err := ledger.Postings(format.Address{2}, call, format.Purse{}, format.Purse{}); err != nil {
			t.Error(err)
		}
	}
	if _, err := ledger.Postings(format.Address{}, format.Call{Method: "transfer"}, format.Purse{}, format.Purse{}); err == nil {
		t.Error("a transfer without arguments has postings")
	}
}

func TestThePursesOfAJoinedClawbackHoldWhatWasSeized(t *testing.T) {
	leg := func(method string, args ...format.Value) format.Leg {
		return format.Leg{App: ledger.App.Name, Call: format.EncodeCall(method, args...)}
	}
	usd, owner := format.Text("USD"), format.Address{1}.Value()
	purses := ledger.Purses([]format.Leg{
		leg("warrant", usd), leg("seize", owner, usd, format.Uint(6)), leg("withdraw", usd, format.Uint(1)), leg("deposit", owner, usd, format.Text("all")), leg("heed"),
	})
	for i, want := range []uint64{0, 6, 7, 0, 0} {
		if got := purses[i].Amount("USD"); got != want {
			t.Errorf("leg %d leaves %d, want %d", i, got, want)
		}
	}
}
