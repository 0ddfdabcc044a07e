package upgrade

import (
	"os"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
)

func TestTheGenesisLeadsToTheTipOnceItsValidatorsAndTheirHeightsAreGone(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1)
	OutliveRetention(n)
	c, founder := convene(n), n.Nodes[0]
	heir, addHeir := c.recruit("heir")
	wiped, addWiped := c.recruit("wiped")
	founder.Configure(func(from *config.Config) {
		heir.Configure(func(to *config.Config) { to.History = from.History })
	})
	c.Pay(c.Client)
	joining := c.pass(addHeir, addWiped)
	Start(heir, wiped)
	c.awaitStart(joining)
	AwaitReady(heir, wiped)
	handover := c.pass(power(heir, 1), client.NodeLeg("remove", format.Text(founder.Name)))
	c.awaitStart(handover)
	StopCleanly(founder, wiped)
	AwaitPrunedPast(&Network{T: t, Genesis: n.Genesis, Nodes: []*Node{heir}}, handover.Start)

	Check(t, os.RemoveAll(wiped.DataDir()))
	wiped.Configure(func(settings *config.Config) { settings.Mesh.Seeds = []string{heir.Mesh} })
	Start(wiped)
	AwaitReady(wiped)
	newcomer := c.connect(t.TempDir(), client.Endpoint{URL: "http://" + wiped.API})
	c.CheckState(newcomer, c.Pay(newcomer))
	c.CheckNewest(wiped)
}
