package history

import (
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestReadsReachAsFarBackInTimeAfterTheCouncilShortensHeights(t *testing.T) {
	const reads = 4 * time.Second
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1)
	n.SetBlockInterval(genesis.MinBlockInterval * 2)
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) {
			c.History.Reads.Duration, c.Applications = reads, map[string]config.Application{}
			for _, app := range n.Genesis.Applications { // Memory has two heights in place of 30 s.
				c.Applications[app.Name] = config.Application{Command: []string{"env", "MEGABLOCK_KEEP=2", Megablock(), "app", app.Name}}
			}
		})
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.Pass("set block_interval 50")
	if got := must.Get(n.Client.Terms(Patient(t), client.ReadOptions{})).InForce.BlockInterval.Duration; got != genesis.MinBlockInterval {
		t.Fatalf("the interval is %v", got)
	}
	paid := (&Books{Network: n}).Pay(n.Client)
	Await(t, "the reach to end", func() bool {
		_, err := n.Nodes[0].ReadPayee("ledger", paid)
		return ErrorCode(err) == apiv1.ErrorCode_ERROR_CODE_PRUNED
	})
	if readable := time.Duration(n.Highest()-paid) * genesis.MinBlockInterval; readable < reads {
		t.Errorf("a height was readable for %v of heights", readable)
	}
}
