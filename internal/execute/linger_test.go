package execute_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func TestAProposerWaitsForWorkOnlyWhileItHasNone(t *testing.T) {
	const linger = 75 * time.Millisecond
	for name, want := range map[string]struct {
		arrives, took time.Duration
		backlog       bool
		batches       int
	}{
		"nothing comes":   {arrives: time.Hour, took: linger},
		"a batch is here": {batches: 1},
		"a batch comes":   {arrives: 22 * time.Millisecond, took: 25 * time.Millisecond, batches: 1},
		"a segment waits": {arrives: time.Hour, backlog: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := vaultGenesis(4)
			g.Applications[partOf("c")].SinglesOnly = true
			c := newCluster(t, g)
			if want.backlog {
				c.submit(touching("c"))
			}
			c.decide(0)
			defer time.AfterFunc(want.arrives, func() { c.submit(touching("a")) }).Stop()
			synctest.Wait()
			round, began := c.round(0), time.Now()
			round.Linger = began.Add(linger)
			m := must.Get(format.ParseManifest(must.Get(c.nodes[0].Propose(t.Context(), round))))
			if took := time.Since(began); took != want.took || len(m.Cut) != want.batches {
				t.Errorf("%s: it cuts %d batches after %v", name, len(m.Cut), took)
			}
		})
	}
}
