package clients

import (
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// "Pruned" is about one node, and so no number of nodes can make it certain.
func TestALookupFindsAReceiptThatOnlySomeNodesKeep(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1, 0)
	n.SetPace(40)
	archive := n.Nodes[4]
	for _, v := range n.Nodes[:4] {
		v.Configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
	}
	archive.Configure(func(c *config.Config) { c.History.Archive = true })
	n.Nodes[3].Configure(func(c *config.Config) { c.History = config.Default().History })
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	b := &Books{Network: n}
	b.Pay(n.Client)
	paid := b.Entries[0]
	for _, v := range n.Nodes[:3] {
		Await(t, v.Name+" to prune", func() bool {
			reply, err := v.FateOf(paid.ID)
			return err == nil && reply.Fates[0].State == apiv1.Fate_STATE_PRUNED
		})
	}
	b.CheckReceipts(n.Nodes[3], archive)

	const lookups = 100
	wrong := 0
	for range lookups {
		fate, err := n.Connect(n.Nodes...).Lookup(Patient(t), paid.ID, client.ReadOptions{})
		if Check(t, err); fate.State == client.Pruned && fate.Certain {
			wrong++
		}
	}
	if wrong > 0 {
		t.Errorf("%d of %d lookups were certain that the receipt is pruned, and two of the client's five endpoints have it", wrong, lookups)
	}
}
