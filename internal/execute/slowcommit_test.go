package execute_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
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

// skipHeights makes a node's commits of application a outlast three heights, until it has long been skipping some.
func (c *cluster) skipHeights(n *node) {
	c.t.Helper()
	n.process("a").commitTime.Store(int64(3 * c.genesis.BlockInterval.Duration))
	c.decideWork(130)
	if s := n.Status(); s.Height-s.Applications[partOf("a")].Height > 10 {
		c.t.Fatalf("the copy has not kept up: %+v", s)
	}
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

		c.skipHeights(n)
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

func TestADiskThatTakesLongerThanAHeightDelaysNoReceiptAndCostsNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		g.BlockInterval.Duration = genesis.MinBlockInterval
		c := newCluster(t, g)
		for _, n := range c.nodes {
			n.syncTime.Store(int64(300 * time.Millisecond))
		}
		for range 50 {
			ids := c.submit(touching("a"), touching("a", "b"))
			c.decide(0)
			c.expect(c.nodes[3], ids, "applied", "applied")
		}
		time.Sleep(time.Second)
		if skipped := c.nodes[3].unreadable(t, 1); skipped > 0 {
			t.Errorf("%d heights cannot be read", skipped)
		}
		c.auditAll()
	})
}

func TestReadsReachSixtyHeightsBackWhileCommitsStaySlow(t *testing.T) {
	bug := knownbug.Expect(t, "an application whose commits stay slow cannot be read at many of the last 60 heights")
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		n := c.nodes[3]
		c.skipHeights(n)
		n.process("a").commitTime.Store(0) // so that no height is missing merely because it is late
		c.decideWork(10)
		if skipped := c.nodes[0].unreadable(t, n.Height()-60); skipped > 0 {
			t.Fatalf("a copy with quick commits lacks %d heights", skipped)
		}
		if skipped := n.unreadable(t, n.Height()-60); skipped > 0 {
			bug.Errorf("%d of the last 60 heights cannot be read", skipped)
		}
	})
}

func TestACopyThatSkipsHeightsStillChecksEachOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		n := c.nodes[3]
		c.skipHeights(n)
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

// A copy that has trailed by fewer heights than reads reach can still answer for each, once it has made them up.
func TestABusySpellCostsNoReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		n := c.nodes[3]
		n.process("a").commitTime.Store(int64(3 * time.Second))
		c.decideWork(61)
		n.process("a").commitTime.Store(int64(time.Millisecond))
		c.decideWork(10)
		if skipped := n.unreadable(t, n.Height()-60); skipped > 0 {
			t.Errorf("%d of the last 60 heights cannot be read", skipped)
		}
	})
}

// A checkpoint saves the writes of many heights, so its commit may well outlast one.
func TestTheLongCommitsOfAReplayCostNoReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		for range 400 {
			c.decide(0)
		}
		n := c.nodes[3]
		n.process("a").heightTime.Store(int64(40 * time.Millisecond))
		n.restart("a", vault)
		time.Sleep(time.Minute)
		if skipped := n.unreadable(t, n.Height()-60); skipped > 0 {
			t.Errorf("%d of the last 60 heights cannot be read", skipped)
		}
	})
}

// An archive may skip no height, and a replay skips no more than 64.
func TestEveryApplicationWithSlowCommitsTakesBundles(t *testing.T) {
	for _, with := range []struct {
		name    string
		archive bool
		commit  time.Duration
		open    bool
	}{
		{"slow commits", false, 3 * time.Second, false},
		{"slow commits on archives", true, 3 * time.Second, true},
		{"commits that outlast 64 heights", false, 100 * time.Second, true},
	} {
		t.Run(with.name, func(t *testing.T) {
			errorf := t.Errorf
			if with.open {
				errorf = knownbug.Expect(t, "an application runs no bundles with "+with.name).Errorf
			}
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, vaultGenesis(4))
				for _, n := range c.nodes[2:] {
					n.stop()
					n.archive = with.archive
					n.process("a").commitTime.Store(int64(with.commit))
					n.start()
				}
				time.Sleep(time.Second)
				for began := time.Now(); time.Since(began) < 2*time.Minute+4*with.commit; {
					c.decide(0)
				}
				ids := c.submit(touching("a", "b"))
				for range 10 {
					c.decideInRounds(0)
				}
				if outcome := c.nodes[0].outcome(ids[0]); outcome != "applied" {
					errorf("after ten heights the only bundle is %s", outcome)
				}
			})
		})
	}
}

func TestACopyComesBackFromACrashWhileItSkipsHeights(t *testing.T) {
	for _, crashes := range []string{"the node", "the application"} {
		t.Run(crashes, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, vaultGenesis(4))
				n := c.nodes[3]
				c.skipHeights(n)
				ids := c.submit(touching("a"), touching("a", "b"))
				c.decide(0)
				if n.Status().Applications[partOf("a")].Height == n.Height() || n.outcome(ids[0]) != "applied" {
					t.Fatal("the script has failed: no answered height waits for its commit")
				}
				n.process("a").commitTime.Store(0)
				if crashes == "the node" {
					n.stop()
					n.start()
				} else {
					n.restart("a", vault)
				}
				c.decideWork(10)
				if s := n.Status(); s.Applications[partOf("a")].Height != s.Height || n.root("a") != c.nodes[0].root("a") {
					t.Errorf("the status is %+v", s)
				}
				c.audit(n)
			})
		})
	}
}
