package e2e

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/supervise"
	"tidewater.example/megablock/internal/node/testnet"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

const blockInterval = 200 * time.Millisecond

var (
	alice = testnet.Key("e2e", "alice") // funded at genesis
	payee = format.AddressOf(testnet.Key("e2e", "payee"))
)

// networkSlots keeps each network, which is some fifty processes, to about
// five cores.
var networkSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/5))

// slotHolders has the tests that hold one.
var slotHolders sync.Map

func takeSlot(t *testing.T) {
	t.Parallel()
	networkSlots <- struct{}{}
	slotHolders.Store(t, true)
	t.Cleanup(func() { leaveSlot(t) })
}

func leaveSlot(t *testing.T) {
	if _, held := slotHolders.LoadAndDelete(t); held {
		<-networkSlots
	}
}

var largeDisk sync.Mutex

// takeDisk lets the tests that write gigabytes take turns, so that all fit where the largest does.
// The disk serves as a slot of its own, so that those who wait for it hold up nobody else.
func takeDisk(t *testing.T) {
	leaveSlot(t)
	largeDisk.Lock()
	t.Cleanup(largeDisk.Unlock)
}

// A network is a test's nodes, none of which may end unless the test ends it.
type network struct {
	t       *testing.T
	genesis *genesis.Genesis
	nodes   []*node
	client  *client.Client // of all validators
}

type node struct {
	*network
	testnet.NodeSpec
	name    string
	home    config.Home
	raw     apiv1connect.NodeServiceClient // believes whatever the node says
	process *process
}

// newNetwork lays out one node for each power, and starts none.
func newNetwork(t *testing.T, powers ...int64) *network {
	return newNetworkOf(t, apps.Genesis(1), powers...)
}

func newNetworkOf(t *testing.T, applications []genesis.Application, powers ...int64) *network {
	takeSlot(t)
	specs, err := testnet.LocalNodes(powers...)
	check(t, err)
	layout, err := testnet.New(testnet.Spec{
		BlockInterval: blockInterval,
		Nodes:         specs,
		Applications:  applications,
		Accounts:      []format.Address{format.AddressOf(alice)},
	})
	check(t, err)
	layout.Genesis.Window = genesis.MaxWindow // nothing expires, however slow the machine

	n, dir := &network{t: t, genesis: layout.Genesis}, t.TempDir()
	t.Cleanup(func() { inspectLogs(t, dir) })
	for i, spec := range specs {
		name := layout.Nodes[i].Name
		home := config.Home(filepath.Join(dir, name))
		check(t, layout.WriteHome(i, home))
		n.nodes = append(n.nodes, &node{
			network: n, NodeSpec: spec, name: name, home: home,
			raw: rawClient(spec.API),
		})
	}
	n.client = n.connect()
	return n
}

func (n *network) setWindow(window format.Height) {
	n.editGenesis(func(g *genesis.Genesis) { g.Window = window })
}

func (n *network) setBlockInterval(interval time.Duration) {
	n.editGenesis(func(g *genesis.Genesis) { g.BlockInterval.Duration = interval })
}

// editGenesis changes the genesis of a network that has not started. It makes a
// copy, because the first client may be reading the original.
func (n *network) editGenesis(edit func(*genesis.Genesis)) {
	changed := *n.genesis
	edit(&changed)
	n.genesis = &changed
	for _, v := range n.nodes {
		check(n.t, n.genesis.Save(v.home.GenesisFile()))
	}
	n.client = n.connect()
}

func rawClient(address string) apiv1connect.NodeServiceClient {
	return apiv1connect.NewNodeServiceClient(&http.Client{Timeout: patience}, "http://"+address)
}

// startNetwork returns a network whose nodes are all ready.
func startNetwork(t *testing.T, powers ...int64) *network {
	n := newNetwork(t, powers...)
	start(n.nodes...)
	awaitReady(n.nodes...)
	return n
}

// connect returns a new client of some nodes, or by default of all validators.
func (n *network) connect(nodes ...*node) *client.Client {
	options := client.Config{Genesis: n.genesis, Retry: client.Retry{After: time.Second, Tries: int(patience / time.Second)}}
	for _, v := range nodes {
		options.Endpoints = append(options.Endpoints, client.Endpoint{URL: "http://" + v.API})
	}
	c, err := client.New(options)
	check(n.t, err)
	n.t.Cleanup(c.Close)
	return c
}

var crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// inspectLogs fails the test if any process crashed, and shows the nodes' logs
// if the test failed.
func inspectLogs(t *testing.T, dir string) {
	nodes, _ := filepath.Glob(filepath.Join(dir, "*/*.log"))
	applications, _ := filepath.Glob(filepath.Join(dir, "*/logs/*.log"))
	for _, path := range append(applications, nodes...) {
		log, _ := os.ReadFile(path)
		if at := crash.FindIndex(log); at != nil {
			t.Errorf("%s:\n%.6000s", path, log[at[0]:])
		}
	}
	for _, path := range nodes {
		if log, _ := os.ReadFile(path); t.Failed() {
			lines := strings.Split(string(log), "\n")
			t.Logf("%s ends:\n%s", path, strings.Join(lines[max(0, len(lines)-30):], "\n"))
		}
	}
}

// A process is a megablock command in the background.
type process struct {
	pidFile string
	doomed  atomic.Bool // the test expects it to end
	cancel  context.CancelFunc
	done    chan struct{}
	err     error
}

func spawn(t *testing.T, log string, env []string, args ...string) *process {
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{pidFile: filepath.Join(t.TempDir(), "pid"), cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(p.done)
		p.err = supervise.Process{
			Name: log, Command: append([]string{megablock}, args...), Env: append(env, "GOMAXPROCS=2"),
			Log: log, PIDFile: p.pidFile, Grace: patience,
		}.Run(ctx)
		if p.err != nil && !p.doomed.Load() {
			t.Error(p.err)
		}
	}()
	t.Cleanup(p.stop)
	return p
}

func (p *process) stop() {
	p.cancel()
	<-p.done
}

func (p *process) awaitExit(t *testing.T) string {
	t.Helper()
	select {
	case <-p.done:
		return p.err.Error()
	case <-time.After(patience):
		t.Fatal("gave up waiting for a process to end")
		return ""
	}
}

func awaitPID(t *testing.T, file string) (pid int) {
	t.Helper()
	await(t, file, func() bool {
		pid, _ = supervise.ReadPID(file)
		return pid != 0
	})
	return pid
}

func start(nodes ...*node) {
	for _, v := range nodes {
		v.process = spawn(v.t, v.home.Path("node.log"), nil, "start", "--home", string(v.home))
		v.t.Cleanup(func() {
			if v.t.Failed() {
				v.t.Logf("%s: %v", v.name, v.status())
			}
		})
	}
}

func signal(s syscall.Signal, nodes ...*node) {
	for _, v := range nodes {
		check(v.t, syscall.Kill(awaitPID(v.t, v.process.pidFile), s))
	}
}

// kill sends SIGKILL to nodes, and waits for them to end.
func kill(nodes ...*node) {
	for _, v := range nodes {
		v.process.doomed.Store(true)
	}
	signal(syscall.SIGKILL, nodes...)
	for _, v := range nodes {
		v.process.awaitExit(v.t)
	}
}

func ask[Q, R any](method func(context.Context, *connect.Request[Q]) (*connect.Response[R], error), request *Q) (*R, error) {
	reply, err := method(context.Background(), connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return reply.Msg, nil
}

// status returns nil if the node does not answer.
func (v *node) status() *apiv1.GetStatusResponse {
	status, _ := ask(v.raw.GetStatus, &apiv1.GetStatusRequest{})
	return status
}

func awaitReady(nodes ...*node) {
	for _, v := range nodes {
		v.t.Helper()
		await(v.t, v.name+" to be ready, and to vote if it can", func() bool {
			status := v.status()
			return status.GetReady() && status.GetVoting() == (v.Power > 0)
		})
	}
}

func (v *node) awaitHeight(height format.Height) {
	v.t.Helper()
	await(v.t, v.name+" to reach a height", func() bool { return v.status().GetHeight() >= uint64(height) })
}

func (v *node) dataDir() string   { return string(v.home.Data(config.Default())) }
func (v *node) signerDir() string { return v.home.SignerDir(config.Default()) }

func (v *node) configure(change func(*config.Config)) {
	c, err := config.Load(v.home.ConfigFile())
	check(v.t, err)
	change(&c)
	check(v.t, c.Save(v.home.ConfigFile()))
}

func signedBy(key ed25519.PrivateKey, legs ...format.Leg) client.Transaction {
	return client.Transaction{Key: key, Legs: legs}
}
