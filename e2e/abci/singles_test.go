package abci

import (
	"fmt"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
)

func TestTheCommandCallsASinglesOnlyApplicationThatHasASchema(t *testing.T) {
	applications := BuiltIn("ledger")
	applications[0].SinglesOnly = true
	n := NewNetworkOf(t, applications, 1)
	v := n.Nodes[0]
	Start(v)
	AwaitReady(v)
	Check(t, keyfile.Save(v.Home.AccountKeyFile("alice"), Alice))
	home, timeout := "--home="+string(v.Home), "--timeout="+Patience.String()
	Run(t, "tx", home, timeout, "--from=alice", "ledger", "burn", "USD", "1")
	WantText(t, Run(t, "query", home, timeout, "ledger", "account", "@alice"), "USD")

	// One word is a call only by the charter, which a new home has yet to fetch.
	terms := n.AwaitCharter(func(c *genesis.Charter) bool { return c.Applications[0].Schema != format.Hash{} })
	v.AwaitHeight(terms.Start)
	for _, height := range []string{"--call=false", fmt.Sprint("--height=", terms.Start)} {
		if !RunJSON[struct{ Found bool }](t, "query", "--home", n.ClientHome(), timeout, height, "ledger", "supply").Found {
			t.Errorf("with %s the supply is proven absent", height)
		}
	}
}
