// Package e2e tests instances and gateways from outside, with real processes.
package e2e

import (
	"context"
	"encoding/json"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"tidewater.example/megablock/client/evm"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/evm/internal/evmtest"
	_ "tidewater.example/megablock/evm/internal/gateway" // A change to it must run these tests again.
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/supervise"
	"tidewater.example/megablock/internal/node/testnet"
)

func TestMain(m *testing.M) { Main(m) }

// program builds megablock-evm as dev does, and puts it beside megablock as a package does.
var program = sync.OnceValue(func() string {
	built, beside := must.Get(filepath.Abs("../../bin/megablock-evm")), filepath.Join(filepath.Dir(Megablock()), "megablock-evm")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", built, "./cmd/megablock-evm")
	build.Dir, build.Env = "..", append(slices.Clip(BuildEnvironment()), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		panic(string(output))
	}
	must.Do(os.Symlink(built, beside))
	return beside
})

var (
	alice  = common.Address(evm.AddressOf(format.AddressOf(Alice)))
	port   = common.Address(evm.Port)
	chains = map[string]uint64{"bankA": 7001, "bankB": 7002}
)

func instance(name string, admin common.Address) genesis.Application {
	config := evm.Config{Program: evm.Program, Admin: evm.Address(admin), ChainID: chains[name], Balances: map[evm.Address]uint64{evm.Address(admin): 100}}
	return genesis.Application{Name: name, Config: must.Get(json.Marshal(config))}
}

// start returns a network of equal validators that has its first charter.
func start(t *testing.T, validators int, applications ...genesis.Application) *Network {
	n := NewNetworkOf(t, applications, slices.Repeat([]int64{1}, validators)...)
	launch(n)
	return n
}

func launch(n *Network) {
	n.SetBlockInterval(100 * time.Millisecond)
	program()
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter(HasEveryOperator)
}

// settle pads a transaction of Alice's, which must apply, and returns what its last leg has returned.
func settle(n *Network, legs ...format.Leg) format.Values {
	n.T.Helper()
	receipt, err := evm.Submit(Patient(n.T), n.Client, SignedBy(Alice, legs...))
	if Check(n.T, err); receipt.Outcome.Status != format.Applied {
		n.T.Fatalf("%s %s is %s", legs[0].App, must.Get(format.ParseCall(legs[0].Call)).Method, receipt.Outcome)
	}
	values, _, _ := receipt.Outputs.Of(len(legs) - 1).Decode()
	return values
}

func call(instance string, to common.Address, signature string, args ...any) format.Leg {
	return evm.Call(instance, evm.Address(to), evmtest.Pieces(signature, args...)...)
}

func deploy(n *Network, instance, contract string) common.Address {
	return common.Address([]byte(settle(n, evm.Create(instance, evmtest.Code(n.T, contract)))[0].Data))
}

// A gateway is a process that ends only when the test ends it.
type gateway struct {
	*rpc.Client
	t        *testing.T
	url, dir string
	command  []string
	doomed   atomic.Bool
	done     chan struct{}
}

func startGateway(n *Network, instance string, flags ...string) *gateway {
	return startGatewayOf(program(), n, instance, flags...)
}

func startGatewayOf(program string, n *Network, instance string, flags ...string) *gateway {
	address, dir := must.Get(testnet.FreeAddresses(1))[0], n.T.TempDir()
	g := &gateway{t: n.T, url: "http://" + address, dir: dir}
	g.command = append([]string{program, "gateway", "--home", n.ClientHome(), "--instance", instance, "--dir", dir, "--listen", address}, flags...)
	g.Client = must.Get(rpc.Dial(g.url))
	n.T.Cleanup(func() {
		if log := ReadFile(n.T, filepath.Join(dir, "log")); n.T.Failed() || Crash.MatchString(log) {
			n.T.Errorf("background: the gateway of %s:\n%s", instance, log)
		}
	})
	g.start()
	return g
}

func (g *gateway) start() {
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan struct{})
	g.done = done
	g.doomed.Store(false)
	go func() {
		defer close(done)
		p := supervise.Process{Name: "gateway", Command: g.command, Log: filepath.Join(g.dir, "log"), PIDFile: filepath.Join(g.dir, "pid"), Grace: Patience}
		if err := p.Run(ctx); err != nil && !g.doomed.Load() {
			g.t.Error(err)
		}
	}()
	g.t.Cleanup(func() { stop(); <-done })
	Await(g.t, "the gateway", func() bool { return g.CallContext(Patient(g.t), nil, "eth_chainId") == nil || g.t.Failed() })
}

func (g *gateway) kill() {
	g.doomed.Store(true)
	Check(g.t, syscall.Kill(AwaitPID(g.t, filepath.Join(g.dir, "pid")), syscall.SIGKILL))
	<-g.done
}

func ask[T any](g *gateway, method string, args ...any) (result T) {
	g.t.Helper()
	Check(g.t, g.CallContext(Patient(g.t), &result, method, args...))
	return result
}

// view returns the first word that a function returns.
func (g *gateway) view(to common.Address, signature string, args ...any) *big.Int {
	g.t.Helper()
	data := hexutil.Bytes(evmtest.Calldata(signature, args...))
	return new(big.Int).SetBytes(ask[hexutil.Bytes](g, "eth_call", map[string]any{"to": to, "data": data})[:32])
}
