package api

import (
	"bytes"
	"net/http"
	"strconv"
	"testing"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/node/config"
)

// startBank starts a network of real money with two members: Alice's bank, and a rival that owns nothing.
func startBank(t *testing.T) *consortium {
	opening := []ledger.Balance{{Account: alice, Amount: secretAmount}}
	n := NewNetworkOf(t, must.Get(apps.Found([]ledger.Asset{{Name: "EUR", Issuer: customer, Balances: opening}}, 0))[:1], 1)
	c := &consortium{Network: n, node: n.Nodes[0]}
	c.node.Configure(func(c *config.Config) {
		c.API.Members = map[string]config.Member{"bank": {Tokens: tokenOf("bank"), Accounts: []format.Address{alice}}, "rival": {Tokens: tokenOf("rival")}}
	})
	Start(c.node)
	Await(t, "the node to be ready", func() bool { status, _ := c.get("bank", "/readyz"); return status == http.StatusOK })
	return c
}

func TestAMemberIsNotGivenARivalsOpeningBalance(t *testing.T) {
	bug := knownbug.Expect(t, "every member gets all opening balances with the genesis")
	if _, file := startBank(t).get("rival", "/genesis.json"); bytes.Contains(file, strconv.AppendUint(nil, secretAmount, 10)) {
		bug.Errorf("/genesis.json has Alice's")
	}
}

// The second network stands for the rival's own copy of the application, on which it tries its guess.
func TestARootConfirmsNoGuessAtOthersPayments(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	bug := knownbug.Expect(t, "a member can test a guess at others' payments against an application's root")
	var truth, guess format.Hash
	t.Run("both", func(t *testing.T) { // It returns once its parallel subtests have ended.
		for name, root := range map[string]*format.Hash{"truth": &truth, "guess": &guess} {
			t.Run(name, func(t *testing.T) {
				c := startBank(t)
				bank := c.as("bank")
				Await(t, "the first charter", func() bool { return HasEveryOperator(must.Get(bank.Terms(Patient(t), client.ReadOptions{})).InForce) })
				paid := c.apply(bank, Tip())
				*root = must.Get(c.as("rival").Roots(Patient(t), client.ReadOptions{MinHeight: paid.Height})).Manifest.Apps[0].Root
			})
		}
	})
	if guess == truth && truth != (format.Hash{}) {
		bug.Errorf("the right guess gives the ledger's root, %s", truth)
	}
}
