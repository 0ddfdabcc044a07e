package history

import (
	"errors"
	"os"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestThePastSurvivesACrashOrIsCalledPruned(t *testing.T) {
	n := NewNetwork(t, 1, 1, 0)
	pruning, other, archive := n.Nodes[0], n.Nodes[1], n.Nodes[2]
	n.SetWindow(40) // history keeps a window, whatever its retention
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) { c.History.Archive = v != pruning })
	}
	pruning.Configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
	Start(pruning, other)
	AwaitReady(pruning, other)
	b := &Books{Network: n}
	early := b.Pay(n.Client)
	first := b.Entries[0]
	stop := b.KeepPaying()
	Await(t, "the first receipts to be pruned", func() bool {
		_, err := Ask(pruning.Raw.GetRoots, &apiv1.GetRootsRequest{Height: uint64(early + n.Genesis.Window)})
		return ErrorCode(err) == apiv1.ErrorCode_ERROR_CODE_PRUNED
	})
	Start(archive) // far enough behind that any other node would skip heights
	stop()
	archive.AwaitHeight(b.Pay(n.Client))

	t.Log("all crash, and the chain stays where it is for want of a quorum")
	Kill(n.Nodes...)
	Start(pruning, archive)
	newest := b.Entries[len(b.Entries)-1].Height
	c := n.Connect(archive)
	for height := newest; height > 0; height-- {
		b.CheckState(c, height)
	}
	c = n.Connect(pruning)
	newest = format.Height(pruning.Status().GetHeight())
	for height := newest; height >= newest-60; height-- {
		b.CheckState(c, height)
	}

	for name, read := range map[string]func(client.ReadOptions) error{
		"query": func(o client.ReadOptions) error {
			_, err := c.Query(Patient(t), client.Query{Application: "ledger", Key: AccountKey(Payee)}, o)
			return err
		},
		"roots":     func(o client.ReadOptions) error { _, err := c.Roots(Patient(t), o); return err },
		"megablock": func(o client.ReadOptions) error { _, err := c.Megablock(Patient(t), true, o); return err },
	} {
		checkOldest(t, name, read)
	}
	if fate, err := c.Lookup(Patient(t), first.ID, client.ReadOptions{}); err != nil || fate.State != client.Pruned {
		t.Errorf("of a payment at a pruned height it says %+v, %v", fate, err)
	}
	b.CheckReceipts(archive)
}

func TestReplacingEveryDiskInTurnKeepsEveryReceipt(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1, 1)
	n.SetWindow(40)
	// Once the first heights are pruned, an empty disk can come back only by a snapshot.
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
	}
	Start(n.Nodes...)
	for _, v := range n.Nodes {
		Await(t, v.Name+" to prune", func() bool { return v.Status().GetOldestHeight() > uint64(n.Genesis.Window+1) })
	}
	for _, v := range n.Nodes {
		v.Process.Stop()
		v.Configure(func(c *config.Config) { c.History = config.Default().History })
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)

	b := &Books{Network: n}
	first := b.Pay(n.Client)
	stop := b.KeepPaying()
	for _, v := range n.Nodes {
		b.AwaitMore(20)
		v.Process.Stop()
		Check(t, os.RemoveAll(string(v.Home.Data(config.Default()))))
		Start(v)
		Run(t, "status", "--wait", "--home", string(v.Home))
		WantText(t, ReadFile(t, v.Home.Path("node.log")), "restored the node's state")
		if oldest := v.Status().GetOldestHeight(); oldest > uint64(first) {
			t.Fatalf("%s is said to be back with the heights from %d, and the first receipt is of height %d", v.Name, oldest, first)
		}
	}
	stop()
	b.CheckReceipts(n.Nodes...)
	_, err := n.Client.Megablock(Patient(t), true, client.ReadOptions{Height: first})
	Check(t, err)
}

// checkOldest checks that a read of height 1 is refused with the oldest height
// at which it works.
func checkOldest(t *testing.T, name string, read func(client.ReadOptions) error) {
	oldest := func(height format.Height) format.Height {
		err := read(client.ReadOptions{Height: height})
		refusal, ok := errors.AsType[*client.Error](err)
		if !ok || refusal.Code != apiv1.ErrorCode_ERROR_CODE_PRUNED {
			t.Fatalf("%s at height %d: %v", name, height, err)
		}
		return refusal.Oldest
	}
	named := oldest(1)
	oldest(named - 1)
	// Pruning may have moved on meanwhile.
	if err := read(client.ReadOptions{Height: named}); err != nil && oldest(1) == named {
		t.Errorf("%s: the oldest height is said to be %d, where: %v", name, named, err)
	}
}
