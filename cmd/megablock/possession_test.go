package main

import (
	"os"
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
	"tidewater.example/megablock/internal/rules/order"
)

func TestAmendProvesOnlyTheHomesKeysUnlessForced(t *testing.T) {
	source, home := config.Home(t.TempDir()), config.Home(t.TempDir())
	operator, other := format.AddressOf(testnet.Key("", "")), format.AddressOf(testnet.Key("", ""))
	succeed(t, quietly(t, source, "init"))
	if quietly(t, home, "init", "--join", source.GenesisFile(), "--operator", operator.String()) == nil {
		t.Fatal("an operator needs no checksum")
	}
	succeed(t, quietly(t, home, "init", "--join", source.GenesisFile(), "--operator", operator.Checksummed()))
	if _, err := os.Stat(home.OperatorKeyFile()); err == nil {
		t.Error("the home has an operator's key that is not its operator's")
	}
	g := must.Get(genesis.Load(source.GenesisFile()))
	consensus, node := format.AddressOf(must.Get(keyfile.Load(home.ConsensusKeyFile()))), format.AddressOf(must.Get(keyfile.Load(home.NodeKeyFile())))
	second, third := g.Charter(), g.Charter()
	second.Format, third.Format = genesis.Format, genesis.Format3
	for i, c := range []struct {
		consensus, node, operator format.Address
		force, passes             bool
	}{
		{consensus, node, operator, false, true},
		{other, node, operator, false, false},
		{consensus, node, other, false, false},
		{other, node, other, true, true},
		{consensus, other, operator, true, false},
	} {
		bare := client.NodeLeg("add", format.Text("west"), c.consensus.Value(), c.node.Value(), c.operator.Value(), format.Text("west:1"), format.Text(""))
		motion := fitProofs([]format.Leg{bare}, third, g.Hash(), home, c.force)
		if next, outcome := order.Preview(g, third, motion); (next != nil) != c.passes {
			t.Errorf("case %d is %v", i, outcome)
		}
		if next, outcome := order.Preview(g, second, fitProofs(motion, second, g.Hash(), home, c.force)); next == nil {
			t.Errorf("under format 2, case %d is %v", i, outcome)
		}
	}
}
