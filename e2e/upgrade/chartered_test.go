package upgrade

import (
	"encoding/json"
	"os"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
)

// The chain has an archive, an amendment, an added application and an ABCI one.
func TestAChainOfTheFirstCharteredReleaseGoesOn(t *testing.T) {
	kv := genesis.Application{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"committed_reads": true, "deterministic_prepare": true}`)}
	n := NewNetworkOf(t, append(BuiltIn("ledger", "exchange"), kv), 1, 1, 0)
	n.EditGenesis(BeforeFormat3)
	former, err := CharteredRelease()
	Check(t, err)
	archive, b := n.Nodes[2], &Books{Network: n}
	archive.Configure(func(c *config.Config) { c.History.Archive = true })
	run := func(program string, halt format.Height) {
		adapter := KVStore(t, "socket")
		adapter[0] = program
		ServeKV(adapter, n.Nodes...)
		for _, v := range n.Nodes {
			v.Program = program
			v.Configure(func(c *config.Config) { c.HaltHeight = halt })
		}
		Start(n.Nodes...)
	}
	stamp := func(document byte) {
		leg := client.Leg("notary", "stamp", format.Uint(0), format.Bytes(append(make([]byte, 31), document)), format.Uint(0))
		if receipt, err := n.Client.Submit(Patient(t), SignedBy(Alice, leg)); err != nil || receipt.Outcome.Status != format.Applied {
			t.Fatalf("the added application gives %v, %v", receipt, err)
		}
	}

	run(former, 0)
	AwaitReady(n.Nodes...)
	first := b.Pay(n.Client)
	n.Amend("--wait", "--force", `install notary 1 bundles "", set row_price 7`)
	stamp(1)
	ApplyKV(n, "count=1")
	b.Pay(n.Client)

	StopCleanly(n.Nodes[1])
	halt := n.Highest() + 30
	StopCleanly(n.Nodes[0], archive)
	run(former, halt)
	for _, v := range n.Nodes {
		v.Process.Doomed.Store(true)
	}
	// On a slow machine the first may be gone before the others have its height.
	Await(t, "a validator to halt", func() bool { return n.Nodes[0].Process.Ended() || n.Nodes[1].Process.Ended() })
	for _, v := range n.Nodes {
		v.Process.Stop()
	}

	run(Megablock(), 0)
	AwaitReady(n.Nodes...)
	WantKVCount(n, "1", halt, archive)
	stamp(2)
	checkFormat3 := passFormat3(n)
	stamp(3)
	last := ApplyKV(n, "count=2")
	b.CheckRecovered(n.Nodes...)
	b.CheckState(n.Connect(archive), first)

	t.Log("a new archive replays all of it, and checks every root")
	StopCleanly(archive)
	Check(t, os.RemoveAll(archive.DataDir()))
	Start(archive)
	AwaitReady(archive)
	WantKVCount(n, "2", last, archive)
	b.CheckReceipts(archive)
	checkFormat3(archive)
	b.CheckState(n.Connect(archive), first)
}
