package execute_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
)

// withATrailingCopy returns a cluster in which validator 0's copy of "a" has been stalled for some heights.
func withATrailingCopy(t *testing.T) *cluster {
	c := newCluster(t, vaultGenesis(4))
	c.nodes[0].process("a").stall(time.Minute)
	for range 3 {
		c.submit(touching("a"))
		c.decide(1)
	}
	return c
}

func TestAProposerWhoseCopyTrailsKeepsNoBystanderWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withATrailingCopy(t)
		ids := c.submit(touching("a"), touching("b"), touching("c"), touching("b", "c"))
		began := time.Now()
		m := c.propose(0)
		if took := time.Since(began); took >= linkDelay {
			t.Errorf("it took %v to propose", took)
		}
		c.commit(m)
		c.expect(c.nodes[1], ids, "pending", "applied", "applied", "applied")
		c.decide(1)
		c.expect(c.nodes[1], ids[:1], "applied")
	})
}

func TestAProposerWaitsForReportsIfItsTrailingCopiesHaveMostOfTheWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withATrailingCopy(t)
		ids := c.submit(touching("a"), touching("a"), touching("b"))
		c.decide(0)
		c.expect(c.nodes[1], ids, "applied", "applied", "applied")
	})
}

// A few transactions in a hundred enter where their application has stalled, which makes them the tail.
func TestResultsAreFetchedAtOnceForACopyThatTrails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withATrailingCopy(t)
		c.submit(touching("a"))
		m := c.propose(1)
		var results format.Results
		time.AfterFunc(3*linkDelay, func() { results = c.nodes[0].resultsAt(m.Height, partOf("a")) })
		c.commit(m)
		if results == nil {
			t.Errorf("it has no results %v after the decision", 3*linkDelay)
		}
	})
}
