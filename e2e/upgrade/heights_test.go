package upgrade

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// The validator prunes, and replaces its keys. Only the archive keeps what the old ones signed, from before format 4 and since.
func TestAnArchiveProvesTheHeightsOfRetiredKeys(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 0)
	n.EditGenesis(func(g *genesis.Genesis) { g.Format = genesis.Format3 })
	n.SetWindow(64)
	validator, archive := n.Nodes[0], n.Nodes[1]
	validator.Configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
	archive.Configure(func(c *config.Config) { c.History.Archive = true })
	c := convene(n)
	earlier := must.Get(c.Client.Submit(Patient(t), Payment()))
	c.awaitStart(c.pass(client.NodeLeg("set", format.Text("format"), format.Uint(genesis.Format4))))
	later := must.Get(c.Client.Submit(Patient(t), Payment()))
	rotation := c.pass(nextKeys(validator))
	c.awaitStart(rotation)
	AwaitPrunedPast(&Network{T: t, Genesis: n.Genesis, Nodes: []*Node{validator}}, rotation.Start)
	archive.AwaitHeight(rotation.Start + 1)

	url := "http://" + archive.API
	reader := c.connect(t.TempDir(), client.Endpoint{URL: url})
	must.Get(reader.Terms(Patient(t), client.ReadOptions{}))
	read := func(height format.Height) error {
		_, err := reader.Roots(Patient(t), client.ReadOptions{Height: height})
		return err
	}
	for height := later.Height; height <= rotation.Start; height++ {
		Check(t, read(height))
	}
	if refusal, ok := errors.AsType[*client.Error](read(earlier.Height)); !ok || refusal.Code != apiv1.ErrorCode_ERROR_CODE_PRUNED {
		t.Fatalf("a height that no root covers gives %v", refusal)
	} else {
		WantText(t, refusal.Message, "megablock amend earlier-heights")
	}

	call := RunJSON[struct{ Call string }](t, "amend", "earlier-heights", "--home", n.ClientHome(), "--node", url).Call
	n.Enact(call)
	Await(t, "the archive to prove the earlier heights", func() bool { return read(earlier.Height) == nil })
	for height := format.Height(1); height < later.Height; height++ {
		Check(t, read(height))
	}

	offline := client.NewVerifier(n.Genesis)
	Check(t, offline.Links(0, must.Get(Ask(archive.Raw.GetLinks, &apiv1.GetLinksRequest{})).GetLinks()...))
	for _, receipt := range []*client.Receipt{earlier, later} {
		Check(t, offline.HeightProof(must.Get(reader.HeightProof(Patient(t), receipt.Height))))
		must.Get(offline.Receipt(receipt.Append(nil), receipt.Certificate.Bytes))
		ts.Concludes(t, fmt.Sprint(receipt.Certificate.Manifest.Root), n.Genesis, 0, ts.Question{"roots", receipt.Height, 120_000, []string{url}})
	}
}
