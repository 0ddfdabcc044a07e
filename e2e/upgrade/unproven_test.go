package upgrade

import (
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

func TestAMoveToAWrongAddressHaltsNoChain(t *testing.T) {
	c := convene(NewNetworkOf(t, BuiltIn("ledger"), 1, 1))
	move := func(v, to *Node) format.Leg {
		return client.NodeLeg("move", format.Text(v.Name), format.Text(to.Mesh), format.Text("http://"+v.API))
	}
	var start format.Height
	for _, v := range c.Nodes {
		vote := client.Vote(1, move(c.Nodes[0], c.Nodes[1]), move(c.Nodes[1], c.Nodes[0]))
		start = must.Get(c.Client.Submit(Patient(t), SignedBy(v.Key(v.Home.OperatorKeyFile()), vote...))).Height + genesis.Notice
	}
	c.Nodes[0].AwaitHeight(start + 50)
}
