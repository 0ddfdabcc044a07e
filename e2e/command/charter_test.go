package command

import (
	"os"
	"slices"
	"testing"

	"tidewater.example/megablock/apps/exchange"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

func TestANewNetworkHasACouncilWithNoStepByHand(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1, 0)
	n.SetPace(n.Genesis.Window)
	home := config.Home(n.ClientHome())
	at := "--home=" + string(home)
	cold := testnet.Key("e2e", "cold")
	Check(t, keyfile.Save(home.AccountKeyFile("cold"), cold))
	Check(t, keyfile.Save(home.AccountKeyFile("alice"), Alice))
	Check(t, keyfile.Save(home.AccountKeyFile("zoe"), testnet.Key("e2e", "zoe")))
	// One operator keeps its key elsewhere, and has saved its address on Windows.
	Check(t, os.WriteFile(n.Nodes[0].Home.OperatorAddressFile(), []byte("\ufeff"+format.AddressOf(cold).Checksummed()+"\r\n"), 0o644))
	if n.Genesis.Format >= genesis.Format3 { // as 'init --operator' sees to
		n.EditGenesis(func(g *genesis.Genesis) {
			g.Validators = slices.Clone(g.Validators)
			g.Validators[0].Operator = format.AddressOf(cold)
		})
		Check(t, n.Genesis.Save(home.GenesisFile()))
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	if c := n.AwaitCharter(HasEveryOperator); c.Applications[1].Rules != exchange.App.Rules || c.Operators[0].Key != format.AddressOf(cold) {
		t.Errorf("the charter is %+v", c)
	}

	vote := func(key string) []string {
		return []string{"amend", at, "--key", key, "--motion=1", "grant @alice 0 100 16"}
	}
	RunFailing(t, "only an operator", vote(n.Nodes[0].Home.NodeKeyFile())...)
	Run(t, vote(home.AccountKeyFile("cold"))...)
	Run(t, vote(n.Nodes[1].Home.OperatorKeyFile())...)
	WantText(t, Run(t, "charter", at), "2 of the 3 voting power that it needs: validator0, validator1", "signed by")
	RunFailing(t, "no_row", "account", "open", at, "--from=alice", "@zoe")
	Run(t, vote(n.Nodes[2].Home.OperatorKeyFile())...)
	RunFailing(t, "stale_motion", vote(n.Nodes[3].Home.OperatorKeyFile())...)

	RunFailing(t, "has a row already", "account", "open", at, "--from=alice", "@cold") // as every operator has
	Run(t, "account", "open", at, "--from=alice", "@zoe", "--node", n.Nodes[4].API)
	RunFailing(t, "the giver has 100, not 101", "account", "give", at, "--from=alice", "@zoe", "101")
	Run(t, "account", "give", at, "--from=alice", "zoe", "40")
	if got := RunJSON[struct{ Row format.Row }](t, "account", "@alice", at); got.Row.Credit != 60 {
		t.Errorf("the row is %+v", got.Row)
	}

	give := client.NodeLeg("give", format.AddressOf(cold).Value(), format.Uint(40))
	if trace, err := n.Client.DryRun(Patient(t), SignedBy(Alice, give, give), client.ReadOptions{MinHeight: n.Highest()}); err != nil || trace.Outcome.Leg != 1 {
		t.Errorf("the dry run gives %+v, %v", trace, err)
	}
	draft := format.Draft{Genesis: n.Genesis.Hash(), Expiry: n.Genesis.Window, Legs: Tip().Legs, Sections: format.Sections{Growth: 1}}
	if receipt, err := n.Client.SubmitSigned(Patient(t), must.Get(draft.Sign(Alice))); err != nil || receipt.Outcome.Code != format.CodeUnsupported {
		t.Errorf("a form that has no meaning gives %+v, %v", receipt, err)
	}
}
