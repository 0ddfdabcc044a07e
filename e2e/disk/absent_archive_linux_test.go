package disk

import (
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/node/config"
)

func TestAValidatorThatAnAbsentArchiveHasFilledGoesOnOnceThatReturns(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1, 0)
	bug := knownbug.Expect(t, "a validator that has stopped for a full disk stays down when its archive returns")
	OutliveRetention(n)
	v, archive := n.Nodes[0], n.Nodes[1]
	v.Configure(func(c *config.Config) { c.History.AwaitArchive = true })
	archive.Configure(func(c *config.Config) { c.History.Archive = true })
	v.SmallDisk()
	Start(v)
	v.AwaitDetail("no archive has")
	v.Process.Doomed.Store(true)
	leaveFree(t, v.DataDir(), 300<<20)
	WantText(t, v.Process.AwaitExit(t), "exit status 1")

	Start(archive, v)
	v.Process.Doomed.Store(true)
	pruned := func() bool { return v.Status().GetOldestHeight() > 1 }
	if Await(t, "it to prune or stop", func() bool { return v.Process.Ended() || pruned() }); pruned() {
		return
	}
	bug.Errorf("it has stopped again")

	t.Log("a change of the setting that filled the disk does let it start")
	v.Configure(func(c *config.Config) { c.History.AwaitArchive = false })
	Start(v)
	Await(t, "pruning", pruned)
}
