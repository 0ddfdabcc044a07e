package upgrade

import (
	"strings"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
)

// No transaction follows the vote, so nothing but the charter can tell the copies that they are out of date.
func TestAnIdleApplicationIsDownUntilItsProgramHasTheRulesInForce(t *testing.T) {
	n := NewNetworkOf(t, append(BuiltIn("ledger", "exchange"), genesis.Application{Name: "counter"}, genesis.Application{Name: "kv", SinglesOnly: true}), 1)
	v := n.Nodes[0]
	serve := func(counter, kv []string) {
		v.Configure(func(c *config.Config) {
			c.Applications = map[string]config.Application{"counter": {Command: counter}, "kv": {Command: kv}}
		})
	}
	serve([]string{Self(t)}, []string{Megablock(), "abci", Self(t)})
	convene(n)
	u := &upgrade{Network: n, sums: map[format.Height]uint64{}}
	u.add(7)
	ApplyKV(n, "count=1")
	n.Amend("--force", "application counter rules 2, application kv rules 1")
	charter := n.AwaitCharter(func(c *genesis.Charter) bool { return c.Applications[c.Part("kv")].Rules == 1 })
	Await(t, "both copies to go down, or past their rules", func() bool {
		for _, app := range v.Status().GetApplications()[2:] {
			if format.Height(app.GetHeight()) >= charter.Start {
				t.Fatalf("%s answers for height %d, and lacks the rules from %d on", app.GetName(), app.GetHeight(), charter.Start)
			}
		}
		return strings.Contains(v.Logs(), "asks for rules 2") && strings.Contains(v.Logs(), "asks for rules 1")
	})

	StopCleanly(v)
	serve([]string{"env", "COUNTER_OLDEST_RULES=2", Self(t)}, []string{Megablock(), "abci", "--rules=1", Self(t)})
	Start(v)
	AwaitReady(v)
	u.add(107)
	u.expectCount(v, client.ReadOptions{MinHeight: u.Highest()}, u.sum)
	WantKVCount(n, "2", ApplyKV(n, "count=2"), v)
}
