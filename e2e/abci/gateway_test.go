package abci

import (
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

func TestTheGatewayStaysOnLoopbackAndItsEnvelopesExpireWithTheirTransactions(t *testing.T) {
	n := NewNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true}}, 1)
	n.SetWindow(4096)
	ServeKV([]string{Megablock(), "abci", Self(t)}, n.Nodes...)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	home, log := n.ClientHome(), filepath.Join(t.TempDir(), "gateway.log")
	Check(t, keyfile.Save(config.Home(home).AccountKeyFile("alice"), Alice))
	serve := []string{"comet-rpc", "--home", home, "--from", "alice", "--timeout", Patience.String(), "kv", "--listen"}
	RunFailing(t, "listen on loopback", append(serve, ":0")...)

	Check(t, os.WriteFile(log, nil, 0o600))
	defer Spawn(t, log, nil, append(serve, "127.0.0.1:0")...).Stop()
	var url string
	Await(t, "the gateway's address", func() bool {
		url = regexp.MustCompile(`http://[\d.]+:\d+`).FindString(ReadFile(t, log))
		return url != ""
	})
	timeout := n.Highest() + 2000
	body := protowire.AppendVarint([]byte{3 << 3}, uint64(timeout))
	tx := slices.Concat(protowire.AppendBytes([]byte{1<<3 | 2}, body), []byte{2<<3 | 2, 2, 1<<3 | 2, 0}) // with one signer
	result, err := must.Get(rpc.New(url, "/websocket")).BroadcastTxSync(Patient(t), tx)
	Check(t, err)
	var id format.ID
	var text []byte
	must.Get(fmt.Sscanf(result.Log, "envelope %64s", &text))
	if Check(t, id.UnmarshalText(text)); id.Expiry() != timeout {
		t.Errorf("the transaction times out at height %d, and its envelope expires at %d", timeout, id.Expiry())
	}
}
