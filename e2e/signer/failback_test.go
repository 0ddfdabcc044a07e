package signer

import (
	"os"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
)

func TestAValidatorMovesToASpareAndFailsBack(t *testing.T) {
	const moved = 3
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
	first, spare, b := n.Nodes[moved], n.Nodes[moved].Clone(), &Books{Network: n}
	Check(t, os.RemoveAll(spare.SignerDir()))
	spare.Configure(func(c *config.Config) { c.Mesh.Listen = first.Mesh })
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	b.Pay(n.Client)

	last := n.FenceOf(moved)
	for _, move := range [][2]*Node{{first, spare}, {spare, first}} {
		Kill(move[0])
		Start(move[1])
		Await(t, "the chain to record the start of "+move[1].Name, func() bool { return n.FenceOf(moved).Height > last.Height })
		AwaitReady(move[1])
		last = n.FenceOf(moved)
	}
	if log := first.Logs(); !strings.Contains(log, "the key has been started on another machine") {
		t.Errorf("the first machine has gone by its memo:\n%s", log)
	}

	t.Log("the chain needs the first machine again")
	Kill(n.Nodes[2])
	b.Pay(n.Client)
	b.CheckRecovered(n.Nodes[0], n.Nodes[1], first)
}
