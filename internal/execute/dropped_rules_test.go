package execute_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/app/protocol"
)

func TestACopyWhoseProgramHasDroppedTheRulesOfAQueuedSingleAsksForASnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		late := c.nodes[3]
		c.decide(0)
		for _, n := range c.nodes {
			n.process("c").stall(time.Minute)
		}
		c.submit(touching("c"))
		c.decide(0)
		time.Sleep(time.Second)
		late.stop()
		late.process("c").stall(0)
		late.process("c").rulesFrom.Store(3)
		late.process("c").oldestRules.Store(1)
		time.Sleep(time.Minute)
		c.decide(0)
		late.start()
		c.decide(0)
		time.Sleep(time.Second)
		if got, _ := c.refusal.Load().(protocol.Refusal); got.Ordered != 2 || got.SettledBy == 0 {
			t.Errorf("catch-up is told %+v", got)
		}
	})
}
