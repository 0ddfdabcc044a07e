package history

import (
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

var operatorSeed = flag.Uint64("operator-seed", 1, "the seed of the operator's choices in TestEveryReceiptStaysOnSomeDisk")

// The validators await an archive, so some node must keep every receipt. In each round the operator empties every
// validator's disk, each as soon as 'status --wait' allows, and changes its retention. The archive runs only between rounds.
func TestEveryReceiptStaysOnSomeDisk(t *testing.T) {
	t.Parallel()
	for name, listed := range map[string]bool{"no archive is listed": false, "the archive is away": true} {
		t.Run(name, func(t *testing.T) {
			n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1, 0)
			n.SetPace(40)
			validators, archive, b := n.Nodes[:4], n.Nodes[4], &Books{Network: n}
			dice := rand.New(rand.NewPCG(*operatorSeed, 0))
			var list config.Mesh
			validators[0].Configure(func(c *config.Config) { list = c.Mesh })
			configure := func(v *Node, lists bool) {
				v.Configure(func(c *config.Config) {
					c.History.AwaitArchive, c.History.Retention = !listed, config.Retention{Age: time.Duration(1+dice.IntN(2)) * time.Second}
					if c.Mesh.Followers = nil; lists {
						c.Mesh.Followers = list.Followers
					}
				})
			}
			awaitWhole := func(v *Node) {
				Run(t, "status", "--wait", "--timeout", Patience.String(), "--home", string(v.Home))
				for _, e := range b.Entries {
					if !slices.ContainsFunc(n.Nodes, func(v *Node) bool { return v.Status() != nil && v.StateOf(e.ID) == apiv1.Fate_STATE_FINAL }) {
						t.Fatalf("%s is whole, and a receipt of height %d is on no node", v.Name, e.Height)
					}
				}
			}
			archive.Configure(func(c *config.Config) { c.History.Archive = true })
			for _, v := range validators {
				configure(v, listed)
			}
			Start(validators...)
			if AwaitReady(validators...); listed {
				Start(archive)
				awaitWhole(archive)
				Kill(archive)
			}
			var archived []Entry
			for range *FaultRounds {
				// Within some 500 heights an empty disk would replay everything.
				validators[0].AwaitHeight(max(b.Pay(n.Client)+100, 550))
				for _, i := range dice.Perm(len(validators)) {
					v := validators[i]
					StopCleanly(v)
					Check(t, os.RemoveAll(v.DataDir()))
					configure(v, listed)
					Start(v)
					awaitWhole(v)
					b.Pay(n.Client)
				}
				for _, v := range validators {
					configure(v, true)
				}
				Start(archive)
				awaitWhole(archive)
				archived, b.Entries = append(archived, b.Entries...), nil
				(&Books{Network: n, Entries: archived}).CheckReceipts(archive)
				Kill(archive)
			}
		})
	}
}
