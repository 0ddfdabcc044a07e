package consensus

import (
	"strings"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

func TestNoChainIsFoundedWithAnAccountListedTwice(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1)
	v, alice := n.Nodes[0], format.AddressOf(Alice)
	n.EditGenesis(func(g *genesis.Genesis) {
		g.Accounts = must.Get(genesis.SaveAccounts(v.Home.Path(g.Accounts.File), []format.Address{alice, Payee, alice}))
	})
	Start(v)
	Await(t, "its verdict", func() bool {
		return v.Status() != nil && (strings.Contains(v.Logs(), "listed twice") && strings.Contains(v.Logs(), "application is running") || v.Status().GetHeight() > 0)
	})
	if Within(3*time.Second, func() bool { return v.Status().GetHeight() > 0 }) {
		t.Error("the chain has begun")
	}
}
