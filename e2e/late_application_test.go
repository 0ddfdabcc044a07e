package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
)

// Two applications first answer on a chain that is older than its retention, and has singles waiting for them.
// One validator and a follower join in between, from snapshots of heights that have no root of either.
func TestApplicationsThatFirstAnswerLateServeOnEveryNode(t *testing.T) {
	kv := genesis.Application{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{"committed_reads": true, "deterministic_prepare": true}`)}
	n := newNetworkOf(t, []genesis.Application{{Name: "counter"}, kv}, 1, 1, 1, 1, 0)
	outliveRetention(n)
	dir := t.TempDir()
	gate, open := filepath.Join(dir, "gate"), filepath.Join(dir, "open")
	check(t, os.WriteFile(gate, fmt.Appendf(nil, "until [ -e '%s' ]; do sleep 0.2; done\nexec \"$@\"\n", open), 0o600))
	commands := map[string]config.Application{
		"counter": {Command: []string{"sh", gate, self(t)}},
		"kv":      {Command: append([]string{"sh", gate}, kvstore(t, "socket")...)},
	}
	for _, v := range n.nodes {
		v.configure(func(c *config.Config) { c.Applications = commands })
	}
	first, late := n.nodes[:3], n.nodes[3:]
	start(first...)
	for _, v := range first {
		await(t, v.name+" to prune", func() bool { return v.status().GetOldestHeight() > uint64(2*n.genesis.Window) })
	}
	start(late...)
	for _, v := range late {
		v.awaitHeight(format.Height(first[0].status().GetHeight()))
	}

	receipts := make(chan *client.Receipt, 2)
	for _, leg := range []format.Leg{client.Leg("counter", "add", format.Uint(7)), {App: "kv", Call: []byte("count=7")}} {
		c, ctx := n.connect(first...), patient(t)
		go func() {
			receipt, _ := c.Submit(ctx, signedBy(alice, leg))
			receipts <- receipt
		}()
	}
	first[0].awaitHeight(format.Height(first[0].status().GetHeight()) + 2*n.genesis.Window)
	check(t, os.WriteFile(open, nil, 0o600))
	var height format.Height
	for range 2 {
		receipt := <-receipts
		if receipt == nil || receipt.Outcome.Status != format.Applied {
			t.Fatalf("a single did not apply: %v", receipt)
		}
		height = max(height, receipt.Height)
	}

	awaitReady(n.nodes...)
	for _, v := range n.nodes {
		wantKVCount(n, "7", height, v)
		answer, err := n.connect(v).Query(patient(t), client.Query{Application: "counter", Key: format.EncodeCall("count")}, client.ReadOptions{MinHeight: height})
		if check(t, err); len(answer.Value) == 0 || len(v.status().GetDisagreements()) > 0 {
			t.Errorf("%s has the count %q, and says %v", v.name, answer.Value, v.status())
		}
	}
}
