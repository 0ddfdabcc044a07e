package execute_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/knownbug"
)

func TestAnApplicationWithAnotherChainsDataHoldsUpOnlyItself(t *testing.T) {
	bug := knownbug.Expect(t, "the first height waits for good on an application that has another chain's data")
	synctest.Test(t, func(t *testing.T) {
		old, c := newCluster(t, vaultGenesis(4)), newCluster(t, vaultGenesis(4))
		old.decideWork(3)
		for _, n := range old.nodes {
			n.stop()
		}
		for i, n := range c.nodes[:2] {
			n.stop()
			_ = n.process("a").host.Swap(old.nodes[i].process("a").host.Load()).Close()
			n.start()
		}
		time.Sleep(3 * time.Minute) // One that has never answered gets 20 seconds.
		var voters int64
		for _, n := range c.nodes {
			if !n.Status().Applications[partOf("b")].Running {
				t.Fatalf("the script has failed: the status is %+v", n.Status())
			}
			if n.MayVote(0, 0, false) {
				voters++
			}
		}
		if voters < c.genesis.Quorum() {
			bug.Errorf("after three minutes only %d of 4 validators vote", voters)
		}
	})
}
