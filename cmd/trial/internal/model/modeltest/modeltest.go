// Package modeltest makes a genesis for the model from the figures in
// docs/reference/applications.md, for tests that must not import the applications.
package modeltest

import (
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// Genesis returns a network of the twelve, without validators, and its accounts.
// Nobody has their keys.
func Genesis(count int) (*genesis.Genesis, []format.Address) {
	accounts := make([]format.Address, count)
	for i := range accounts {
		accounts[i] = format.Address(format.Sum(binary.AppendUvarint(nil, uint64(i))))
	}
	n := uint64(count)
	pool := 1e12 + n*1e9
	foreign, lent := n*1e11+2*pool+pool/100, n*1e11+1e12+n*9e9
	g := &genesis.Genesis{
		Network: "test", Time: time.UnixMilli(1_800_000_000_000), Window: 20,
		Applications: []genesis.Application{
			{Name: "ledger", Issues: []string{"USD", "EUR", "GBP", "CHF"}},
			{Name: "exchange", Holdings: map[string]uint64{"USD": n*1e11 + 6*pool, "EUR": foreign, "GBP": foreign, "CHF": foreign}},
			{Name: "lending", Holdings: map[string]uint64{"USD": lent, "EUR": lent, "GBP": lent, "CHF": lent}},
		},
	}
	for _, name := range []string{"names", "escrow", "auction", "invoices", "vesting", "oracle", "voting", "notary", "loyalty"} {
		g.Applications = append(g.Applications, genesis.Application{Name: name, Holdings: map[string]uint64{"USD": 1e15}})
	}
	return g, accounts
}

// Tx returns a transaction for the model, which looks at neither its genesis nor its signature.
func Tx(sender format.Address, legs ...format.Leg) *format.Tx {
	return Unsigned(sender, format.Draft{Legs: legs})
}

// Unsigned returns the draft with a worthless signature.
func Unsigned(sender format.Address, draft format.Draft) *format.Tx {
	tx, err := format.ParseTx(append(draft.Unsigned(sender), make([]byte, ed25519.SignatureSize)...))
	if err != nil {
		panic(err)
	}
	return tx
}

// Leg returns a call to an application.
func Leg(app, method string, args ...format.Value) format.Leg {
	return format.Leg{App: app, Call: format.EncodeCall(method, args...)}
}
