package abci

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	rpc "github.com/cometbft/cometbft/rpc/client/http"
	"google.golang.org/protobuf/encoding/protowire"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

// startGateway returns a client of a new comet-rpc.
func startGateway(t *testing.T, args []string) *rpc.HTTP {
	var printed string
	log, address := filepath.Join(t.TempDir(), "gateway.log"), regexp.MustCompile(`http://[\d.]+:\d+`)
	Check(t, os.WriteFile(log, nil, 0o600))
	process := Spawn(t, log, nil, args...)
	t.Cleanup(func() { process.Stop() })
	Await(t, "the gateway's address", func() bool {
		printed = ReadFile(t, log)
		return address.MatchString(printed)
	})
	return must.Get(rpc.New(address.FindString(printed), "/websocket"))
}

func TestTheGatewayAndAStatementGoByCorrectedConfigs(t *testing.T) {
	applications := append(BuiltIn("ledger", "exchange"), genesis.Application{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"chain_id":"slip"}`)})
	n := NewNetworkOf(t, applications, 1)
	n.EditGenesis(func(g *genesis.Genesis) { g.Applications[0].Config = json.RawMessage(`"a slip"`) })
	n.SetBlockInterval(genesis.MinBlockInterval)
	ServeKV([]string{"false"}, n.Nodes...)
	Start(n.Nodes...)
	n.AwaitCharter(HasEveryOperator)
	home := n.ClientHome()
	Check(t, keyfile.Save(config.Home(home).AccountKeyFile("alice"), Alice))
	running := startGateway(t, []string{"comet-rpc", "--home", home, "--from", "alice", "--timeout", Patience.String(), "kv", "--listen", "127.0.0.1:0"})
	n.Enact("application kv state suspended, application ledger state suspended")
	n.Enact(`application kv config "{\"chain_id\":\"right\"}", application kv state running`,
		fmt.Sprintf("application ledger config %q, application ledger state running", BuiltIn("ledger")[0].Config))

	if status, err := running.Status(Patient(t)); err != nil || status.NodeInfo.Network != "right" {
		t.Errorf("a running gateway gives %+v, %v", status, err)
	}
	(&Books{Network: n}).Pay(n.Client)
	Run(t, "index", "--once", "--home", home, "--timeout", Patience.String())
	Run(t, "statement", "--home", home, "--timeout", Patience.String(), "@"+format.AddressOf(Alice).Checksummed())
}

func TestTheGatewayStaysOnLoopbackAndItsEnvelopesExpireWithTheirTransactions(t *testing.T) {
	n := NewNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true}}, 1)
	n.SetWindow(4096)
	ServeKV([]string{Megablock(), "abci", Self(t)}, n.Nodes...)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	home := n.ClientHome()
	Check(t, keyfile.Save(config.Home(home).AccountKeyFile("alice"), Alice))
	serve := []string{"comet-rpc", "--home", home, "--from", "alice", "--timeout", Patience.String(), "kv", "--listen"}
	RunFailing(t, "listen on loopback", append(serve, ":0")...)

	gateway := startGateway(t, append(serve, "127.0.0.1:0"))
	timeout := n.Highest() + 2000
	body := protowire.AppendVarint([]byte{3 << 3}, uint64(timeout))
	tx := slices.Concat(protowire.AppendBytes([]byte{1<<3 | 2}, body), []byte{2<<3 | 2, 2, 1<<3 | 2, 0}) // with one signer
	result, err := gateway.BroadcastTxSync(Patient(t), tx)
	Check(t, err)
	var id format.ID
	var text []byte
	must.Get(fmt.Sscanf(result.Log, "envelope %64s", &text))
	if Check(t, id.UnmarshalText(text)); id.Expiry() != timeout {
		t.Errorf("the transaction times out at height %d, and its envelope expires at %d", timeout, id.Expiry())
	}
}
