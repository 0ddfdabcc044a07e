package harness

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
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

const BlockInterval = 200 * time.Millisecond

// BriskInterval is for tests under load. Their windows and limits are counts of such heights.
const BriskInterval = 125 * time.Millisecond

var (
	Alice = testnet.Key("e2e", "alice") // funded at genesis
	Payee = format.AddressOf(testnet.Key("e2e", "payee"))
)

// A Network is a test's nodes, none of which may end unless the test ends it.
type Network struct {
	// Amended has it reach its layout by an amendment at its first start, as -amended does for all.
	Amended bool

	T       *testing.T
	Genesis *genesis.Genesis
	Nodes   []*Node
	Client  *client.Client // of all validators
	Token   string         // what [Network.Connect] shows the nodes that it is given, if anything

	motions uint64 // that had passed before the test began
}

type Node struct {
	*Network
	testnet.NodeSpec
	Name    string
	Home    config.Home
	Raw     apiv1connect.NodeServiceClient // believes whatever the node says
	Process *Process
	Program string   // empty for [Megablock]
	Env     []string // added to the environment of the node and its applications
}

// NewNetwork lays out one node for each power, and starts none.
func NewNetwork(t *testing.T, powers ...int64) *Network {
	return NewNetworkOf(t, apps.Genesis(1), powers...)
}

func NewNetworkOf(t *testing.T, applications []genesis.Application, powers ...int64) *Network {
	TakeSlot(t)
	specs, err := testnet.LocalNodes(powers...)
	Check(t, err)
	layout, err := testnet.New(testnet.Spec{
		BlockInterval: BlockInterval,
		Nodes:         specs,
		Applications:  applications,
		Accounts:      []format.Address{format.AddressOf(Alice)},
	})
	Check(t, err)
	layout.Genesis.Window = genesis.MaxWindow // nothing expires, however slow the machine

	n, dir := &Network{T: t, Genesis: layout.Genesis}, t.TempDir()
	t.Cleanup(func() { InspectLogs(t, dir) })
	for i, spec := range specs {
		name := layout.Nodes[i].Name
		home := config.Home(filepath.Join(dir, name))
		Check(t, layout.WriteHome(i, home))
		n.Nodes = append(n.Nodes, &Node{
			Network: n, NodeSpec: spec, Name: name, Home: home,
			Raw: RawClient(spec.API),
		})
	}
	n.Client = n.Connect()
	return n
}

func (n *Network) SetWindow(window format.Height) {
	n.EditGenesis(func(g *genesis.Genesis) { g.Window = window })
}

func (n *Network) SetBlockInterval(interval time.Duration) {
	n.EditGenesis(func(g *genesis.Genesis) { g.BlockInterval.Duration = interval })
}

// BeforeFormat3 makes a genesis what an earlier release would have written.
func BeforeFormat3(g *genesis.Genesis) {
	g.Format, g.Validators = 0, slices.Clone(g.Validators)
	for slot := range g.Validators {
		g.Validators[slot].Operator = format.Address{}
	}
}

// EditGenesis changes the genesis of a network that has not started. It makes a
// copy, because the first client may be reading the original.
func (n *Network) EditGenesis(edit func(*genesis.Genesis)) {
	changed := *n.Genesis
	edit(&changed)
	n.Genesis = &changed
	for _, v := range n.Nodes {
		Check(n.T, n.Genesis.Save(v.Home.GenesisFile()))
	}
	n.Client = n.Connect()
}

func RawClient(address string) apiv1connect.NodeServiceClient {
	return apiv1connect.NewNodeServiceClient(&http.Client{Timeout: Patience}, "http://"+address)
}

// StartNetwork returns a network whose nodes are all ready.
func StartNetwork(t *testing.T, powers ...int64) *Network {
	n := NewNetwork(t, powers...)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	return n
}

// Connect returns a new client of some nodes, or by default of all validators.
func (n *Network) Connect(nodes ...*Node) *client.Client {
	options := client.Config{Genesis: n.Genesis, Dir: n.T.TempDir(), Retry: client.Retry{After: time.Second, Tries: int(Patience / time.Second)}}
	for _, v := range nodes {
		options.Endpoints = append(options.Endpoints, client.Endpoint{URL: "http://" + v.API, Token: n.Token})
	}
	c, err := client.New(options)
	Check(n.T, err)
	n.T.Cleanup(c.Close)
	return c
}

var threads = flag.Int("threads", 2, "the GOMAXPROCS of each node and application, which a test at a high rate must raise")

var Crash = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// InspectLogs fails the test if any process crashed, and shows the nodes' logs
// if the test failed. .ci/run prints such background before the test's own messages.
func InspectLogs(t *testing.T, dir string) {
	nodes, _ := filepath.Glob(filepath.Join(dir, "*/*.log"))
	applications, _ := filepath.Glob(filepath.Join(dir, "*/logs/*.log"))
	for _, path := range append(applications, nodes...) {
		log, _ := os.ReadFile(path)
		if at := Crash.FindIndex(log); at != nil {
			t.Errorf("%s:\n%.6000s", path, log[at[0]:])
		}
	}
	for _, path := range nodes {
		if log, _ := os.ReadFile(path); t.Failed() {
			lines := strings.Split(string(log), "\n")
			t.Logf("background: %s ends:\n%s", path, strings.Join(lines[max(0, len(lines)-30):], "\n"))
		}
	}
}

// A Process is a megablock command in the background.
type Process struct {
	PIDFile string
	Doomed  atomic.Bool // the test expects it to end
	cancel  context.CancelFunc
	Done    chan struct{}
	Err     error
}

func Spawn(t *testing.T, log string, env []string, args ...string) *Process {
	return spawn(t, Megablock(), log, env, args...)
}

func spawn(t *testing.T, program, log string, env []string, args ...string) *Process {
	ctx, cancel := context.WithCancel(context.Background())
	p := &Process{PIDFile: filepath.Join(t.TempDir(), "pid"), cancel: cancel, Done: make(chan struct{})}
	go func() {
		defer close(p.Done)
		p.Err = supervise.Process{
			Name: log, Command: append([]string{program}, args...), Env: append(env, fmt.Sprint("GOMAXPROCS=", *threads)),
			Log: log, PIDFile: p.PIDFile, Grace: Patience,
		}.Run(ctx)
		if p.Err != nil && !p.Doomed.Load() {
			t.Error(p.Err)
		}
	}()
	t.Cleanup(p.Stop)
	return p
}

func (p *Process) Stop() {
	p.cancel()
	<-p.Done
}

func (p *Process) AwaitExit(t *testing.T) string {
	t.Helper()
	select {
	case <-p.Done:
		return p.Err.Error()
	case <-time.After(Patience):
		t.Fatal("gave up waiting for a process to end")
		return ""
	}
}

func AwaitPID(t *testing.T, file string) (pid int) {
	t.Helper()
	Await(t, file, func() bool {
		pid, _ = supervise.ReadPID(file)
		return pid != 0
	})
	return pid
}

func Start(nodes ...*Node) {
	if canHaveAPast(nodes) && (*withPast || nodes[0].Amended) {
		nodes[0].startWithAPast()
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(v *Node) bool { return v.Power > 0 })
	} else if len(nodes) > 0 && nodes[0].Amended && nodes[0].motions == 0 {
		nodes[0].T.Fatal("this network cannot be amended at its first start")
	}
	launch(nodes...)
}

func launch(nodes ...*Node) {
	for _, v := range nodes {
		v.Process = spawn(v.T, cmp.Or(v.Program, Megablock()), v.Home.Path("node.log"), v.Env, "start", "--home", string(v.Home))
		v.T.Cleanup(func() {
			if v.T.Failed() {
				v.T.Logf("background: %s: %v", v.Name, v.Status())
			}
		})
	}
}

func Signal(s syscall.Signal, nodes ...*Node) {
	for _, v := range nodes {
		Check(v.T, syscall.Kill(AwaitPID(v.T, v.Process.PIDFile), s))
	}
}

// Kill sends SIGKILL to nodes, and waits for them to end.
func Kill(nodes ...*Node) {
	for _, v := range nodes {
		v.Process.Doomed.Store(true)
	}
	Signal(syscall.SIGKILL, nodes...)
	for _, v := range nodes {
		v.Process.AwaitExit(v.T)
	}
}

func Ask[Q, R any](method func(context.Context, *connect.Request[Q]) (*connect.Response[R], error), request *Q) (*R, error) {
	reply, err := method(context.Background(), connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return reply.Msg, nil
}

// Status returns nil if the node does not answer.
func (v *Node) Status() *apiv1.GetStatusResponse {
	status, _ := Ask(v.Raw.GetStatus, &apiv1.GetStatusRequest{})
	return status
}

func AwaitReady(nodes ...*Node) {
	for _, v := range nodes {
		v.T.Helper()
		var status *apiv1.GetStatusResponse
		if !holdsInTime(func() bool {
			status = v.Status()
			return status.GetReady() && status.GetVoting() == (v.Power > 0)
		}) {
			v.T.Fatalf("gave up waiting for %s to be ready, and to vote if it can: %v, voting %t: %s", v.Name, status.GetPhase(), status.GetVoting(), status.GetDetail())
		}
	}
}

func (v *Node) AwaitHeight(height format.Height) {
	v.T.Helper()
	Await(v.T, v.Name+" to reach a height", func() bool { return v.Status().GetHeight() >= uint64(height) })
}

func (v *Node) DataDir() string   { return string(v.Home.Data(config.Default())) }
func (v *Node) SignerDir() string { return v.Home.SignerDir(config.Default()) }

func (v *Node) Configure(change func(*config.Config)) {
	c, err := config.Load(v.Home.ConfigFile())
	Check(v.T, err)
	change(&c)
	Check(v.T, c.Save(v.Home.ConfigFile()))
}

func SignedBy(key ed25519.PrivateKey, legs ...format.Leg) client.Transaction {
	return client.Transaction{Key: key, Legs: legs}
}
