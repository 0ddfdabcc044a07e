package followers

import (
	"os"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/relay/pass"
)

// Only two of the validators are its sources. With their empty disks, all take it for an archive until it says otherwise.
func TestAListedFollowerWithAPassKeepsNoValidatorFromPruning(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1, 1, 1, 0)
	OutliveRetention(n)
	validators := n.Nodes[:3]
	givePass(validators[0], n.Nodes[3], time.Now().Add(pass.Life))
	for _, v := range validators {
		Check(t, os.RemoveAll(v.DataDir()))
	}
	Start(n.Nodes...)
	for _, v := range validators {
		Await(t, v.Name+" to prune", func() bool { return v.Status().GetOldestHeight() > 1 })
	}
}
