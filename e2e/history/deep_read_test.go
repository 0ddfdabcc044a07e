package history

import (
	"strconv"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestABalanceIsProvedAtATimeThatMemoryNoLongerHas(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1)
	v, brief, b := n.Nodes[0], n.Nodes[1], &Books{Network: n}
	for _, v := range n.Nodes { // Memory has two heights in place of 30 s.
		v.Configure(func(c *config.Config) {
			c.Applications = map[string]config.Application{}
			for _, app := range n.Genesis.Applications {
				c.Applications[app.Name] = config.Application{Command: []string{"env", "MEGABLOCK_KEEP=2", Megablock(), "app", app.Name}}
			}
		})
	}
	brief.Configure(func(c *config.Config) { c.History.Reads.Duration = 5 * n.Genesis.BlockInterval.Duration })
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	first := b.Pay(n.Client)
	for b.Pay(n.Client) < first+30 {
		continue
	}
	roots, err := n.Client.Roots(Patient(t), client.ReadOptions{Height: first})
	Check(t, err)
	then := time.UnixMilli(roots.Manifest.Time)
	Await(t, "the shorter reach to end", func() bool {
		_, err := brief.ReadPayee("ledger", first)
		return ErrorCode(err) == apiv1.ErrorCode_ERROR_CODE_PRUNED
	})

	Kill(n.Nodes...)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	c := n.Connect(v)
	for height := first; height < first+30; height++ {
		b.CheckState(c, height)
	}

	type answer struct {
		Height   format.Height
		Value    string
		Verified map[string]any
	}
	query := func(flags ...string) []string {
		return append(append([]string{"query", "--home", n.ClientHome()}, flags...), "ledger", "account", Payee.Value().String())
	}
	want := RunJSON[answer](t, query("--height", strconv.Itoa(int(first)))...)
	got := RunJSON[answer](t, query("--at", then.In(time.FixedZone("", 3600)).Format(time.RFC3339Nano))...)
	if got.Height != first || got.Value != want.Value || got.Verified == nil {
		t.Errorf("at %v it reads %+v, and at height %d %+v", then, got, first, want)
	}
	if now := RunJSON[answer](t, query("--at", "0s ago")...); now.Height < first+30 || now.Value == want.Value {
		t.Errorf("just now it reads %+v", now)
	}
	RunFailing(t, "its first is of", query("--at", "1000h ago")...)
	RunFailing(t, "its newest", query("--at", "2999-01-01T00:00:00Z")...)
	RunFailing(t, "with its offset", query("--at", "2027-01-08 17:00")...)
}
