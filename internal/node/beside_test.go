package node

import (
	"os"
	"testing"
	"time"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

func TestAnApplicationBesideItsNodeIsConfiguredAsTheNodeWould(t *testing.T) {
	home := config.Home(t.TempDir())
	network := must.Get(testnet.New(testnet.Spec{
		Name: "n", Applications: []genesis.Application{{Name: "first"}},
		Nodes: []testnet.NodeSpec{{Power: 1, Mesh: "127.0.0.1:1", API: "127.0.0.1:2"}},
	}))
	c := &network.Nodes[0].Config
	c.History.Reads.Duration, c.StateMemory = 20*time.Minute, 777
	c.Applications = map[string]config.Application{"first": {Address: "unix:run/first.sock"}, "added": {Address: "unix:run/added.sock"}}
	must.Do(network.WriteHome(0, home))
	if _, err := VariablesBeside(home, "added"); err == nil {
		t.Error("it would start before the council has added it")
	}
	must.Do(os.WriteFile(home.Path("genesis.added.json"), nil, 0o600))
	for name, file := range map[string]string{"first": "genesis.json", "added": "genesis.added.json"} {
		got := must.Get(VariablesBeside(home, name))
		if got["MEGABLOCK_GENESIS"] != home.Path(file) || got["MEGABLOCK_READS"] != "20m0s" || got["MEGABLOCK_MEMORY"] != "777" {
			t.Errorf("%s gets %v", name, got)
		}
	}
}
