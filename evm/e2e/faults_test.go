package e2e

import (
	"context"
	"fmt"
	"math/big"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/client/evm"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
)

// TestAGatewayThatIsKilledUnderLoadLosesAndRepeatsNothing never sends a transaction again once the gateway has acknowledged it.
func TestAGatewayThatIsKilledUnderLoadLosesAndRepeatsNothing(t *testing.T) {
	const senders, each, kills = 8, 150, 3
	evmtest.Artifacts(t)
	n := start(t, 2, instance("bankA", alice))
	desk, g := deploy(n, "bankA", "Desk"), startGateway(n, "bankA")
	var (
		acknowledged, allowed atomic.Int64
		load                  sync.WaitGroup
		ctx                   = Patient(t)
		want                  [senders][]common.Hash
	)
	defer load.Wait()
	for i := range senders {
		w, raws := evmtest.NewWallet(fmt.Sprint(i), chains["bankA"]), make([]hexutil.Bytes, each)
		for nonce := range raws {
			raws[nonce] = w.Sign(&desk, 40_000, evmtest.Calldata("noise(uint256)", 1))
			want[i] = append(want[i], crypto.Keccak256Hash(raws[nonce]))
		}
		if i == 0 { // All of these wait behind a gap through every kill.
			raws = append(raws[1:], raws[0])
		}
		load.Go(func() {
			for sent := 0; sent < each && ctx.Err() == nil; {
				if int64(sent) < allowed.Load() && g.CallContext(ctx, nil, "eth_sendRawTransaction", raws[sent]) == nil {
					sent++
					acknowledged.Add(1)
				} else {
					wait.Sleep(ctx, 10*time.Millisecond)
				}
			}
		})
	}
	for round := int64(1); round <= kills; round++ {
		allowed.Store(round * each / (kills + 1))
		for acknowledged.Load() < senders*(allowed.Load()-10) && wait.Sleep(ctx, time.Millisecond) {
		}
		g.kill()
		g.start()
	}
	allowed.Store(each)
	load.Wait()
	for i := range want {
		Await(t, "the last receipts", func() bool { return ask[*struct{}](g, "eth_getTransactionReceipt", want[i][each-1]) != nil })
	}

	// A gateway that was never killed must tell the same story.
	type log struct {
		TransactionHash       common.Hash
		BlockNumber, LogIndex hexutil.Uint64
	}
	everything := map[string]any{"fromBlock": "earliest", "address": desk}
	got, fresh := ask[[]log](g, "eth_getLogs", everything), ask[[]log](startGateway(n, "bankA"), "eth_getLogs", everything)
	if len(got) != senders*each || fmt.Sprint(got) != fmt.Sprint(fresh) {
		t.Fatalf("it has %d logs, and a new gateway %d, of %d", len(got), len(fresh), senders*each)
	}
	position := map[common.Hash]int{}
	for i, l := range got {
		position[l.TransactionHash] = i + 1
	}
	for i := range want {
		for nonce, hash := range want[i] {
			if position[hash] == 0 || nonce > 0 && position[hash] < position[want[i][nonce-1]] {
				t.Fatalf("transaction %d of sender %d is missing or out of order", nonce, i)
			}
		}
	}
}

func TestTokensAreConservedThroughKillsAPauseAndAWipe(t *testing.T) {
	evmtest.Artifacts(t)
	n := start(t, 4, append(BuiltIn("ledger"), instance("bankA", alice), instance("bankB", alice))...)
	td, instances := deploy(n, "bankA", "Token"), []string{"bankA", "bankB"}
	into := func(instance, asset string) format.Leg {
		return evm.Deposit(instance, evm.Address(alice), asset, evm.All)
	}
	const dollars = 1000
	settle(n, call("bankA", port, "export(string,address,uint96)", 3*32, td, 1, 2, "TD"), call("bankA", td, "approve(address,uint256)", port, 1<<60),
		client.Leg("ledger", "withdraw", format.Text("USD"), format.Uint(dollars)), evm.Deposit("bankB", evm.Address(alice), "USD", format.Uint(1)), into("bankA", "USD"),
		evm.Withdraw("bankA", "bankA-TD", 1), into("bankB", "bankA-TD"))

	var applied atomic.Int64
	var load sync.WaitGroup
	ctx, stop := context.WithCancel(Patient(t))
	defer load.Wait()
	defer stop()
	for seed := range uint64(4) {
		load.Go(func() {
			for dice := rand.New(rand.NewPCG(seed, 0)); ctx.Err() == nil; {
				asset := []string{"USD", "bankA-TD"}[dice.IntN(2)]
				legs := []format.Leg{evm.Withdraw(instances[dice.IntN(2)], asset, 1+dice.Uint64N(400)), into(instances[dice.IntN(2)], asset)}
				if dice.IntN(4) == 0 {
					legs = append(legs, evm.Withdraw(instances[dice.IntN(2)], asset, 1)) // The purse is left with that.
				}
				if receipt, err := n.Client.Submit(Patient(t), SignedBy(Alice, legs...)); err == nil && receipt.Outcome.Status == format.Applied {
					applied.Add(1)
				}
			}
		})
	}
	goOn := func() {
		from := applied.Load()
		Await(t, "more bundles", func() bool { return applied.Load() >= from+10 })
	}
	goOn()
	n.Nodes[0].KillApplication("bankA")
	n.Nodes[1].KillApplication("bankB")
	goOn()

	// While bankA is paused everywhere, bankB settles.
	AwaitReady(n.Nodes...)
	signalA := func(signal syscall.Signal) {
		for _, v := range n.Nodes {
			Check(t, syscall.Kill(AwaitPID(t, v.Home.ApplicationPIDFile("bankA")), signal))
		}
	}
	signalA(syscall.SIGSTOP)
	func() {
		defer signalA(syscall.SIGCONT)
		w := evmtest.NewWallet("a", chains["bankB"])
		for range 3 {
			if r := must.Get(n.Client.Submit(Patient(t), SignedBy(Alice, evm.Send("bankB", w.Sign(&alice, 21_000, nil))))); r.Outcome.Status != format.Applied {
				t.Errorf("beside a paused instance a transaction is %s", r.Outcome)
			}
		}
	}()
	goOn()

	wiped := n.Nodes[3]
	Wipe(wiped)
	goOn()
	Start(wiped)
	stop()
	load.Wait()
	wiped.AwaitHeight(n.Highest())

	// The gateways read from the wiped node alone. The node lets an instance pay out exactly what it counts.
	var supplies [2]uint64
	for i, name := range instances {
		g := startGateway(n, name, "--node", "http://"+wiped.API)
		supply := func(asset string) *big.Int {
			return g.view(common.BigToAddress(g.view(port, "tokenOf(bytes32)", asset)), "totalSupply()")
		}
		if supplies[i] = supply("USD").Uint64(); supplies[i] > 0 {
			settle(n, evm.Withdraw(name, "USD", supplies[i]), client.Leg("ledger", "deposit", Payee.Value(), format.Text("USD"), evm.All))
		}
		if name == "bankB" {
			abroad, backing := supply("bankA-TD").Uint64(), settle(n, call("bankA", td, "balanceOf(address)", port))[0].Uint
			if abroad != backing {
				t.Errorf("bankB has %d of bankA's token, for which Port holds %d", abroad, backing)
			}
			if abroad > 0 {
				settle(n, evm.Withdraw(name, "bankA-TD", abroad), into("bankA", "bankA-TD"))
			}
		}
	}
	if supplies[0]+supplies[1] != dollars {
		t.Errorf("the instances have %v of %d dollars", supplies, dollars)
	}
}
