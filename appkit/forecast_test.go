package appkit

import (
	"bytes"
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

func TestForecastNamesTheAccountsOfAPayment(t *testing.T) {
	accounts := NewTable[Address, uint64]("account")
	alice, bob := Address{1}, Address{2}
	items := []protocol.Item{
		{Sender: alice, Legs: []protocol.Leg{{Call: format.EncodeCall("transfer", bob.Value(), format.Uint(5))}}},
		{Sender: bob, Legs: []protocol.Leg{{Call: format.EncodeCall("burn", format.Text("USD"))}}},
	}
	var f forecast
	if keys := f.keys(items); len(keys) > 0 {
		t.Errorf("with nothing learnt, it guesses %q", keys)
	}
	f.learn(accounts.Key(Address{3}))
	f.learn(format.EncodeCall("supply"))
	want := [][]byte{accounts.Key(alice), accounts.Key(bob), accounts.Key(bob)}
	if keys := f.keys(items); !slices.EqualFunc(keys, want, bytes.Equal) {
		t.Errorf("it guesses %q, want %q", keys, want)
	}
}
