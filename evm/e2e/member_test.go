package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
)

func TestAGatewayNeedsOnlyItsInstanceInItsScope(t *testing.T) {
	n := NewNetworkOf(t, []genesis.Application{instance("bankA", alice)}, 1)
	launch(n)
	v, tokens := n.Nodes[0], filepath.Join(t.TempDir(), "tokens")
	v.Configure(func(c *config.Config) {
		c.API.Members = map[string]config.Member{"gateway": {Tokens: []format.Hash{format.Sum([]byte("secret"))}, Applications: []string{"bankA"}}}
	})
	Await(t, "strangers to be refused", func() bool {
		response, err := http.Get("http://" + v.API)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusUnauthorized
	})
	Check(t, os.WriteFile(tokens, []byte(v.API+" secret\n"), 0o600))
	g := startGateway(n, "bankA", "--node-tokens", tokens)
	sent := ask[common.Hash](g, "eth_sendRawTransaction", hexutil.Bytes(evmtest.NewWallet("a", chains["bankA"]).Sign(&alice, 21_000, nil)))
	Await(t, "the receipt", func() bool { return ask[*struct{}](g, "eth_getTransactionReceipt", sent) != nil })
	ask[hexutil.Big](g, "eth_getBalance", alice, "latest")
}
