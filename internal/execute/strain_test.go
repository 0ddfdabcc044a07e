package execute_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// withAStrainedNode returns a cluster whose last node takes so long for every call that its receipts are late.
func withAStrainedNode(t *testing.T) (*cluster, *node) { return withAStrainedNodeAmong(t, 4) }

func withAStrainedNodeAmong(t *testing.T, validators int) (*cluster, *node) {
	g := vaultGenesis(validators)
	g.BlockInterval.Duration = 125 * time.Millisecond
	c := newCluster(t, g)
	n := c.nodes[validators-1]
	for _, p := range n.processes {
		p.callTime.Store(int64(300 * time.Millisecond))
	}
	for !n.Status().Strained {
		c.decideWithoutTheLast("a")
	}
	return c, n
}

func (c *cluster) decideWithoutTheLast(app string) {
	c.submit(touching(app))
	c.commit(c.propose(0))
	time.Sleep(200 * time.Millisecond)
}

func TestAStrainedNodeSaysSoBeforeItTrails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n := withAStrainedNode(t)
		if status := n.Status(); status.Applications[partOf("a")].Height+2 < status.Newest || c.nodes[0].Status().Strained {
			t.Errorf("it says so only at %+v, or a sound node does", status)
		}
	})
}

func TestAStrainedNodeFetchesOnlyResultsThatItsCopyWillNotMake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n := withAStrainedNode(t)
		time.Sleep(time.Second)
		before := c.resultsFetched.Load()
		for range 10 {
			c.decideWithoutTheLast("a")
		}
		if fetched := c.resultsFetched.Load() - before; fetched > 0 {
			t.Errorf("it has fetched the results of %d heights", fetched)
		}

		n.process("b").stall(4 * time.Second)
		ids := c.submit(touching("b"))
		for range 6 {
			c.decideWithoutTheLast("a")
		}
		c.expect(n, ids, "applied")
	})
}

func TestAStrainEndsOnlyOnceTheNodeIsAsQuickAsTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n := withAStrainedNode(t)
		for _, other := range c.nodes[:3] {
			other.process("a").callTime.Store(int64(40 * time.Millisecond))
		}
		for _, stage := range []struct {
			call     time.Duration
			strained bool
		}{{60 * time.Millisecond, true}, {40 * time.Millisecond, false}, {60 * time.Millisecond, false}} {
			n.process("a").callTime.Store(int64(stage.call))
			for range 15 {
				c.decideWithoutTheLast("a")
			}
			if got := n.Status().Strained; got != stage.strained {
				t.Errorf("with calls of %v, strained is %v", stage.call, got)
			}
		}
	})
}

func TestHeightsLengthenOnlyWhileOneIsStrainedAndHasFallenBehind(t *testing.T) {
	for _, validators := range []int{4, 10} {
		synctest.Test(t, func(t *testing.T) {
			c, n := withAStrainedNodeAmong(t, validators)
			// lingered counts those of some heights that would have been put off, although each has work.
			lingered := func(heights int) (count int) {
				for range heights {
					if c.submit(touching("a")); c.nodes[0].Lingers(c.round(0)) {
						count++
					}
					c.announce(must.Get(format.ParseManifest(must.Get(c.nodes[0].Propose(t.Context(), c.round(0))))))
					time.Sleep(50 * time.Millisecond)
				}
				return count
			}
			lingered(30)
			if count := lingered(10); count < 10 {
				t.Errorf("while one of %d is behind, %d of 10 heights are put off", validators, count)
			}
			for _, p := range n.processes {
				p.callTime.Store(0)
			}
			lingered(50)
			if count := lingered(10); count > 0 {
				t.Errorf("once it is as quick as the others, %d of 10 heights are put off", count)
			}
		})
	}
}
