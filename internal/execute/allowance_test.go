package execute_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/report"
)

var quarterOfAnAllowance = make([]byte, format.MaxCutBytes)

// submitHeavy offers a batch that passes for a full cut.
func (c *cluster) submitHeavy(legs []format.Leg) []format.ID {
	ids := c.submit(legs)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.batches[c.unordered[len(c.unordered)-1].Tip].Bytes = quarterOfAnAllowance
	return ids
}

// floodWithCuts has validator 3 name a new and full cut in every round, and returns how
// many the others have stored in the second half of those.
func (c *cluster) floodWithCuts(name func(number int, m *format.Manifest)) int64 {
	m := c.propose(3)
	var before int64
	for number := range failedRounds {
		if number == failedRounds/2 {
			before = c.cutsStored.Load()
		}
		c.submitHeavy(touching("b"))
		c.mu.Lock()
		last := len(c.unordered) - 1
		m.Cut, c.unordered = slices.Clone(c.unordered[last:]), c.unordered[:last]
		c.mu.Unlock()
		m.Root = m.CombinedRoot()
		name(number, m)
		time.Sleep(5 * time.Second)
	}
	if before < 4 {
		c.t.Fatalf("the script has failed: %d cuts were stored", before)
	}
	return c.cutsStored.Load() - before
}

// Validator 3 neither reports nor votes, so what would be a dispute stays a split.
func TestALongSplitStoresNoCutOfItsLaterRounds(t *testing.T) {
	for _, way := range []string{"proposals", "first notices", "second notices"} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, vaultGenesis(4))
			c.nodes[2].restart("a", wrongVault(500))
			c.nodes[3].alterStandings(func(_ mesh.Peer, s *report.Standing) { s.Reports = nil })
			time.Sleep(5 * time.Second)
			c.submit([]format.Leg{leg("a", "take", 0, 0)})
			stored := c.floodWithCuts(func(number int, m *format.Manifest) {
				if way == "first notices" {
					m.Apps = nil
				}
				if way != "proposals" {
					c.nodes[3].SendNotice(number, *m)
					return
				}
				for _, n := range c.nodes[:3] {
					n.Verify(t.Context(), c.laterRound(3, number), m.Encode())
				}
			})
			if stored > 0 {
				t.Errorf("%s: %d more in the last %d rounds", way, stored, failedRounds/2)
			}

			c.nodes[2].restart("a", vault)
			time.Sleep(5 * time.Second)
			c.decide(0)
			c.submit(touching("b"))
			c.decide(3)
		})
	}
}

// Rounds fail for any reason until the proposer has spent all of its allowance.
func TestASpentAllowanceKeepsNoHeightFromBeingDecided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.submit(touching("a", "b"))
		valid := c.propose(3)
		c.floodWithCuts(func(number int, m *format.Manifest) { c.nodes[3].SendNotice(number, *m) })
		round := c.laterRound(3, failedRounds)
		if c.nodes[0].Verify(t.Context(), round, valid.Encode()) {
			t.Fatal("the script has failed: the allowance is not spent")
		}
		if round.Polka, round.Valid = true, true; !c.nodes[0].Verify(t.Context(), round, valid.Encode()) {
			t.Error("the valid block is refused")
		}

		var m *format.Manifest
		for number := range 3 {
			c.submitHeavy(touching("a", "b"))
			m = must.Get(format.ParseManifest(must.Get(c.nodes[3].Propose(t.Context(), c.laterRound(3, number)))))
		}
		if votes := c.votes(3, m); votes != 4 {
			t.Fatalf("a proposer that has counted half of its allowance gets %d votes", votes)
		}
		c.commit(m)
		if m = c.decide(3); len(m.Cut) == 0 || m.Transcript == (format.Hash{}) {
			t.Errorf("the next height has the cut %v and the transcript %v", m.Cut, m.Transcript)
		}
	})
}

// A bundle that is ordered already needs no cut, but a transcript.
func TestAFrugalProposerRunsNoBundle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.submit(touching("a", "b"))
		late := c.round(0)
		late.Deadline = time.Now()
		c.commit(must.Get(format.ParseManifest(must.Get(c.nodes[0].Propose(t.Context(), late)))))
		if c.propose(0).Transcript == (format.Hash{}) {
			t.Fatal("the script has failed: no bundle waits")
		}
		for range 2 {
			c.submitHeavy(touching("b"))
			c.propose(0)
		}
		if m := c.decide(0); len(m.Cut) > 0 || m.Transcript != (format.Hash{}) {
			t.Errorf("it has the cut %v and the transcript %v", m.Cut, m.Transcript)
		}
	})
}

// A voter writes batches again if its cache has lost them, and they come with a new one that it has fetched.
// Faulty validators can arrange both at every turn. A proposer that counted each batch once would then be
// refused by that voter, and go on naming them for good.
func TestAProposerCountsACutEachTimeThatItNamesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.submitHeavy(touching("b"))
		for range 2 {
			if len(c.propose(0).Cut) == 0 {
				t.Fatal("it is frugal before it has named half of its allowance")
			}
		}
		if m := c.decide(0); len(m.Cut) > 0 {
			t.Errorf("it names the cut %v a third time", m.Cut)
		}
		if len(c.decide(0).Cut) == 0 {
			t.Error("the next height has no cut")
		}
	})
}
