package execute_test

import (
	"testing"
	"testing/synctest"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
)

func TestASlowBundleRunsOnAnIdleChain(t *testing.T) {
	bug := knownbug.Expect(t, "a bundle that alone needs more time than a height gives never runs")
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		ids := c.submit([]format.Leg{leg("a", "work", 0, 2000), leg("b", "touch", 0, 0)})
		for height := range 21 {
			c.decide(height % 4)
		}
		if got := c.nodes[0].outcome(ids[0]); got == "0 expired" {
			bug.Errorf("one of 2 s has expired")
		} else {
			c.expectApplied(ids)
		}
	})
}
