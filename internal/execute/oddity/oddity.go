// Package oddity makes faulty and unusual transactions, for tests of admission.
package oddity

import (
	"crypto/ed25519"
	"maps"
	"slices"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

// A Specimen is a transaction before it is signed.
type Specimen struct {
	format.Draft
	Key ed25519.PrivateKey
}

func (s *Specimen) last() *format.Leg { return &s.Legs[len(s.Legs)-1] }

// ActFor makes an account with one key its only party.
func (s *Specimen) ActFor(account, key format.Address) {
	s.Parties = []format.Party{{Account: account, Policy: format.Policy{Threshold: 1, Keys: []format.Address{key}}}}
}

// ReplacedKey is that of an account which the test must lock first.
var ReplacedKey = Key(3)

// oddities are what can be wrong or unusual in a transaction. Each changes a sound bundle in one way.
var oddities = map[string]func(s *Specimen){
	"nothing":                func(*Specimen) {},
	"one leg":                func(s *Specimen) { s.Legs = s.Legs[len(s.Legs)-1:] },
	"the most legs":          func(s *Specimen) { s.Legs = slices.Repeat(s.Legs, format.MaxLegs)[:format.MaxLegs] },
	"an unknown application": func(s *Specimen) { s.last().App = "nope" },
	"an unknown call":        func(s *Specimen) { s.last().Call = format.EncodeCall("nope") },
	"an empty call":          func(s *Specimen) { s.last().Call = nil },
	"large calls":            func(s *Specimen) { s.last().Call = make([]byte, 17_000) },
	"a node leg":             func(s *Specimen) { s.last().App = format.NodeApp },
	"only node legs": func(s *Specimen) {
		s.Legs = slices.Repeat([]format.Leg{{App: format.NodeApp, Call: format.EncodeCall("open", format.Address{9}.Value())}}, len(s.Legs))
	},
	"some growth":     func(s *Specimen) { s.Growth = 1 },
	"dear growth":     func(s *Specimen) { s.Growth = genesis.MaxLegGrowth },
	"too much growth": func(s *Specimen) { s.Growth = genesis.MaxLegGrowth + 1 },
	"a stranger":      func(s *Specimen) { s.Key = Key(50) },
	"a replaced key":  func(s *Specimen) { s.Key = ReplacedKey },
	"a party":         func(s *Specimen) { s.ActFor(format.AddressOf(Key(2)), format.AddressOf(Key(2))) },
	"a false party":   func(s *Specimen) { s.ActFor(format.AddressOf(Key(2)), format.Address{7}) },
	"a reference":     func(s *Specimen) { s.Reference = 1 },
	"times to come": func(s *Specimen) {
		s.ActFor(format.AddressOf(s.Key), format.AddressOf(s.Key))
		s.Reference, s.NotBefore, s.NotAfter = 2, 1<<41, 1<<41+1
	},
	"an idempotency key": func(s *Specimen) {
		s.Once.Key, s.NotBefore, s.NotAfter = "k", 1<<41, 1<<41+1
	},
	"a key of another curve": func(s *Specimen) { s.Keys = []format.PublicKey{{Kind: format.Passkey}} },
	"a feed of nothing":      func(s *Specimen) { s.Feeds = []format.Feed{{Leg: 1, Offset: len(s.last().Call)}} },
	"a past expiry":          func(s *Specimen) { s.Expiry = 1 },
	"a far expiry":           func(s *Specimen) { s.Expiry += 1000 },
	"another network":        func(s *Specimen) { s.Genesis[0]++ },
}

// Key returns the key of a numbered account. The oddities act for the second and third.
func Key(number byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{number}, ed25519.SeedSize))
}

// Names returns those of all oddities, sorted.
func Names() []string { return slices.Sorted(maps.Keys(oddities)) }

// With gives it some oddities. It returns it unsigned, or nil if they have no encoding together.
func (s *Specimen) With(names ...string) *format.Tx {
	for _, name := range names {
		oddities[name](s)
	}
	if s.Parties != nil {
		s.Actors = make([]uint8, len(s.Legs))
	}
	tx, err := s.Blank(format.AddressOf(s.Key))
	if err != nil {
		return nil
	}
	return tx
}
