package execute_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func TestAProposerRunsItsLegsOnceUnlessARoundHasFailed(t *testing.T) {
	const work = 20 * time.Millisecond
	for failed, want := range []time.Duration{work, 2 * work} {
		synctest.Test(t, func(t *testing.T) {
			c := newTimedCluster(t, shortInterval, 0)
			ids := c.submit([]format.Leg{leg("a", "work", 0, uint64(work.Milliseconds())), leg("b", "touch", 0, 0)})
			round, began := c.round(0), time.Now()
			round.Failed = failed
			m := must.Get(format.ParseManifest(must.Get(c.nodes[0].Propose(t.Context(), round))))
			if took := time.Since(began); took != want {
				t.Errorf("after %d failed rounds the build took %v, want %v", failed, took, want)
			}
			if votes := c.votes(0, m); votes < c.genesis.Quorum() {
				t.Fatalf("it got %d votes", votes)
			}
			c.commit(m)
			c.expectApplied(ids)
			c.audit(c.nodes[0])
		})
	}
}
