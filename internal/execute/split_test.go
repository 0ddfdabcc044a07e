package execute_test

import (
	"bytes"
	"context"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/execute"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/report"
)

// Validator 3's copy is slow, and of the other three one differs.
func TestASplitIsShownWithItsEvidenceAndStopsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.nodes[2].restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		c.nodes[3].process("a").stall(20 * time.Second)
		ids := c.submit(touching("a"), []format.Leg{leg("a", "take", 0, 0)})
		if votes := c.votes(0, c.propose(0)); votes != 2 {
			t.Fatalf("the script has failed: %d votes", votes)
		}
		time.Sleep(10 * time.Second)
		for _, n := range c.nodes[:3] {
			if s := n.Status().Applications[partOf("a")]; !s.Split || s.Disputed || !n.Ready() {
				t.Errorf("node %d says %+v", n.self, s)
			}
			if c.expectAlarm(n, 1, ids[1]).Evidence == "" {
				t.Errorf("node %d has saved no evidence", n.self)
			}
		}

		// The fourth report decides it.
		time.Sleep(15 * time.Second)
		if s := c.nodes[0].Status().Applications[partOf("a")]; s.Split || s.Alarm != nil {
			t.Errorf("a result has a quorum, and the status is %+v", s)
		}
		c.decide(0)
		c.expect(c.nodes[0], ids, "applied", "applied")
	})
}

// Validator 3 gives a false result for every step, and validator 2's true one does not reach validator 0. So
// there some step is always split. Under quarantine an alarm would keep the application's bundles waiting.
func TestALiarBesideABusyApplicationShowsNoSplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.nodes[3].alterStandings(func(_ mesh.Peer, s *report.Standing) {
			s.Reports = append([]report.Report(nil), s.Reports...)
			for i := range s.Reports {
				s.Reports[i].Root[0]++
			}
		})
		c.nodes[2].alterStandings(func(to mesh.Peer, s *report.Standing) {
			if to == 0 {
				s.Reports = nil
			}
		})
		c.submit(touching("a"))
		m := c.propose(0)
		for range 15 {
			c.submit(touching("a"))
			time.Sleep(time.Second)
			c.votes(0, m)
			next := c.proposeOn(m, 0)
			if s := c.nodes[0].Status().Applications[partOf("a")]; s.Split || s.Alarm != nil {
				t.Fatalf("at height %d the status is %+v", m.Height, s)
			}
			c.commit(m)
			m = next
		}
	})
}

// Promise 4, read to the letter. The others receive the same messages from a liar as from this
// honest validator, so whatever passed this test would let any one validator stop the chain.
func TestOneHonestValidatorThatDiffersStopsTheHeight(t *testing.T) {
	bug := knownbug.Expect(t, "a height commits although an honest minority has another result")
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.nodes[3].restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		c.submit([]format.Leg{leg("a", "take", 0, 0)})
		m := c.propose(0)
		time.Sleep(10 * time.Second) // Everybody has its report by now.
		switch votes := c.votes(0, m); {
		case votes == 4:
			t.Error("the script has failed: nobody differs")
		case votes >= c.genesis.Quorum():
			bug.Errorf("%d of 4 validators vote for it", votes)
		}
	})
}

// showToFew has validator 3 use its turn to make only some validators run a step, and lie about the result.
func (c *cluster) showToFew(few ...mesh.Peer) {
	c.t.Helper()
	liar, before := c.nodes[3], c.nodes[0].process("a").singles.Load()
	var lied atomic.Bool
	liar.alterStandings(func(_ mesh.Peer, s *report.Standing) {
		s.Reports = slices.Clone(s.Reports)
		for i := range s.Reports {
			lied.Store(true)
			s.Reports[i].Root[0]++
		}
	})
	lie := *liar.lie.Load()
	liar.lie.Store(new(func(to mesh.Peer, topic mesh.Topic, message []byte) []byte {
		if !slices.Contains(few, to) && topic != execute.ReportTopic {
			return nil
		}
		return lie(to, topic, message)
	}))
	c.submit(touching("a"))
	c.propose(3)
	c.mu.Lock()
	c.unordered = nil // Nobody else has the batch.
	c.mu.Unlock()
	time.Sleep(7 * time.Second)
	if !lied.Load() || c.nodes[0].process("a").singles.Load() == before {
		c.t.Fatalf("the script has failed: validator 0 has not run the step, or heard no lie")
	}
}

// stageFalseSplit does that while validator 2 is out of reach, which cannot be told from a true split.
func (c *cluster) stageFalseSplit() {
	c.t.Helper()
	c.nodes[2].unreachable.Store(true)
	defer c.nodes[2].unreachable.Store(false)
	c.showToFew(0)
	if !c.nodes[0].Status().Applications[partOf("a")].Split {
		c.t.Fatalf("the script has failed: no split is shown")
	}
}

// Every honest validator is up, and none differs from another.
func TestOneLiarRaisesNoSplitAlarm(t *testing.T) {
	for _, few := range [][]mesh.Peer{{0}, {0, 1}} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, vaultGenesis(4))
			c.showToFew(few...)
			for _, n := range c.nodes[:3] {
				if s := n.Status().Applications[partOf("a")]; s.Split || s.Alarm != nil {
					t.Errorf("when %v are shown the step, validator %d raises it", few, n.self)
				}
			}
		})
	}
}

// No honest validator differs from another. But validator 0 hears the same as if validator 3's copy were wrong.
func TestOneLiarRaisesNoSplitAlarmBesideAnOutage(t *testing.T) {
	bug := knownbug.Expect(t, "one liar can raise a split's alarm while another validator is out")
	for _, few := range [][]mesh.Peer{{0}, {0, 1}} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, vaultGenesis(4))
			c.nodes[2].unreachable.Store(true)
			c.showToFew(few...)
			if c.nodes[0].Status().Applications[partOf("a")].Split {
				bug.Errorf("when %v are shown the step, validator 0 raises it", few)
			}
		})
	}
}

// Validator 3 is connected and says that it is well, but reports nothing. Of the other three one differs.
func TestASplitIsShownBesideAValidatorThatKeepsSilent(t *testing.T) {
	stage := func(t *testing.T) *cluster {
		c := newCluster(t, vaultGenesis(4))
		c.nodes[2].restart("a", wrongVault(500))
		c.nodes[3].alterStandings(func(_ mesh.Peer, s *report.Standing) { *s = report.Standing{Part: s.Part} })
		time.Sleep(5 * time.Second)
		c.submit([]format.Leg{leg("a", "take", 0, 0)})
		return c
	}
	expect := func(t *testing.T, nodes []*node) {
		time.Sleep(10 * time.Second)
		for _, n := range nodes {
			if s := n.Status().Applications[partOf("a")]; !s.Split || s.Alarm == nil {
				t.Errorf("node %d says %+v", n.self, s)
			}
		}
	}
	t.Run("by whoever has proposed the work", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := stage(t)
			c.propose(0)
			expect(t, c.nodes[:1])
		})
	})
	t.Run("by all, once it is ordered", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := stage(t)
			c.nodes[3].process("a").stall(time.Minute)
			c.decide(3)
			expect(t, c.nodes[:3])
		})
	})
}

func TestAFalseSplitKeepsNoBundleOutUnderQuarantine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := vaultGenesis(4)
		g.Quarantine = true
		c := newCluster(t, g)
		c.stageFalseSplit()
		c.decide(1)
		bundle := c.submit(touching("a", "b"))
		c.decide(0)
		c.expect(c.nodes[0], bundle, "applied")
	})
}

// The liar chooses the step, so each file could be as large as a cut.
func TestFalseSplitsDoNotFillTheDiskWithEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		for range 3 {
			c.stageFalseSplit()
			c.decide(1)
			time.Sleep(time.Minute)
		}
		if files := must.Get(os.ReadDir(c.nodes[0].evidence)); len(files) != 1 {
			t.Errorf("the evidence is %v", files)
		}
	})
}

// The operator needs the evidence of the dispute, and an ABCI application cannot leave it without.
func TestAFalseSplitDoesNotHideTheEvidenceOfADispute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.nodes[1].restart("a", wrongVault(500))
		c.nodes[2].restart("a", wrongVault(600))
		time.Sleep(5 * time.Second)
		c.stageFalseSplit()
		ids := c.submit([]format.Leg{leg("a", "take", 0, 0)})
		c.votes(0, c.propose(0))
		time.Sleep(5 * time.Second)
		if !c.nodes[0].Status().Applications[partOf("a")].Disputed {
			t.Fatal("the script has failed: there is no dispute")
		}
		evidence := c.nodes[0].Status().Applications[partOf("a")].Alarm.Evidence
		if !bytes.Contains(must.Get(os.ReadFile(evidence)), []byte(ids[0].String())) {
			t.Errorf("%s lacks the disputed transaction", evidence)
		}
	})
}

// The search for a dissent's transaction takes a second here, since no peer answers it.
func TestADissentNeverShowsTheEvidenceOfASplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		odd := c.nodes[2]
		odd.restart("a", wrongVault(500))
		time.Sleep(5 * time.Second)
		c.nodes[3].process("a").stall(20 * time.Second)
		ids := c.submit([]format.Leg{leg("a", "take", 0, 0)})
		m := c.propose(0)
		c.votes(0, m)
		time.Sleep(10 * time.Second)
		split := c.expectAlarm(odd, 1, ids[0]).Evidence
		for _, n := range c.nodes {
			n.services.Range(func(topic, _ any) bool {
				n.Serve(topic.(mesh.Topic), func(ctx context.Context, _ mesh.Peer, _ []byte) ([]byte, error) {
					<-ctx.Done()
					return nil, ctx.Err()
				})
				return true
			})
		}
		go c.commit(m)
		for range 50 {
			if s := odd.Status().Applications[partOf("a")]; s.Dissenting && s.Alarm != nil && s.Alarm.Evidence == split {
				t.Errorf("the dissent has the alarm %+v", s.Alarm)
			}
			time.Sleep(100 * time.Millisecond)
		}
		c.expectAlarm(odd, 1, format.ID{})
	})
}

// proposeAnew has validator 0 propose a new cut.
func (c *cluster) proposeAnew(number int, voters []*node) (m *format.Manifest, votes int64) {
	c.submit(touching("b"))
	encoded := must.Get(c.nodes[0].Propose(context.Background(), c.laterRound(0, number)))
	for _, n := range voters {
		if n.Verify(context.Background(), c.laterRound(0, number), encoded) {
			votes++
		}
	}
	time.Sleep(5 * time.Second)
	return must.Get(format.ParseManifest(encoded)), votes
}

const failedRounds = 40

// failRounds returns how many cuts of their second half the voters have stored.
func (c *cluster) failRounds(voters []*node) (stored int64) {
	for number := range failedRounds {
		before := c.cutsStored.Load()
		if _, votes := c.proposeAnew(number, voters); votes >= c.genesis.Quorum() {
			c.t.Fatalf("the script has failed: round %d has %d votes", number, votes)
		}
		if number >= failedRounds/2 {
			stored += c.cutsStored.Load() - before - 1 // The proposer reads its own.
		}
	}
	return stored
}

// The rounds go on for as long as the dispute does, and only a new height prunes the log.
func TestADisputeStoresNoCutOfItsLaterRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.nodes[2].restart("a", wrongVault(500))
		c.nodes[3].restart("a", wrongVault(600))
		time.Sleep(5 * time.Second)
		ids := c.submit([]format.Leg{leg("a", "take", 0, 0)})
		if stored := c.failRounds(c.nodes); stored > 0 {
			t.Errorf("%d cuts were stored, for notices and proposals that nobody may vote for", stored)
		}

		for _, n := range c.nodes[2:] {
			n.restart("a", vault)
		}
		time.Sleep(5 * time.Second)
		m, votes := c.proposeAnew(failedRounds, c.nodes)
		if votes != 4 {
			t.Fatalf("once it is mended there are %d votes", votes)
		}
		c.commit(m)
		c.expect(c.nodes[0], ids, "applied")
	})
}
