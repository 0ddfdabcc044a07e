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
