package execute_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"testing"
	"testing/synctest"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/rules/order"
)

func keyFrom(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

// founders have credit on a chartered cluster.
var founders = []ed25519.PrivateKey{keyFrom(1), keyFrom(2), keyFrom(3)}

// newCharteredCluster returns a cluster whose first charter is in force, with prices.
func newCharteredCluster(t testingT, powers ...int64) *cluster {
	g := vaultGenesis(len(powers))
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
