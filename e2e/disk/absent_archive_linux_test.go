package disk

import (
	"os"
	"syscall"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
)

func TestAValidatorThatAnAbsentArchiveHasFilledGoesOnOnceThatReturns(t *testing.T) {
	returnToAFullValidator(t, false)
}

func TestAnArchiveThatHasMissedAChangeOfKeysReturnsToAFullValidator(t *testing.T) {
	returnToAFullValidator(t, true)
}

func returnToAFullValidator(t *testing.T, amended bool) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1, 0)
	n.Amended = amended
	v, archive := fillAwaitingAnArchive(n), n.Nodes[1]
	archive.Configure(func(c *config.Config) { c.History.Archive = true })
	Start(archive, v)
	Await(t, "it to prune or stop", func() bool { return v.Process.Ended() || v.Status().GetOldestHeight() > 1 })
}

func TestAnArchiveDoesNotBeginAnewWhileItsDiskIsNotMounted(t *testing.T) {
	unmountFromAnArchive(t, "data")
}

func TestAnArchiveDoesNotBeginAnewWithoutTheDiskOfItsHistory(t *testing.T) {
	unmountFromAnArchive(t, "data/history")
}

func TestAnArchiveStartsAlthoughItCannotNoteItsMounts(t *testing.T) {
	v := NewNetworkOf(t, BuiltIn("ledger"), 1).Nodes[0]
	v.Configure(func(c *config.Config) { c.History.Archive = true })
	Check(t, os.MkdirAll(v.Home.MountMark()+"/in the way", 0o700))
	Start(v)
	Await(t, "it to run or stop", func() bool { return v.Process.Ended() || v.Status().GetReady() })
}

func unmountFromAnArchive(t *testing.T, dir string) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1, 0)
	archive := n.Nodes[1]
	archive.Configure(func(c *config.Config) { c.History.Archive = true })
	dir = archive.Home.Path(dir)
	archive.SmallDiskAt(dir)
	Start(n.Nodes...)
	AwaitReady(archive)
	StopCleanly(archive)
	Check(t, syscall.Unmount(dir, syscall.MNT_DETACH))
	Start(archive)
	archive.Process.Doomed.Store(true)
	if Await(t, "it to run or stop", func() bool { return archive.Process.Ended() || archive.Status() != nil }); !archive.Process.Ended() {
		t.Error("it runs on an empty directory")
	}
	archive.Process.Stop()
	WantText(t, archive.Logs(), "no longer mounted")

	t.Log("a new disk in that place is the operator's choice")
	Check(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=1g"))
	Check(t, os.Remove(archive.Home.MountMark()))
	Start(archive)
	AwaitReady(archive)
}

func TestAFullValidatorStartsOnceItAwaitsNoArchive(t *testing.T) {
	v := fillAwaitingAnArchive(NewNetworkOf(t, BuiltIn("ledger"), 1))
	v.Configure(func(c *config.Config) { c.History.AwaitArchive = false })
	Start(v)
	Await(t, "pruning", func() bool { return v.Status().GetOldestHeight() > 1 })
}

// fillAwaitingAnArchive returns the first node once it has stopped for a full disk.
func fillAwaitingAnArchive(n *Network) *Node {
	OutliveRetention(n)
	v := n.Nodes[0]
	v.Configure(func(c *config.Config) { c.History.AwaitArchive = true })
	v.SmallDisk()
	Start(v)
	v.AwaitDetail("no archive has")
	fillUntilItStops(v)
	return v
}

func TestAFullArchiveStartsOnceItMayPrune(t *testing.T) {
	v := NewNetworkOf(t, BuiltIn("ledger"), 1).Nodes[0]
	v.Configure(func(c *config.Config) { c.History.Archive = true })
	v.SmallDisk()
	Start(v)
	AwaitReady(v)
	fillUntilItStops(v)
	v.Configure(func(c *config.Config) { c.History.Archive = false })
	Check(t, os.Remove(v.Home.Data(config.Default()).ArchiveMark()))
	Start(v)
	Await(t, "it to run or stop", func() bool { return v.Process.Ended() || v.Status().GetReady() })
}

func fillUntilItStops(v *Node) {
	v.Process.Doomed.Store(true)
	leaveFree(v.T, v.DataDir(), 300<<20)
	WantText(v.T, v.Process.AwaitExit(v.T), "exit status 1")
}
