package execute_test

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAProposerLingersOnlyWhileItHasNoWork(t *testing.T) {
	for name, want := range map[string]struct{ batch, backlog, lingers bool }{
		"nothing is here": {lingers: true},
		"a batch is here": {batch: true},
		"a segment waits": {backlog: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := vaultGenesis(4)
			g.Applications[partOf("c")].SinglesOnly = true
			c := newCluster(t, g)
			if want.backlog {
				c.submit(touching("c"))
			}
			if c.decide(0); want.batch {
				c.submit(touching("a"))
			}
			synctest.Wait()
			if got := c.nodes[0].Lingers(c.round(0)); got != want.lingers {
				t.Errorf("%s: it lingers: %t", name, got)
			}
		})
	}
}

func TestAProposerLingersWhileTheValidatorsAreSaturated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, vaultGenesis(4))
		c.decide(0)
		c.submit(touching("a"))
		for _, saturated := range []bool{false, true, false} {
			c.saturated.Store(saturated)
			time.Sleep(time.Second)
			if got := c.nodes[0].Lingers(c.round(0)); got != saturated {
				t.Errorf("saturated: %t, and it lingers: %t", saturated, got)
			}
		}
	})
}
