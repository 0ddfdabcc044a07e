package execute_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/execute/oddity"
	"tidewater.example/megablock/internal/rules/order"
)

func keyFrom(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

// founders have credit on a chartered cluster.
var founders = []ed25519.PrivateKey{keyFrom(1), keyFrom(2), keyFrom(3)}

// newCharteredCluster returns a cluster whose first charter is in force, with prices.
func newCharteredCluster(t testingT, powers ...int64) *cluster {
	return charter(t, vaultGenesis(len(powers)), powers...)
}

// charter starts a cluster with prices, and has it adopt its first charter.
func charter(t testingT, g *genesis.Genesis, powers ...int64) *cluster {
	g.Prices = g.TestPrices()
	for _, key := range founders {
		g.Founders = append(g.Founders, format.AddressOf(key))
	}
	for i, power := range powers {
		g.Validators[i] = genesis.Validator{Power: power, NodeKey: format.AddressOf(keyFrom(byte(100 + i)))}
	}
	c := newCluster(t, g)
	for i := range powers {
		c.submitAs(keyFrom(byte(100+i)), []format.Leg{order.AdoptLeg(format.Address{1}, nil)})
	}
	for range genesis.FirstNotice {
		c.decideAsOne(0)
	}
	return c
}

// decideAsOne plays a round in which every validator must accept the proposal.
func (c *cluster) decideAsOne(proposer int) {
	c.t.Helper()
	m := c.propose(proposer)
	if votes := c.votes(proposer, m); int(votes) < len(c.nodes) {
		c.t.Fatalf("%d of %d validators accept height %d", votes, len(c.nodes), m.Height)
	}
	c.commit(m)
}

func (c *cluster) draft(legs ...format.Leg) format.Draft {
	return format.Draft{Genesis: c.genesis.Hash(), Salt: uint64(len(c.txs)), Expiry: c.Newest() + 20, Legs: legs}
}

func (c *cluster) sign(d format.Draft, key ed25519.PrivateKey) *format.Tx {
	tx := must.Get(d.Sign(key))
	c.txs[tx.ID] = tx
	return tx
}

// One pass gives an application the leg of a bundle that then turns out to end earlier. The next gives it
// only the twin of that leg, which must get a result of its own. The voters and the audit compute all anew.
func TestABundleNeverGetsTheResultOfItsTwin(t *testing.T) {
	for _, powers := range [][]int64{{1}, {1, 1, 1, 1}, {4, 3, 2, 1}, {7, 1, 1, 1}} {
		for _, growth := range []struct {
			doomed, twin uint64
			want         string
		}{{1, 0, "applied"}, {0, 1, "1 full"}, {1, 1000, "applied"}} {
			t.Run(fmt.Sprint(powers, growth), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := newCharteredCluster(t, powers...)
					bundle := func(first string, growth uint64) *format.Tx {
						d := c.draft(leg("a", first, 0, 0), leg("b", "touch", 0, 0))
						d.Growth = growth
						return c.sign(d, founders[0])
					}
					c.submit(touching("a")) // From then on a's state hardly grows.
					c.decideAsOne(0)
					txs := []*format.Tx{bundle("unknown", growth.doomed), bundle("touch", growth.twin), bundle("unknown", growth.doomed)}
					c.enqueue(txs)
					c.decideAsOne(0)
					c.expect(c.nodes[0], []format.ID{txs[1].ID}, growth.want)
					c.auditAll()
				})
			})
		}
	}
}

// twinnings has a change for each field of a draft. Some fields are valid only beside others, which both twins then have.
var twinnings = map[string]struct{ both, one func(s *oddity.Specimen) }{
	"Genesis": {}, // The door refuses it.
	"Salt":    {}, // All twins differ in it.
	"Seals":   {}, // They follow from the parties.
	"Expiry":  {one: func(s *oddity.Specimen) { s.Expiry-- }},
	"Legs":    {one: func(s *oddity.Specimen) { s.Legs[1] = leg("b", "unknown", 0, 0) }},
	"Memo":    {one: func(s *oddity.Specimen) { s.Memo = []byte{1} }},
	"Growth":  {one: func(s *oddity.Specimen) { s.Growth = 1 }},
	"Feeds":   {one: func(s *oddity.Specimen) { s.Feeds = []format.Feed{{Leg: 1, Offset: len(s.Legs[1].Call)}} }},
	"Parties": {one: func(s *oddity.Specimen) { actFor(s, 1) }},
	"Actors":  {both: func(s *oddity.Specimen) { actFor(s, 0, 1) }, one: func(s *oddity.Specimen) { s.Actors = []uint8{1, 0} }},

	"Reference": {one: func(s *oddity.Specimen) { s.Reference = 1 + s.Salt }},
	"NotBefore": {both: withTimes, one: func(s *oddity.Specimen) { s.NotBefore++ }},
	"NotAfter":  {both: withTimes, one: func(s *oddity.Specimen) { s.NotAfter++ }},
	"Keys":      {one: func(s *oddity.Specimen) { s.Keys = []format.PublicKey{{Kind: format.P256}} }},
	"Once":      {both: withKey, one: func(s *oddity.Specimen) { s.Once.Keep++ }},
}

// actFor has the first leg act for the first of some founders, and the second for the last.
func actFor(s *oddity.Specimen, some ...int) {
	for _, founder := range some {
		account := format.AddressOf(founders[founder])
		s.Parties = append(s.Parties, format.Party{Account: account, Policy: format.Policy{Threshold: 1, Keys: []format.Address{account}}})
	}
	s.Actors = []uint8{0, uint8(len(some) - 1)}
}

func withTimes(s *oddity.Specimen) {
	actFor(s, 1)
	s.Reference, s.NotBefore, s.NotAfter = 1+s.Salt, 1, 1<<50
}

func withKey(s *oddity.Specimen) {
	began := vaultGenesis(1).Time
	s.Once.Key, s.NotBefore, s.NotAfter = fmt.Sprint(s.Salt), began.Add(-time.Hour).UnixMilli(), began.Add(time.Hour).UnixMilli()
}

// A field that a draft gains fails this until it has twins.
func TestTwinsThatDifferInAnyOneFieldGetTheirOwnResults(t *testing.T) {
	t.Parallel()
	for _, field := range reflect.VisibleFields(reflect.TypeFor[format.Draft]()) {
		change, known := twinnings[field.Name]
		if !known && !field.Anonymous {
			t.Errorf("no twins differ in %s", field.Name)
		}
		if change.one == nil {
			continue
		}
		for _, powers := range [][]int64{{1}, {4, 3, 2, 1}} {
			t.Run(fmt.Sprint(field.Name, powers), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					g := vaultGenesis(len(powers))
					if field.Name == "Once" || field.Name == "Keys" {
						g.Format = genesis.Format4
					}
					c := charter(t, g, powers...)
					bundle := func(first string, changed bool) *format.Tx {
						s := oddity.Specimen{Draft: c.draft(leg("a", first, 0, 0), leg("b", "touch", 0, 0))}
						if change.both != nil {
							change.both(&s)
						}
						if changed {
							change.one(&s)
						}
						tx := must.Get(s.Blank(format.AddressOf(founders[0])))
						c.txs[tx.ID] = tx
						return tx
					}
					c.submit(touching("a"))
					c.decideAsOne(0)
					for _, doomed := range []bool{true, false} {
						c.enqueue([]*format.Tx{bundle("unknown", doomed), bundle("touch", !doomed), bundle("unknown", doomed)})
						c.decideAsOne(0)
						if ran := must.Get(format.ParseTranscript(c.blocks[c.Newest()-1].Transcript)); len(ran) != 3 {
							t.Errorf("%d of the three have run", len(ran))
						}
					}
				})
			})
		}
	}
}
