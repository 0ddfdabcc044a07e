package execute_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// Time in these tests is the bubble's: they count calls and waits, not speed.

const shortInterval = 125 * time.Millisecond

// newTimedCluster returns a cluster in which each call to an application takes time.
func newTimedCluster(t *testing.T, interval, callTime time.Duration) *cluster {
	g := vaultGenesis(2)
	g.BlockInterval.Duration = interval
	c := newClusterWith(t, g, nil) // To compute reused work again would take time.
	for _, n := range c.nodes {
		for _, p := range n.processes {
			p.callTime.Store(int64(callTime))
		}
	}
	return c
}

func keyOf(payer int) ed25519.PrivateKey {
	seed := format.Sum(fmt.Append(nil, payer))
	return ed25519.NewKeyFromSeed(seed[:])
}

func copies(n int, legs ...format.Leg) [][]format.Leg { return slices.Repeat([][]format.Leg{legs}, n) }

// chained returns a bundle that takes a pass for each leg, and none of them before
// the bundle before it has settled.
func chained(through ...string) []format.Leg {
	return slices.Concat([]format.Leg{leg("mint", "spend", 0, 0)}, touching(through...), []format.Leg{leg("mint", "save", 0, 0)})
}

// decideWithin decides a height, and fails if its proposal takes longer than limit.
func (c *cluster) decideWithin(limit time.Duration) {
	c.t.Helper()
	proposer, began := int(c.Newest())%len(c.nodes), time.Now()
	m := c.propose(proposer)
	if took := time.Since(began); took > limit {
		c.t.Fatalf("height %d took %v to propose", m.Height, took)
	}
	if votes := c.votes(proposer, m); votes < c.genesis.Quorum() {
		c.t.Fatalf("height %d got %d votes", m.Height, votes)
	}
	c.commit(m)
}

func (c *cluster) expectApplied(ids []format.ID) {
	c.t.Helper()
	c.expect(c.nodes[0], ids, slices.Repeat([]string{"applied"}, len(ids))...)
}

func TestBurstOfSlowLegsSettles(t *testing.T) {
	work := leg("a", "work", 0, 1)
	for name, burst := range map[string]struct {
		interval time.Duration
		bundles  [][]format.Leg
	}{
		"of one pass":      {shortInterval, copies(300, work, leg("b", "touch", 0, 0))},
		"with long blocks": {time.Second, copies(600, work, leg("b", "touch", 0, 0))},
		"of many passes": {shortInterval, copies(10, slices.Concat(
			[]format.Leg{leg("mint", "lend", 0, 1)}, slices.Repeat([]format.Leg{work}, 14), []format.Leg{leg("mint", "repay", 0, 0)},
		)...)},
		"that each outlast a call": {shortInterval, copies(2, leg("a", "work", 0, 100), leg("b", "touch", 0, 0))},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTimedCluster(t, burst.interval, 0)
				ids := c.submitAs(keyOf(1), burst.bundles...)
				bystander := c.submit(touching("a", "c"))
				c.decide(0)
				c.expectApplied(bystander)
				for c.Newest() < ids[0].Expiry() {
					c.decide(int(c.Newest()) % 2)
				}
				c.expectApplied(ids)
				c.audit(c.nodes[1])
			})
		})
	}
}

func TestChainedBundlesHoldUpNeitherOthersNorTheHeight(t *testing.T) {
	long := func(i int) []format.Leg {
		return chained(slices.Repeat([]string{vaults[i%4], vaults[i/4%4]}, 7)...)
	}
	short := func(int) []format.Leg { return chained("a") }
	one := func(int) int { return 0 }
	many := func(i int) int { return i % 80 }
	fresh := func(i int) int { return i }
	throughMint := []format.Leg{leg("mint", "lend", 0, 1), leg("a", "touch", 0, 0), leg("mint", "repay", 0, 0)}
	for name, attack := range map[string]struct {
		legs   func(i int) []format.Leg
		key    func(i int) int
		victim [][]format.Leg
	}{
		"long, from one key":     {long, one, copies(100, throughMint...)},
		"short, from one key":    {short, one, copies(100, throughMint...)},
		"long, from fresh keys":  {long, fresh, copies(20, throughMint...)},
		"short, from many keys":  {short, many, copies(2, throughMint...)},
		"short, from fresh keys": {short, fresh, copies(100, touching("a", "b", "c")...)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTimedCluster(t, shortInterval, time.Millisecond/2)
				var chain []format.ID
				for i := range 400 {
					chain = append(chain, c.submitAs(keyOf(attack.key(i)), attack.legs(i))...)
				}
				for range 3 {
					ids := c.submit(attack.victim...)
					c.decideWithin(shortInterval * 3 / 4)
					c.expectApplied(ids)
				}
				c.expectApplied(chain[:3]) // It is slowed down, not stopped.
				c.audit(c.nodes[1])
			})
		})
	}
}

// Bundles through one pool all depend on each other, and are not a chain.
func TestBusyPayerIsNotTakenForAChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTimedCluster(t, shortInterval, 2*time.Millisecond)
		ids := c.submit(copies(3000, slices.Concat(
			[]format.Leg{leg("mint", "give", 0, 1)}, touching("a", "b", "c", "a", "b", "c"), []format.Leg{leg("mint", "take", 0, 0)},
		)...)...)
		c.decide(0)
		c.expectApplied(ids)
	})
}

// On a machine that is short of CPU a call is slow whatever its size. Smaller
// windows would only settle less, and the backlog would grow for ever.
func TestSlowCallsStillSettleWholeWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTimedCluster(t, shortInterval, 40*time.Millisecond)
		c.roomy = true
		ids := c.submit(copies(1500, leg("mint", "lend", 0, 1), leg("a", "touch", 0, 0), leg("mint", "repay", 0, 0))...)
		c.decide(0)
		c.expectApplied(ids)
	})
}

func TestDeadlineBoundsThePasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTimedCluster(t, shortInterval, 40*time.Millisecond)
		c.submit(chained(slices.Repeat([]string{"a"}, format.MaxLegs-2)...))
		c.decideWithin(400 * time.Millisecond)
	})
}

func TestApplicationThatStallsInThePassesHoldsUpOnlyItsOwnBundles(t *testing.T) {
	for name, hangs := range map[string]bool{"its legs outlast their budget": false, "its process hangs": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTimedCluster(t, shortInterval, time.Millisecond/2)
				c.nodes[0].process("a").hangOnLegs.Store(hangs)
				for payer := range 20 {
					c.submitAs(keyOf(payer), []format.Leg{leg("a", "sleep", 0, 3), leg("b", "touch", 0, 0)})
				}
				for range 2 { // The second height also retries the legs that overran.
					ids := c.submit([]format.Leg{leg("b", "lend", 0, 1), leg("c", "touch", 0, 0), leg("b", "repay", 0, 0)})
					c.decideWithin(325 * time.Millisecond)
					c.expectApplied(ids)
				}
			})
		})
	}
}

// A backlog must drain at the speed of the passes, and no height may be long for it.
func TestABacklogDrainsWhileHeightsKeepTheirPace(t *testing.T) {
	// Ordinary bundles on a slow machine: 140 µs in the passes, and 70 to confirm.
	ordinary := []format.Leg{leg("mint", "lend", 0, 1), leg("a", "toil", 0, 70), leg("mint", "repay", 0, 0)}
	for name, backlog := range map[string]struct{ payers, each int }{
		"of many payers": {100, 35},
		"of one payer":   {1, 3500},
		"a deep one":     {10, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTimedCluster(t, shortInterval, time.Millisecond/2)
				c.roomy = true
				for payer := range backlog.payers {
					c.submitAs(keyOf(payer), copies(backlog.each, ordinary...)...)
				}
				began := time.Now()
				for range 3 {
					c.decideWithin(400 * time.Millisecond)
				}
				left := c.nodes[0].Status().Applications[partOf("a")].Bundles
				if settled, took := backlog.payers*backlog.each-left, time.Since(began); settled < 3500 || took > 1545*time.Millisecond {
					t.Errorf("three heights took %v and settled %d bundles, want 3,500", took, settled)
				}
			})
		})
	}
}

func TestOneSlowPassDoesNotShrinkTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTimedCluster(t, shortInterval, 20*time.Millisecond)
		c.roomy = true
		ids := c.submit(copies(500, leg("mint", "lend", 0, 1), leg("a", "touch", 0, 0), leg("mint", "repay", 0, 0))...)
		c.nodes[0].process("a").stall(150 * time.Millisecond)
		c.decide(0)
		c.expectApplied(ids)
	})
}

// However many cheap bundles are ahead in line, those of other applications get past.
func TestNoChainIsLongEnoughToHideOtherBundles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTimedCluster(t, shortInterval, time.Millisecond/2)
		var chain []*format.Tx
		for i := range 21_000 {
			unsigned := format.Draft{Genesis: c.genesis.Hash(), Expiry: 20, Legs: chained()}.Unsigned(format.Address{byte(i), byte(i >> 8)})
			chain = append(chain, must.Get(format.ParseTx(append(unsigned, make([]byte, ed25519.SignatureSize)...))))
		}
		for batch := range slices.Chunk(chain, 3000) {
			c.enqueue(batch)
		}
		ids := c.submit(touching("a", "b", "c"))
		c.decide(0)
		c.expectApplied(ids)
	})
}
