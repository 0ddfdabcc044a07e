package upgrade

import (
	"encoding/hex"
	"os"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/relay/pass"
)

// It knows only the genesis, so it can neither recognize the validator nor check a referral until it has the links.
func TestAFollowerWithAPassJoinsAfterTheKeysHaveChanged(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 0)
	v, late := n.Nodes[0], n.Nodes[1]
	v.Configure(func(c *config.Config) { c.Mesh.Followers = nil })
	n.Nodes = n.Nodes[:1]
	c, old := convene(n), v.Key(v.Home.NodeKeyFile())
	c.amend("--home="+n.ClientHome(), RunJSON[struct{ Call string }](t, "amend", "keys", "--home", string(v.Home), v.Name).Call)
	Await(t, "the validator to take its new keys", func() bool { return !old.Equal(v.Key(v.Home.NodeKeyFile())) })
	AwaitReady(v)
	c.joinWithAPass(late)
}

// Without the links it would take that name for a slip.
func TestAFollowerWithAPassStartsWithAnAddressForAnAddedValidator(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 0)
	v, late := n.Nodes[0], n.Nodes[1]
	v.Configure(func(c *config.Config) { c.Mesh.Followers = nil })
	n.Nodes = n.Nodes[:1]
	c := convene(n)
	_, add := c.recruit("added")
	c.awaitStart(c.pass(add))
	late.Configure(func(config *config.Config) {
		config.Mesh.Dial = map[string]string{"added": c.Client.Charters()[len(c.Client.Charters())-1].Roster[1].Mesh}
	})
	c.joinWithAPass(late)
}

func (c *council) joinWithAPass(late *Node) {
	t, n, v := c.T, c.Network, c.Nodes[0]
	p := pass.Pass{Follower: format.AddressOf(late.Key(late.Home.NodeKeyFile())), Member: "bank", Expiry: time.Now().Add(pass.Life)}
	Check(t, os.WriteFile(late.Home.PassFile(), hex.AppendEncode(nil, pass.Issue(n.Genesis.Hash(), v.Key(v.Home.NodeKeyFile()), p)), 0o600))
	Check(t, n.Genesis.Save(late.Home.GenesisFile()))
	Start(late)
	AwaitReady(late)
	c.CheckNewest(late)
}
