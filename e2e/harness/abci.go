package harness

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/abci/server"
	testapp "github.com/cometbft/cometbft/test/e2e/app"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/supervise"
)

// BuildKVStore builds CometBFT's own command, which serves its kvstore.
var BuildKVStore = sync.OnceValues(func() (string, error) {
	return build("github.com/cometbft/cometbft/abci/cmd/abci-cli")
})

func KVStore(t *testing.T, transport string) []string {
	slowtest.SkipIfShort(t)
	program, err := BuildKVStore()
	Check(t, err)
	return []string{Megablock(), "abci", fmt.Sprint("--grpc=", transport == "grpc"), "--",
		program, "kvstore", "--abci", transport, "--address", "$ABCI_ADDRESS", "--persist", "$ABCI_DATA"}
}

func StartKVNetwork(t *testing.T) *Network {
	kv := genesis.Application{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"committed_reads": true, "deterministic_prepare": true}`)}
	n := NewNetworkOf(t, append(apps.Genesis(1), kv), 1, 1, 1, 1)
	for i, v := range n.Nodes {
		command := KVStore(t, []string{"socket", "grpc"}[i%2])
		v.Configure(func(c *config.Config) { c.Applications = map[string]config.Application{"kv": {Command: command}} })
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	return n
}

func (v *Node) KVDir() string { return v.Home.Data(config.Default()).Application("kv") }

// serveSnapshottingApp serves the application of CometBFT's own end-to-end tests.
func serveSnapshottingApp(address, dir string) error {
	app, err := testapp.NewApplication(&testapp.Config{Dir: dir, PersistInterval: 1, SnapshotInterval: 4})
	if err != nil {
		return err
	}
	if err := server.NewSocketServer(address, app).Start(); err != nil {
		return err
	}
	select {}
}

// NeverLimit turns "never" into a failure. What it waits for takes a second or two when it happens at all.
const NeverLimit = 45 * time.Second

// NewKVNetwork lays out four validators whose only application is the ABCI application kv.
func NewKVNetwork(t *testing.T, settings string, command []string) *Network {
	n := NewNetworkOf(t, []genesis.Application{{Name: "kv", SinglesOnly: true, Config: json.RawMessage(settings)}}, 1, 1, 1, 1)
	ServeKV(command, n.Nodes...)
	return n
}

func ServeKV(command []string, nodes ...*Node) {
	for _, v := range nodes {
		v.Configure(func(c *config.Config) { c.Applications = map[string]config.Application{"kv": {Command: command}} })
	}
}

// OutliveRetention stands for a chain that is older than its retention.
func OutliveRetention(n *Network) {
	n.SetWindow(64) // History keeps at least a window.
	n.SetBlockInterval(genesis.MinBlockInterval)
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
	}
}

func AwaitPrunedPast(n *Network, height format.Height) {
	for _, v := range n.Nodes { // A node can still replay to its peers the window before its oldest height.
		Await(n.T, v.Name+" to prune", func() bool { return v.Status().GetOldestHeight() > uint64(height+n.Genesis.Window) })
	}
}

func StopCleanly(nodes ...*Node) {
	for _, v := range nodes {
		v.Process.Stop()
	}
}

// SubmitKV returns nil unless a transaction gets a receipt within the limit.
func SubmitKV(n *Network, call string) *client.Receipt {
	ctx, cancel := context.WithTimeout(n.T.Context(), NeverLimit)
	defer cancel()
	receipt, _ := n.Client.Submit(ctx, SignedBy(Alice, format.Leg{App: "kv", Call: []byte(call)}))
	return receipt
}

func ApplyKV(n *Network, call string) format.Height {
	n.T.Helper()
	receipt := SubmitKV(n, call)
	if receipt == nil || receipt.Outcome.Status != format.Applied {
		n.T.Fatalf("%s did not apply: %v", call, receipt)
	}
	return receipt.Height
}

// WantKVCount fails unless some of the nodes come to answer that the key count has a value.
func WantKVCount(n *Network, want string, least format.Height, nodes ...*Node) {
	n.T.Helper()
	c := n.Connect(nodes...)
	if !Within(NeverLimit, func() bool {
		ctx, cancel := context.WithTimeout(n.T.Context(), 2*time.Second)
		defer cancel()
		answer, err := c.Query(ctx, client.Query{Application: "kv", Key: []byte("count"), Unproven: true}, client.ReadOptions{MinHeight: least})
		return err == nil && string(answer.Value) == want
	}) {
		n.T.Fatalf("count=%s has a receipt of height %d, and is never served again. %s says: %s", want, least, nodes[0].Name, nodes[0].Status().GetDetail())
	}
}

// KillKV kills the process of the application kv that a file names, as soon as there is one. The file outlives a killed parent, and
// its number may be a stranger's by then. So the process is first held by a handle, and then recognized by its environment.
func (v *Node) KillKV(pidFile string) { v.killIn(v.KVDir(), pidFile) }

func (v *Node) KillApplication(name string) {
	v.killIn(v.ApplicationDir(name), v.Home.ApplicationPIDFile(name))
}

func (v *Node) ApplicationDir(name string) string {
	return filepath.Join(filepath.Dir(v.KVDir()), name)
}

func (v *Node) killIn(dir, pidFile string) {
	Await(v.T, "a process in "+pidFile, func() bool {
		pid, err := supervise.ReadPID(pidFile)
		if err != nil {
			return false
		}
		process := must.Get(os.FindProcess(pid))
		defer func() { _ = process.Release() }()
		environment, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/environ"))
		return slices.Contains(strings.Split(string(environment), "\x00"), "MEGABLOCK_DATA="+dir) && process.Kill() == nil
	})
}
