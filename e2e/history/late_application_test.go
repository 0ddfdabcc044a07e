package history

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
)

// Two applications first answer on a chain that is older than its retention, and has singles waiting for them.
// One validator and a follower join in between, from snapshots of heights that have no root of either.
func TestApplicationsThatFirstAnswerLateServeOnEveryNode(t *testing.T) {
	kv := genesis.Application{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"committed_reads": true, "deterministic_prepare": true}`)}
	n := NewNetworkOf(t, []genesis.Application{{Name: "counter"}, kv}, 1, 1, 1, 1, 0)
	OutliveRetention(n)
	dir := t.TempDir()
	gate, open := filepath.Join(dir, "gate"), filepath.Join(dir, "open")
	Check(t, os.WriteFile(gate, fmt.Appendf(nil, "until [ -e '%s' ]; do sleep 0.2; done\nexec \"$@\"\n", open), 0o600))
	commands := map[string]config.Application{
		"counter": {Command: []string{"sh", gate, Self(t)}},
		"kv":      {Command: append([]string{"sh", gate}, KVStore(t, "socket")...)},
	}
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) { c.Applications = commands })
	}
	first, late := n.Nodes[:3], n.Nodes[3:]
	Start(first...)
	for _, v := range first {
		Await(t, v.Name+" to prune", func() bool { return v.Status().GetOldestHeight() > uint64(2*n.Genesis.Window) })
	}
	Start(late...)
	for _, v := range late {
		v.AwaitHeight(format.Height(first[0].Status().GetHeight()))
	}

	receipts := make(chan *client.Receipt, 2)
	for _, leg := range []format.Leg{client.Leg("counter", "add", format.Uint(7)), {App: "kv", Call: []byte("count=7")}} {
		c, ctx := n.Connect(first...), Patient(t)
		go func() {
			receipt, _ := c.Submit(ctx, SignedBy(Alice, leg))
			receipts <- receipt
		}()
	}
	first[0].AwaitHeight(format.Height(first[0].Status().GetHeight()) + 2*n.Genesis.Window)
	Check(t, os.WriteFile(open, nil, 0o600))
	var height format.Height
	for range 2 {
		receipt := <-receipts
		if receipt == nil || receipt.Outcome.Status != format.Applied {
			t.Fatalf("a single did not apply: %v", receipt)
		}
		height = max(height, receipt.Height)
	}

	AwaitReady(n.Nodes...)
	for _, v := range n.Nodes {
		WantKVCount(n, "7", height, v)
		answer, err := n.Connect(v).Query(Patient(t), client.Query{Application: "counter", Key: format.EncodeCall("count")}, client.ReadOptions{MinHeight: height})
		if Check(t, err); len(answer.Value) == 0 || len(v.Status().GetDisagreements()) > 0 {
			t.Errorf("%s has the count %q, and says %v", v.Name, answer.Value, v.Status())
		}
	}
}
