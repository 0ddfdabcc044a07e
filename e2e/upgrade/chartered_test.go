package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

func TestAChainOfTheFirstCharteredReleaseGoesOn(t *testing.T) { chainGoesOn(t, CharteredRelease, 3) }

func TestAChainOfTheReleaseWithFormat3GoesOn(t *testing.T) { chainGoesOn(t, Format3Release, 4) }

// The release makes the homes and the genesis. The chain has an archive, two amendments, an added application and an ABCI one,
// and a vote that the release has rejected, for a format that it did not know.
func chainGoesOn(t *testing.T, release func() (string, error), unknownFormat uint64) {
	adapter := KVStore(t, "socket")
	former, err := release()
	Check(t, err)
	n := foundWith(t, former, 2, `{"name": "kv", "singles_only": true, "config": {"committed_reads": true, "deterministic_prepare": true}}`)
	archive, b := n.Nodes[2], &Books{Network: n}
	run := func(program string, halt format.Height) {
		adapter[0] = program
		for _, v := range n.Nodes {
			v.Program = program
			edit(v, `(?m)^halt_height = .*$`, fmt.Sprint("halt_height = ", halt))
			edit(v, `(?s)\n(\[applications\.kv\].*)?$`,
				fmt.Sprintf("\n[applications.kv]\ncommand = %s\n[applications.counter]\ncommand = [%q]\n", must.Get(json.Marshal(adapter)), Self(t)))
		}
		Start(n.Nodes...)
	}
	add := func(sum uint64) {
		receipt, err := n.Client.Submit(Patient(t), AddSeven)
		if err != nil || receipt.Outcome.Status != format.Applied {
			t.Fatalf("the added application gives %v, %v", receipt, err)
		}
		answer, err := n.Connect(archive).Query(Patient(t), CountQuery, client.ReadOptions{MinHeight: receipt.Height})
		if err != nil || !bytes.Equal(answer.Value, format.Uint(sum).Append(nil)) {
			t.Fatalf("the count is %v, %v, want %d", answer, err, sum)
		}
	}
	amend := func(motion int, calls string) {
		runWith(t, former, "amend", "--home", string(n.Nodes[0].Home), "--wait", "--force", "--timeout", Patience.String(), fmt.Sprint("--motion=", motion),
			"--key", n.Nodes[0].Home.OperatorKeyFile(), "--key", n.Nodes[1].Home.OperatorKeyFile(), calls)
	}

	run(former, 0)
	AwaitReady(n.Nodes...)
	first := b.Pay(n.Client)
	n.AwaitCharter(HasEveryOperator)
	amend(1, `install counter 1 bundles "", set row_price 7`)
	add(7)
	ApplyKV(n, "count=1")
	amend(2, "validator validator0 power 2")
	early := SignedBy(n.Nodes[0].Key(n.Nodes[0].Home.OperatorKeyFile()), client.Vote(3, client.NodeLeg("set", format.Text("format"), format.Uint(unknownFormat)))...)
	if outcome := must.Get(n.Client.Submit(Patient(t), early)).Outcome; outcome.Code != format.CodeUnsupported {
		t.Fatalf("an early vote for format %d is %v", unknownFormat, outcome)
	}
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
	add(14)
	// Each key owes a fence after the upgrade. The former release must take a header that has one.
	Await(t, "a fence", func() bool { return n.FenceOf(0).Height > 0 })
	runWith(t, former, "block", "--home", string(n.Nodes[0].Home), "--timeout", Patience.String())
	checkFormat3 := passFormat3(n)
	n.Pass(rulesAdvice(n.Nodes[1]))
	b.Pay(n.Client)
	add(21)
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
