package history

import (
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
)

// It reaches the archive only through the validator.
func TestAFollowerWithoutSnapshotsReplaysFromAnArchive(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1, 0, 0)
	OutliveRetention(n)
	validator, archive, follower := n.Nodes[0], n.Nodes[1], n.Nodes[2]
	archive.Configure(func(c *config.Config) { c.History.Archive = true })
	validator.Configure(func(c *config.Config) { c.History.AwaitArchive = true })
	follower.Configure(func(c *config.Config) { c.History.Snapshots = false })
	Start(validator, archive)
	Await(t, "pruning", func() bool { return validator.Status().GetOldestHeight() > 100 })
	Start(follower)
	AwaitReady(follower)
}
