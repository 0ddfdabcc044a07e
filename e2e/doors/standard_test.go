package doors

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

func TestGRPCToolsNeedNoFiles(t *testing.T) {
	Need(t, "grpcurl", "grpc-health-probe")
	address := StartNetwork(t, 1).Nodes[0].API
	WantText(t, tool(t, "grpcurl", "-plaintext", address, "list"), "megablock.api.v1.NodeService")
	WantText(t, tool(t, "grpcurl", "-plaintext", address, "describe", "megablock.api.v1.Receipt"), "outcome = 1")
	WantText(t, tool(t, "grpcurl", "-plaintext", "-d", `{"application": "ledger"}`, address, "megablock.api.v1.NodeService/GetSchema"), `"height"`)
	WantText(t, tool(t, "grpc-health-probe", "-addr", address, "-service", "ledger", "-connect-timeout", "1m", "-rpc-timeout", "1m"), "status: SERVING")
}

func TestANodeGivesOutItsGenesisAndTakesNewOrigins(t *testing.T) {
	n := StartNetwork(t, 1)
	node, dir := n.Nodes[0], t.TempDir()
	for _, name := range []string{"genesis.json", "accounts.bin"} {
		Check(t, os.WriteFile(filepath.Join(dir, name), []byte(Body(t)(http.Get("http://"+node.API+"/"+name))), 0o600))
	}
	g := must.Get(genesis.Load(filepath.Join(dir, "genesis.json")))
	if _, err := g.LoadAccounts(); err != nil || g.Accounts.Count == 0 || g.Hash() != n.Genesis.Hash() {
		t.Errorf("got another genesis, or %v", err)
	}

	const origin = "https://office.example"
	allowed := func() bool {
		request := must.Get(http.NewRequest(http.MethodGet, "http://"+node.API+"/livez", nil))
		request.Header.Set("Origin", origin)
		response := must.Get(http.DefaultClient.Do(request))
		response.Body.Close()
		return response.Header.Get("Access-Control-Allow-Origin") == origin
	}
	if allowed() {
		t.Error("an origin is allowed by default")
	}
	node.Configure(func(c *config.Config) { c.API.Origins = []string{origin} })
	Await(t, "the origin is allowed", allowed)
}
