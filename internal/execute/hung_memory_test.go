package execute_test

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

// Application a hangs in one single, on every validator. At each height one batch has a tiny single
// for it, among 900 kB for b that settle at once.
func TestAHungApplicationKeepsNoBatchesOfOthersInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const heights = 100
		c := newCluster(t, vaultGenesis(4))
		c.submit([]format.Leg{leg("a", "sleep", 0, 1000)})
		defer time.Sleep(1000 * time.Second)
		c.decide(0)

		var batches []weak.Pointer[byte]
		for i := range heights {
			draft := format.Draft{Genesis: c.genesis.Hash(), Expiry: c.Newest() + 20, Legs: touching("a")}
			txs := []*format.Tx{must.Get(draft.Sign(clientKey))}
			for draft.Legs, draft.Memo = touching("b"), make([]byte, 128_000); len(txs) < 8; draft.Salt++ {
				txs = append(txs, must.Get(draft.Sign(clientKey)))
			}
			c.enqueue(txs)
			digest := c.decide(i % 4).Cut[0].Tip
			c.expectApplied([]format.ID{txs[1].ID})

			// The lanes and history would have it on the disk by now.
			c.mu.Lock()
			batches = append(batches, weak.Make(&c.batches[digest].Bytes[0]))
			delete(c.batches, digest)
			c.blocks[len(c.blocks)-1].Batches = nil
			c.mu.Unlock()
		}
		runtime.GC()
		kept := 0
		for _, b := range batches {
			if b.Value() != nil {
				kept++
			}
		}
		if s := c.nodes[0].Status().Applications[partOf("a")]; kept > 10 {
			t.Errorf("%d tiny singles wait, and they keep %d of %d batches of 900 kB in memory", s.Singles, kept, heights)
		}
	})
}

// Each batch has one single, which keeps all of it in memory, and a megabyte of expired bundles that take 5 MB parsed.
func TestDenseBatchesAreHeldForAHungApplicationByTheirWeight(t *testing.T) {
	slowtest.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		const heights, statedBytes, parsedBytes = 70, 320e6, 5e6
		c := newCluster(t, vaultGenesis(4))
		c.decide(0)
		c.nodes[3].process("b").stall(1000 * time.Second)
		defer time.Sleep(1000 * time.Second)

		dense := must.Get(format.Draft{Genesis: c.genesis.Hash(), Legs: slices.Repeat([]format.Leg{{App: "a"}}, format.MaxLegs)}.Sign(clientKey))
		for range heights {
			single := must.Get(format.Draft{Genesis: c.genesis.Hash(), Expiry: c.Newest() + 20, Legs: touching("b")}.Sign(clientKey))
			c.enqueue(append(slices.Repeat([]*format.Tx{dense}, 5000), single))
			c.decide(0)
		}
		if held := c.nodes[3].HeldMegablocks(); held < heights/2 || held*parsedBytes > statedBytes {
			t.Errorf("%d megablocks of 5 MB are held", held)
		}
	})
}

// The single keeps its whole batch, which takes 5 MB parsed.
func TestAMegablockThatIsReadFromHistoryCountsItsBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parsedBytes = 5e6
		c := newCluster(t, vaultGenesis(1))
		dense := must.Get(format.Draft{Genesis: c.genesis.Hash(), Legs: slices.Repeat([]format.Leg{{App: "a"}}, format.MaxLegs)}.Sign(clientKey))
		single := must.Get(format.Draft{Genesis: c.genesis.Hash(), Expiry: 20, Legs: touching("b")}.Sign(clientKey))
		c.enqueue(append(slices.Repeat([]*format.Tx{dense}, 5000), single))
		if _, weight := c.nodes[0].ReadDecided(c.decide(0).Height); weight < parsedBytes/2.5 {
			t.Errorf("a megablock of 5 MB counts for %d bytes", weight)
		}
	})
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools are emptied in two steps.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// The bundles wait for an application, so the height that runs them has no batch.
func TestLateBundlesAreHeldByTheirWeight(t *testing.T) {
	for name, draft := range map[string]format.Draft{
		"many legs":   {Legs: slices.Repeat(touching("a"), format.MaxLegs)},
		"full purses": {Legs: slices.Concat(slices.Repeat([]format.Leg{leg("a", "lend", 0, 0)}, format.MaxObligations), slices.Repeat(touching("a"), format.MaxLegs-format.MaxObligations))},
		"a long memo": {Legs: touching("a", "a"), Memo: make([]byte, 4000)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const bundles, reads = 200, 20
				c := newCluster(t, vaultGenesis(4))
				n := c.nodes[3]
				c.decide(0)
				n.process("b").stall(1000 * time.Second) // so that the node holds every later height
				defer time.Sleep(1000 * time.Second)
				c.submit(touching("b"), []format.Leg{leg("a", "sleep", 0, 3)})
				c.decide(0)

				var txs []*format.Tx
				for draft.Genesis, draft.Expiry = c.genesis.Hash(), c.Newest()+20; len(txs) < bundles; draft.Salt++ {
					txs = append(txs, must.Get(draft.Sign(clientKey)))
				}
				c.enqueue(txs)
				c.decide(0)
				time.Sleep(3 * time.Second)
				m := c.decide(0)
				if legs := m.Apps[partOf("a")].Legs; len(m.Cut) > 0 || legs != bundles*len(draft.Legs) {
					t.Fatalf("height %d runs %d legs", m.Height, legs)
				}

				_, weight := n.ReadDecided(m.Height)
				before, blocks := liveBytes(), make([]any, reads)
				for i := range blocks {
					blocks[i], _ = n.ReadDecided(m.Height)
				}
				taken := (liveBytes()-before)/reads + bundles*len(txs[0].Bytes) // This history lends those bytes, where a disk would copy them.
				runtime.KeepAlive(blocks)
				applied := n.HeldWeight(m.Height)
				t.Logf("it takes %d bytes, and counts for %d when it is read and %d when it is applied", taken, weight, applied)
				if 2*taken > 5*min(weight, applied) {
					t.Error("that is over two and a half times its weight")
				}
			})
		})
	}
}
