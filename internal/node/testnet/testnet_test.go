package testnet

import (
	"slices"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/node/config"
)

func layOut(t *testing.T, seed string) *Network {
	t.Helper()
	nodes, err := LocalNodes(3, 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	n, err := New(Spec{
		Seed:         seed,
		Nodes:        nodes,
		Applications: []genesis.Application{{Name: "counter"}},
		Accounts:     []format.Address{{1}, {2}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func TestTheSeedDecidesTheGenesis(t *testing.T) {
	hash := func(seed string) format.Hash { return layOut(t, seed).Genesis.Hash() }
	if first, again := hash("a"), hash("a"); first != again || first == hash("b") {
		t.Error("the genesis does not follow the seed")
	}
	if first, again := hash(""), hash(""); first == again {
		t.Error("two networks without a seed share a genesis")
	}
}

func TestHomesLoad(t *testing.T) {
	n := layOut(t, "")
	follower := format.AddressOf(n.Nodes[2].NodeKey)
	for i, node := range n.Nodes {
		home := config.Home(t.TempDir())
		if err := n.WriteHome(i, home); err != nil {
			t.Fatal(err)
		}
		if n.WriteHome(i, home) == nil {
			t.Errorf("%s: a home was written twice", node.Name)
		}
		g, err := genesis.Load(home.GenesisFile())
		if err != nil || g.Hash() != n.Genesis.Hash() {
			t.Fatalf("%s: another genesis, or the error %v", node.Name, err)
		}
		if accounts, err := g.LoadAccounts(); len(accounts) != 2 {
			t.Errorf("%s: accounts = %v, %v", node.Name, accounts, err)
		}
		if c, err := config.Load(home.ConfigFile()); !slices.Contains(c.Mesh.Followers, follower) {
			t.Errorf("%s: followers = %v, %v", node.Name, c.Mesh.Followers, err)
		}
		if _, err := keyfile.Load(home.ConsensusKeyFile()); (err == nil) != (i < len(g.Validators)) {
			t.Errorf("%s: LoadKey(consensus) = %v", node.Name, err)
		}
	}
}
