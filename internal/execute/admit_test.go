package execute_test

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// A specimen is a transaction before it is signed.
type specimen struct {
	format.Draft
	key ed25519.PrivateKey
}

func (s *specimen) last() *format.Leg { return &s.Legs[len(s.Legs)-1] }

func (s *specimen) actFor(account, key format.Address) {
	s.Parties = []format.Party{{Account: account, Policy: format.Policy{Threshold: 1, Keys: []format.Address{key}}}}
}

var replacedKey = founders[2]

// oddities are what can be wrong or unusual in a transaction. Each changes a sound bundle in one way.
var oddities = map[string]func(s *specimen){
	"nothing":                func(*specimen) {},
	"one leg":                func(s *specimen) { s.Legs = s.Legs[len(s.Legs)-1:] },
	"the most legs":          func(s *specimen) { s.Legs = slices.Repeat(s.Legs, format.MaxLegs)[:format.MaxLegs] },
	"an unknown application": func(s *specimen) { s.last().App = "nope" },
	"an unknown call":        func(s *specimen) { s.last().Call = format.EncodeCall("nope") },
	"an empty call":          func(s *specimen) { s.last().Call = nil },
	"large calls":            func(s *specimen) { s.last().Call = make([]byte, 17_000) },
	"a node leg":             func(s *specimen) { s.last().App = format.NodeApp },
	"only node legs": func(s *specimen) {
		s.Legs = slices.Repeat([]format.Leg{{App: format.NodeApp, Call: format.EncodeCall("open", format.Address{9}.Value())}}, len(s.Legs))
	},
	"some growth":     func(s *specimen) { s.Growth = 1 },
	"dear growth":     func(s *specimen) { s.Growth = genesis.MaxLegGrowth },
	"too much growth": func(s *specimen) { s.Growth = genesis.MaxLegGrowth + 1 },
	"a stranger":      func(s *specimen) { s.key = keyFrom(50) },
	"a replaced key":  func(s *specimen) { s.key = replacedKey },
	"a party":         func(s *specimen) { s.actFor(format.AddressOf(founders[1]), format.AddressOf(founders[1])) },
	"a false party":   func(s *specimen) { s.actFor(format.AddressOf(founders[1]), format.Address{7}) },
	"a reference":     func(s *specimen) { s.Reference = 1 },
	"times to come": func(s *specimen) {
		s.actFor(format.AddressOf(s.key), format.AddressOf(s.key))
		s.Reference, s.NotBefore, s.NotAfter = 2, 1<<41, 1<<41+1
	},
	"a feed of nothing": func(s *specimen) { s.Feeds = []format.Feed{{Leg: 1, Offset: len(s.last().Call)}} },
	"a past expiry":     func(s *specimen) { s.Expiry = 1 },
	"a far expiry":      func(s *specimen) { s.Expiry += 1000 },
	"another network":   func(s *specimen) { s.Genesis[0]++ },
}

// newOddCluster returns a cluster on which every oddity is what its name says.
func newOddCluster(t *testing.T, powers ...int64) *cluster {
	c := newCharteredCluster(t, powers...)
	ids := c.submitAs(replacedKey, []format.Leg{{App: format.NodeApp, Call: format.EncodeCall("lock", format.Address{7}.Value())}})
	c.decideAsOne(0)
	c.expectApplied(ids)
	return c
}

// odd returns an unsigned transaction with some oddities, or nil if they have no encoding together.
func (c *cluster) odd(names ...string) *format.Tx {
	s := specimen{c.draft(leg("a", "touch", 0, 0), leg("b", "touch", 0, 0)), founders[0]}
	for _, name := range names {
		oddities[name](&s)
	}
	if s.Parties != nil {
		s.Actors = make([]uint8, len(s.Legs))
	}
	tx, err := s.Blank(format.AddressOf(s.key))
	if err != nil {
		return nil
	}
	c.txs[tx.ID] = tx
	return tx
}

// knock takes transactions through a dry run and the door. All validators must then agree
// on a receipt for each that was admitted.
func (c *cluster) knock(t *testing.T, txs map[string]*format.Tx) {
	var admitted []*format.Tx
	names := map[format.ID]string{}
	for _, name := range slices.Sorted(maps.Keys(txs)) {
		if tx := txs[name]; tx != nil {
			if _, err := c.nodes[0].DryRun(t.Context(), tx); err != nil {
				t.Errorf("the dry run with %s: %v", name, err)
			}
			if c.nodes[0].Admit([]*format.Tx{tx})[0] == nil {
				admitted, names[tx.ID] = append(admitted, tx), name
			}
		}
	}
	for batch := range slices.Chunk(admitted, 4) {
		c.enqueue(batch)
	}
	for height := range 3 {
		c.decideAsOne(height % len(c.nodes))
	}
	for _, tx := range admitted {
		if c.nodes[0].outcome(tx.ID) == "pending" {
			t.Errorf("a transaction with %s was admitted, and has no receipt", names[tx.ID])
		}
	}
}

func TestTheDoorAnswersEveryPairOfFaults(t *testing.T) {
	for _, powers := range [][]int64{{1, 1, 1, 1}, {4, 3, 2, 1}} {
		synctest.Test(t, func(t *testing.T) {
			c, txs := newOddCluster(t, powers...), map[string]*format.Tx{}
			names := slices.Sorted(maps.Keys(oddities))
			for _, first := range names {
				for _, second := range names {
					txs[first+" and "+second] = c.odd(first, second)
				}
			}
			c.knock(t, txs)
			for pair, want := range map[string]string{
				"too much growth and an unknown application": "0 unsupported",
				"a replaced key and an unknown application":  "0 unauthorized",
				"a replaced key and large calls":             "0 unauthorized",
				"nothing and nothing":                        "applied",
			} {
				c.expect(c.nodes[1], []format.ID{txs[pair].ID}, want)
			}
		})
	}
}

// FuzzAdmission combines any number of oddities, and then changes one byte.
func FuzzAdmission(f *testing.F) {
	names := slices.Sorted(maps.Keys(oddities))
	for seed := range byte(len(names)) {
		f.Add([]byte{seed, 7*seed + 1, 11*seed + 2}, uint16(seed)*9, seed%2)
	}
	f.Fuzz(func(t *testing.T, picks []byte, place uint16, flip byte) {
		synctest.Test(t, func(t *testing.T) {
			var picked []string
			for _, pick := range picks {
				picked = append(picked, names[int(pick)%len(names)])
			}
			c := newOddCluster(t, 1)
			encoded := slices.Clone(must.Get(c.draft(touching("a")...).Sign(clientKey)).Bytes)
			if tx := c.odd(picked...); tx != nil {
				encoded = slices.Clone(tx.Bytes)
			}
			encoded[int(place)%len(encoded)] ^= flip
			if tx, err := format.ParseTx(encoded); err == nil {
				c.knock(t, map[string]*format.Tx{"these oddities": tx})
			}
		})
	})
}
