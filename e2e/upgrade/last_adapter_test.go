package upgrade

import (
	"encoding/json"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
)

// That adapter would take no notice of the format, and so come to other results.
func TestTheLastReleasesABCIAdapterRunsNothingUnderFormat5(t *testing.T) {
	slowtest.SkipIfShort(t)
	former, err := Format4Release()
	Check(t, err)
	n := NewNetworkOf(t, append(BuiltIn("ledger", "exchange"), genesis.Application{Name: "kv", SinglesOnly: true, Config: json.RawMessage(`{}`)}), 1)
	n.EditGenesis(func(g *genesis.Genesis) { g.Format = genesis.Format4 })
	v := n.Nodes[0]
	ServeKV([]string{former, "abci", Self(t)}, v)
	c := convene(n)
	ApplyKV(n, "count=1")
	if !warns(v, "kv runs in an ABCI adapter") {
		t.Errorf("the status says %q", v.Status().GetWarnings())
	}
	RunFailing(t, "upgrade it first", "amend", "--home", n.ClientHome(), "set format 5")

	Await(t, "the vote, which the chain takes once the node has declared the format", func() bool {
		_, _, err := Try(t, "amend", "--home", string(v.Home), "--motion=1", "--force", "--wait", "--timeout", Patience.String(), "set format 5")
		return err == nil
	})
	waiting := must.Get(c.Client.Sign(SignedBy(Alice, format.Leg{App: "kv", Call: []byte("count=2")})))
	submission := Begin(c.Client, client.Submission{Sign: func() (*format.Tx, error) { return waiting, nil }})
	for range 10 {
		c.Pay(c.Client)
	}
	if submission.Ended() {
		t.Fatalf("the earlier adapter has run work under format 5: %v, %v", submission.Receipt, submission.Err)
	}
	StopCleanly(v)
	ServeKV([]string{Megablock(), "abci", Self(t)}, v)
	Start(v)
	WantKVCount(n, "2", submission.Await(t).Height, v)
}
