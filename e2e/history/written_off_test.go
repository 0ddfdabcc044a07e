package history

import (
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
)

func TestALateArchiveWaitsForAnAbsentValidatorUntilThatIsWrittenOff(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 3, 1, 0)
	OutliveRetention(n)
	validator, absent, archive := n.Nodes[0], n.Nodes[1], n.Nodes[2]
	archive.Configure(func(c *config.Config) { c.History.Archive = true })
	Start(validator, absent)
	AwaitReady(validator, absent)
	Await(t, "pruning", func() bool { return validator.Status().GetOldestHeight() > 100 })
	Kill(absent)
	Start(archive)
	archive.AwaitDetail("which " + absent.Name + " may have")
	archive.AwaitDetail("history.written_off")
	StopCleanly(archive)
	archive.Configure(func(c *config.Config) { c.History.WrittenOff = []string{absent.Name} })
	Start(archive)
	AwaitReady(archive)
}
