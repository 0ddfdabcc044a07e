package e2e

import (
	"testing"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// "Pruned" is about one node, and so no number of nodes can make it certain.
func TestALookupFindsAReceiptThatOnlySomeNodesKeep(t *testing.T) {
	n := newNetworkOf(t, builtIn("ledger", "exchange"), 1, 1, 1, 1, 0)
	n.setPace(40)
	archive := n.nodes[4]
	for _, v := range n.nodes[:4] {
		v.configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
	}
	archive.configure(func(c *config.Config) { c.History.Archive = true })
	n.nodes[3].configure(func(c *config.Config) { c.History = config.Default().History })
	start(n.nodes...)
	awaitReady(n.nodes...)
	b := &books{network: n}
	b.pay(n.client)
	paid := b.entries[0]
	for _, v := range n.nodes[:3] {
		await(t, v.name+" to prune", func() bool {
			reply, err := v.fateOf(paid.ID)
			return err == nil && reply.Fates[0].State == apiv1.Fate_STATE_PRUNED
		})
	}
	b.checkReceipts(n.nodes[3], archive)

	const lookups = 100
	wrong := 0
	for range lookups {
		fate, err := n.connect(n.nodes...).Lookup(patient(t), paid.ID, client.ReadOptions{})
		if check(t, err); fate.State == client.Pruned && fate.Certain {
			wrong++
		}
	}
	if wrong > 0 {
		t.Errorf("%d of %d lookups were certain that the receipt is pruned, and two of the client's five endpoints have it", wrong, lookups)
	}
}
