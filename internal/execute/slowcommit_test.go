package execute_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
)

// decideWork decides so many heights, each with a single and a bundle for application a.
func (c *cluster) decideWork(heights int) {
	for range heights {
		c.submit(touching("a"), touching("a", "b"))
		c.decide(0)
	}
}

// unreadable counts the heights from first on at which a node does not answer for application a.
func (n *node) unreadable(t *testing.T, first format.Height) (heights int) {
	for height := first; height <= n.Height(); height++ {
		if _, err := n.Query(t.Context(), partOf("a"), protocol.QueryRequest{Height: height, Key: []byte("any")}); err != nil {
			heights++
		}
	}
	return heights
}

func TestOnlyCommitsThatStaySlowSkipHeights(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		n := c.nodes[3]
		n.process("a").commitTime.Store(int64(5 * time.Second))
		c.decideWork(1)
		n.process("a").commitTime.Store(0)
		c.decideWork(40)
		if skipped := n.unreadable(t, 1); skipped > 0 {
			t.Errorf("one long commit has cost the reads at %d heights", skipped)
		}

		n.process("a").commitTime.Store(int64(600 * time.Millisecond))
		c.decideWork(120)
		if s := n.Status(); s.Height-s.Applications[partOf("a")].Height > 10 {
			t.Errorf("the copy has not kept up: %+v", s)
		}

		n.process("a").commitTime.Store(0)
		c.decideWork(10)
		first := n.Height()
		c.decideWork(10)
		if skipped := n.unreadable(t, first); skipped > 0 {
			t.Errorf("the commits are quick again, and %d heights are skipped", skipped)
		}
		c.audit(n)
	})
}

func TestACopyThatSkipsHeightsStillChecksEachOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		n := c.nodes[3]
		n.process("a").commitTime.Store(int64(600 * time.Millisecond))
		c.decideWork(100)
		n.process("a").tamper.Store(new(func(r *protocol.Result) { r.Code = "wrong" }))
		ids := c.submit(touching("a"))
		wrong := c.decide(0).Height
		n.process("a").tamper.Store(nil)
		c.decideWork(20)
		s := n.Status().Applications[partOf("a")]
		if !s.Dissenting || s.Height != wrong-1 || s.Alarm == nil || s.Alarm.Height != wrong {
			t.Errorf("the copy got height %d wrong, and says %+v", wrong, s)
		}
		c.expect(n, ids, "applied")
	})
}
