package execute_test

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestResultsOutliveAnApplicationThatFailsEverywhereBetweenTheVotesAndTheDecision(t *testing.T) {
	for name, fail := range map[string]func(*process){
		"it dies":  func(p *process) { p.crashes.Store(true); p.gone.Store(true) },
		"it hangs": func(p *process) { p.hangs.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, vaultGenesis(4))
				c.decide(0)
				ids := c.submit(touching("a"), touching("b"), touching("a"), touching("a", "b"))
				m := c.propose(1)
				if votes := c.votes(1, m); votes != 4 {
					t.Fatalf("it has %d votes", votes)
				}
				for _, n := range c.nodes {
					fail(n.process("a"))
				}
				time.Sleep(5 * time.Second)
				c.commit(m)
				for _, n := range c.nodes {
					c.expect(n, ids, "applied", "applied", "applied", "applied")
				}
			})
		})
	}
}
