package execution

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh/meshtest"
	"tidewater.example/megablock/internal/node/config"
)

// A neighbourhood is a ledger beside an auction that can fail. Round trips take 80 ms, so heights are in flight when it does.
type neighbourhood struct {
	*Network
	validators []*Node
	home, gate string // the auction starts only while that file exists
	lots       atomic.Uint64
	rounds     int
}

func startNeighbourhood(t *testing.T) *neighbourhood {
	applications := BuiltIn("ledger", "auction")
	applications[1].MaxGrowth = 256 << 10
	n := NewNetworkOf(t, applications, 1, 1, 1, 1, 0)
	n.SetBlockInterval(genesis.MinBlockInterval)
	h := &neighbourhood{Network: n, validators: n.Nodes[:4], home: n.ClientHome(), gate: filepath.Join(t.TempDir(), "gate")}
	Check(t, keyfile.Save(config.Home(h.home).AccountKeyFile("alice"), Alice))
	for _, v := range h.validators {
		v.Configure(func(c *config.Config) {
			c.Applications = map[string]config.Application{"auction": {Command: []string{"sh", "-c", fmt.Sprintf("test -e %q && exec %q app auction", h.gate, Megablock())}}}
			c.Mesh.Dial = map[string]string{}
			for _, other := range n.Genesis.Validators {
				if other.Name != v.Name {
					c.Mesh.Dial[other.Name] = meshtest.NewFarWay(t, other.Mesh, 40*time.Millisecond).Addr().String()
				}
			}
		})
	}
	n.Nodes[4].Configure(func(c *config.Config) { c.OnlyApplications = []string{"ledger"} })
	Check(t, os.WriteFile(h.gate, nil, 0o600))
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter(HasEveryOperator)
	return h
}

func (h *neighbourhood) listing(lots int) client.Transaction {
	t := SignedBy(Alice)
	for range lots {
		t.Legs = append(t.Legs, client.Leg("auction", "list", format.Uint(h.lots.Add(1)), format.Uint(1<<40), format.Uint(0)))
	}
	return t
}

// strike sends a signal to the auction on every validator while each height has work for it. It returns a height from before.
func (h *neighbourhood) strike(signal syscall.Signal) format.Height {
	var pids []int
	for _, v := range h.validators {
		pids = append(pids, AwaitPID(h.T, v.Home.ApplicationPIDFile("auction")))
	}
	ctx, cancel := context.WithCancel(h.T.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel()
	var settled atomic.Int64
	from, sent := h.Highest(), 0
	for tick := time.Tick(20 * time.Millisecond); settled.Load() < 20; <-tick {
		if sent++; sent > int(Patience/(20*time.Millisecond)) {
			h.T.Fatal("the auction settles nothing")
		}
		senders.Go(func() {
			if _, err := h.Client.Submit(ctx, h.listing(1)); err == nil {
				settled.Add(1)
			}
		})
	}
	for _, pid := range pids {
		Check(h.T, syscall.Kill(pid, signal))
	}
	return from
}

// useLedger runs the commands and calls that concern only the ledger, through some nodes. Its streams begin at a height.
// With a gap, the nodes may lack the auction's results of some later one.
func (h *neighbourhood) useLedger(from format.Height, gap bool, nodes ...*Node) {
	t, c, ctx := h.T, h.Connect(nodes...), Patient(h.T)
	h.rounds++
	run := func(args ...string) string {
		t.Helper()
		for _, v := range nodes {
			args = append(args, "--node", v.API)
		}
		return Run(t, append(args, "--home", h.home, "--timeout", Patience.String())...)
	}
	payee, number := "@"+Payee.String(), fmt.Sprint(h.rounds)
	transfer, deadline := []string{"--from", "alice", "ledger", "transfer", payee, "EUR", "1"}, time.Now().Add(time.Hour).Format(time.RFC3339)
	first := must.Get(c.Submit(ctx, Tip()))
	run(slices.Concat([]string{"tx", "--dry-run"}, transfer)...)
	run(slices.Concat([]string{"tx", "--idempotency-key", number, "--deadline", deadline}, transfer)...)
	run(slices.Concat([]string{"tx", "--reference", number}, transfer)...)
	run("payment", "@alice", "1", "--deadline", deadline)
	run("reference", "@alice", "1")
	run("receipt", first.ID.String())
	run("trace", first.ID.String())
	run("query", "ledger", "account", payee)
	run("schema", "ledger")
	run("account", "@alice")
	run("roots")
	run("charter")
	run("block", fmt.Sprint(first.Height))
	run("history", "ledger", "--limit", "100")
	run("history", payee, "--limit", "1")
	if gap {
		from = first.Height
	} else {
		run("history", payee, "--limit", "100")
		run("index", "--once")
		run("statement", payee)
	}
	for block, err := range c.Megablocks(ctx, true, client.ReadOptions{Height: from}) {
		if Check(t, err); block.Certificate.Manifest.Height == first.Height {
			break
		}
	}
	for activity, err := range c.Watch(ctx, []format.Address{Payee}, from, client.ReadOptions{}) {
		if Check(t, err); slices.ContainsFunc(activity.Entries, func(e client.WatchedEntry) bool { return e.ID == first.ID }) {
			break
		}
	}
}

func TestOneApplicationsFailureIsOnlyItsOwn(t *testing.T) {
	h := startNeighbourhood(t)
	mend := func() {
		Check(t, os.WriteFile(h.gate, nil, 0o600))
		AwaitReady(h.validators...)
	}

	t.Log("it is dead, and a follower omits it")
	Check(t, os.Remove(h.gate))
	from := h.strike(syscall.SIGKILL)
	h.useLedger(from, false, h.validators...)
	h.useLedger(from, false, h.Nodes[4])
	mend()

	t.Log("it hangs")
	from = h.strike(syscall.SIGSTOP)
	h.useLedger(from, false, h.validators...)
	for _, v := range h.validators {
		v.KillApplication("auction")
	}
	mend()

	t.Log("it is full")
	for must.Get(h.Client.SubmitAll(Patient(t), func() (all []client.Transaction) {
		for range 100 {
			all = append(all, h.listing(format.MaxLegs))
		}
		return all
	}()))[99].Receipt.Outcome.Code != appkit.CodeFull {
	}
	h.useLedger(from, false, h.validators...)

	t.Log("it dies with all the validators, and has yet to start when they are back")
	Check(t, os.Remove(h.gate))
	from = h.strike(syscall.SIGKILL)
	Kill(h.validators...)
	Start(h.validators...)
	h.useLedger(from, true, h.validators...)

	t.Log("it is suspended")
	h.Enact("application auction state suspended")
	h.useLedger(from, true, h.validators...)
}
