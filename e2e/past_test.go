package e2e

import (
	"errors"
	"os"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestThePastSurvivesACrashOrIsCalledPruned(t *testing.T) {
	n := newNetwork(t, 1, 1, 0)
	pruning, other, archive := n.nodes[0], n.nodes[1], n.nodes[2]
	n.setWindow(40) // history keeps a window, whatever its retention
	for _, v := range n.nodes {
		v.configure(func(c *config.Config) { c.History.Archive = v != pruning })
	}
	pruning.configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
	start(pruning, other)
	awaitReady(pruning, other)
	b := &books{network: n}
	early := b.pay(n.client)
	first := b.entries[0]
	stop := b.keepPaying()
	await(t, "the first receipts to be pruned", func() bool {
		_, err := ask(pruning.raw.GetRoots, &apiv1.GetRootsRequest{Height: uint64(early + n.genesis.Window)})
		return errorCode(err) == apiv1.ErrorCode_ERROR_CODE_PRUNED
	})
	start(archive) // far enough behind that any other node would skip heights
	stop()
	archive.awaitHeight(b.pay(n.client))

	t.Log("all crash, and the chain stays where it is for want of a quorum")
	kill(n.nodes...)
	start(pruning, archive)
	newest := b.entries[len(b.entries)-1].Height
	c := n.connect(archive)
	for height := newest; height > 0; height-- {
		b.checkState(c, height)
	}
	c = n.connect(pruning)
	newest = format.Height(pruning.status().GetHeight())
	for height := newest; height >= newest-60; height-- {
		b.checkState(c, height)
	}

	for name, read := range map[string]func(client.ReadOptions) error{
		"query": func(o client.ReadOptions) error {
			_, err := c.Query(patient(t), client.Query{Application: "ledger", Key: accountKey(payee)}, o)
			return err
		},
		"roots":     func(o client.ReadOptions) error { _, err := c.Roots(patient(t), o); return err },
		"megablock": func(o client.ReadOptions) error { _, err := c.Megablock(patient(t), true, o); return err },
	} {
		checkOldest(t, name, read)
	}
	if fate, err := c.Lookup(patient(t), first.ID, client.ReadOptions{}); err != nil || fate.State != client.Pruned {
		t.Errorf("of a payment at a pruned height it says %+v, %v", fate, err)
	}
	b.checkReceipts(archive)
}

func TestReplacingEveryDiskInTurnKeepsEveryReceipt(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	n.setWindow(40)
	// Once the first heights are pruned, an empty disk can come back only by a snapshot.
	for _, v := range n.nodes {
		v.configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
	}
	start(n.nodes...)
	for _, v := range n.nodes {
		await(t, v.name+" to prune", func() bool { return v.status().GetOldestHeight() > uint64(n.genesis.Window+1) })
	}
	for _, v := range n.nodes {
		v.process.stop()
		v.configure(func(c *config.Config) { c.History = config.Default().History })
	}
	start(n.nodes...)
	awaitReady(n.nodes...)

	b := &books{network: n}
	first := b.pay(n.client)
	stop := b.keepPaying()
	for _, v := range n.nodes {
		b.awaitMore(20)
		v.process.stop()
		check(t, os.RemoveAll(string(v.home.Data(config.Default()))))
		start(v)
		run(t, "status", "--wait", "--home", string(v.home))
		wantText(t, readFile(t, v.home.Path("node.log")), "restored the node's state")
		if oldest := v.status().GetOldestHeight(); oldest > uint64(first) {
			t.Fatalf("%s is said to be back with the heights from %d, and the first receipt is of height %d", v.name, oldest, first)
		}
	}
	stop()
	b.checkReceipts(n.nodes...)
	_, err := n.client.Megablock(patient(t), true, client.ReadOptions{Height: first})
	check(t, err)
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
