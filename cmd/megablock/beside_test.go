package main

import (
	"os"
	"testing"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

func TestAnApplicationBesideItsNodeKeepsItsOperatorsTuning(t *testing.T) {
	spec := testnet.Spec{Name: "n", Applications: []genesis.Application{{Name: "ledger"}}, Nodes: must.Get(testnet.LocalNodes(1))}
	home, network := config.Home(t.TempDir()), must.Get(testnet.New(spec))
	network.Nodes[0].Config.Applications = map[string]config.Application{"ledger": {Address: "unix:ledger.sock"}}
	must.Do(network.WriteHome(0, home))
	for variable := range must.Get(node.VariablesBeside(home, "ledger")) {
		t.Setenv(variable, "")
	}
	t.Setenv("MEGABLOCK_READS", "3h")
	must.Do(configureFromHome(home, "ledger"))
	if reads, data := os.Getenv("MEGABLOCK_READS"), os.Getenv("MEGABLOCK_DATA"); reads != "3h" || data == "" {
		t.Errorf("its reads reach %q back, and its data is in %q", reads, data)
	}
}
