package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"tidewater.example/megablock/client/evm"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
)

// admit makes the gateway the only member of a network's only node, and returns its file of tokens.
func admit(n *Network, accounts ...format.Address) (tokens string) {
	v, tokens := n.Nodes[0], filepath.Join(n.T.TempDir(), "tokens")
	v.Configure(func(c *config.Config) {
		c.API.Members = map[string]config.Member{"gateway": {Tokens: []format.Hash{format.Sum([]byte("secret"))}, Applications: []string{"bankA"}, Accounts: accounts}}
	})
	Await(n.T, "strangers to be refused", func() bool {
		response, err := http.Get("http://" + v.API)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusUnauthorized
	})
	Check(n.T, os.WriteFile(tokens, []byte(v.API+" secret\n"), 0o600))
	return tokens
}

func TestAGatewayNeedsOnlyItsInstanceInItsScope(t *testing.T) {
	n := start(t, 1, instance("bankA", alice))
	tokens := admit(n)
	g := startGateway(n, "bankA", "--node-tokens", tokens)
	sent := ask[common.Hash](g, "eth_sendRawTransaction", hexutil.Bytes(evmtest.NewWallet("a", chains["bankA"]).Sign(&alice, 21_000, nil)))
	Await(t, "the receipt", func() bool { return ask[*struct{}](g, "eth_getTransactionReceipt", sent) != nil })
	ask[hexutil.Big](g, "eth_getBalance", alice, "latest")
}

func TestAGatewayNamesTheAccountsThatItsScopeNeedsForBundles(t *testing.T) {
	n, w := start(t, 1, append(BuiltIn("ledger"), instance("bankA", alice))...), evmtest.NewWallet("a", chains["bankA"])
	fund(n, w)
	g := startGateway(n, "bankA", "--node-tokens", admit(n))
	bundle := g.paying(w, evm.Deposit("bankA", evm.Address(alice), "USD", evm.All))
	named := regexp.MustCompile(`mb1\w+`).FindAllString(fmt.Sprint(g.CallContext(Patient(t), nil, "megablock_sendBundle", bundle)), -1)
	WantText(t, ReadFile(t, filepath.Join(g.dir, "log")), named...)
	accounts := make([]format.Address, len(named))
	for i, name := range named {
		Check(t, accounts[i].UnmarshalText([]byte(name)))
	}
	if admit(n, accounts...); len(accounts) != 2 {
		t.Fatalf("its error names %v", named)
	}
	var got outcome
	Await(t, "the new scope", func() bool { return g.CallContext(Patient(t), &got, "megablock_sendBundle", bundle) == nil })
	if got.Status != "applied" {
		t.Errorf("the bundle is %s", got.Status)
	}
}
