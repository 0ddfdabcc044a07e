package execute_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/execute/replica"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/report"
)

// A node votes as soon as its own state is at the tip, and proposers must not count on its copies yet.
func TestACopyThatStillReplaysIsCalledLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		var late atomic.Bool
		n := c.nodes[3]
		n.alterStandings(func(_ mesh.Peer, s *report.Standing) {
			if s.Part == partOf("a") {
				late.Store(s.Late)
			}
		})
		n.process("a").stall(time.Minute)
		for range replica.NearHeights + 1 {
			c.submit(touching("a"))
			c.decide(0)
		}
		if time.Sleep(time.Second); !late.Load() {
			t.Error("a copy that is far behind its node is said to be on time")
		}
		if time.Sleep(time.Minute); late.Load() {
			t.Error("it is still called late once it has caught up")
		}
	})
}
