package history

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A validator that cannot take a snapshot replays from an archive, although that is a follower.
func TestANodeWithoutSnapshotsComesBackFromAnArchive(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1, 1, 1, 1, 0)
	n.SetPace(40)
	validators, archive := n.Nodes[:4], n.Nodes[4]
	for _, v := range validators {
		v.Configure(func(c *config.Config) {
			c.History.Retention, c.History.Snapshots = config.Retention{Age: time.Second}, false
		})
	}
	archive.Configure(func(c *config.Config) { c.History.Archive = true })
	Start(n.Nodes...)
	for _, v := range validators {
		Await(t, "pruning", func() bool { return v.Status().GetOldestHeight() > 100 })
	}
	if oldest := archive.Status().GetOldestHeight(); oldest != 1 {
		t.Fatalf("the archive starts at %d", oldest)
	}
	v := validators[3]
	v.Process.Stop()
	Check(t, os.RemoveAll(v.DataDir()))
	Start(v)
	if !Within(time.Minute, func() bool { return v.Status().GetReady() }) {
		t.Errorf("an archive has every height, and the validator says: %s", v.Status().GetDetail())
	}
}

// The validator has pruned the payments. The old archive runs when the first new one starts, and comes back only after the second has jumped.
func TestANewArchiveFillsItselfFromAnOldOne(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 0, 0, 0)
	n.SetPace(40)
	validator, old, first, second := n.Nodes[0], n.Nodes[1], n.Nodes[2], n.Nodes[3]
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) {
			c.History.Retention, c.History.Archive = config.Retention{Age: time.Second}, v != validator
		})
	}
	Start(validator, old)
	AwaitReady(validator, old)
	b := &Books{Network: n}
	paid := b.Pay(n.Client)
	last := b.Pay(n.Client)
	Await(t, "pruning", func() bool { return validator.Status().GetOldestHeight() > uint64(last+100) })

	Start(first)
	AwaitReady(first)
	b.CheckReceipts(first)
	b.CheckState(n.Connect(first), paid)

	Kill(old, first)
	Start(second)
	second.AwaitDetail("ledger waits for height 1")
	second.AwaitHeight(n.Highest() + 100)
	if s := second.Status(); s.GetOldestHeight() <= uint64(last) || s.GetReady() {
		t.Fatalf("no running node had the payments, and it says: %v", s)
	}
	fresh := &Books{Network: n}
	fresh.Pay(n.Client)
	for _, e := range fresh.Entries {
		Await(t, "a new receipt on the waiting archive", func() bool { return second.StateOf(e.ID) == apiv1.Fate_STATE_FINAL })
	}
	b.Entries = append(b.Entries, fresh.Entries...)
	Start(old)
	Await(t, "the gap to close", func() bool { return second.Status().GetOldestHeight() == 1 })
	AwaitReady(second)
	b.CheckReceipts(second)
	b.CheckState(n.Connect(second), paid)
}

func TestAListedArchiveComesBackFromALongOutageWithoutAGap(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 0)
	n.SetPace(40)
	validator, archive := n.Nodes[0], n.Nodes[1]
	var key string
	validator.Configure(func(c *config.Config) {
		c.History.Retention, c.History.AwaitArchive, key = config.Retention{Age: time.Second}, true, c.Mesh.Followers[0].String()
	})
	archive.Configure(func(c *config.Config) { c.History.Archive = true })
	says := func(words string) func() bool {
		return func() bool { return strings.Contains(validator.Status().GetDetail(), words) }
	}
	Start(validator)
	Await(t, "the alarm that there is no archive", says("no archive has"))
	Start(archive)
	AwaitReady(n.Nodes...)
	Kill(archive, validator)
	Start(validator)
	AwaitReady(validator)
	b := &Books{Network: n}
	missed := b.Pay(n.Connect(validator))
	validator.AwaitHeight(missed + 300)
	Await(t, "the alarm that names the archive", says(key))

	Start(archive)
	Await(t, "pruning", func() bool { return validator.Status().GetOldestHeight() > uint64(missed) })
	AwaitReady(archive)
	b.CheckReceipts(archive)
	b.CheckState(n.Connect(archive), missed)
	if oldest := archive.Status().GetOldestHeight(); oldest != 1 {
		t.Errorf("the archive has a gap below height %d", oldest)
	}
}

// The handbook's way to keep receipts beyond any retention is a follower with history.archive.
func TestAnArchiveThatWasAwayForLongComesBackWithItsReceipts(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 0)
	n.SetPace(40)
	validator, archive := n.Nodes[0], n.Nodes[1]
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) {
			c.History.Retention, c.History.Archive = config.Retention{Age: time.Second}, v == archive
		})
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	b := &Books{Network: n}
	paid := b.Pay(n.Client)
	b.CheckReceipts(archive)
	archive.Process.Stop()
	validator.WithoutFollowers(func() {
		Await(t, "pruning", func() bool { return validator.Status().GetOldestHeight() > uint64(paid+200) })
	})

	Start(archive)
	if !Within(20*time.Second, func() bool { return archive.Status().GetReady() }) {
		t.Fatalf("the archive says: %s", archive.Status().GetDetail())
	}
	b.CheckReceipts(archive)
	if oldest := archive.Status().GetOldestHeight(); oldest <= uint64(paid) {
		t.Errorf("it has a gap, and says that it has every receipt from height %d", oldest)
	}
	_, err := Ask(archive.Raw.GetMegablock, &apiv1.GetMegablockRequest{Height: uint64(paid), WithTransactions: true})
	Check(t, err)
	b.CheckState(n.Connect(archive), paid)

	// One changed line of its configuration must not cost the only copy.
	archive.Process.Stop()
	archive.Configure(func(c *config.Config) { c.History.Archive = false })
	RunFailing(t, "has been an archive", "start", "--home", string(archive.Home))
	Check(t, os.Remove(archive.Home.Data(config.Default()).ArchiveMark()))
	Start(archive)
	Await(t, "pruning", func() bool {
		reply, err := archive.FateOf(b.Entries[0].ID)
		return err == nil && reply.Fates[0].State == apiv1.Fate_STATE_PRUNED
	})
}

// An application that is told to keep no archive may prune as soon as it starts.
func TestAnArchiveThatIsRefusedItsStartRunsNoApplication(t *testing.T) {
	v := NewNetworkOf(t, BuiltIn("ledger"), 1).Nodes[0]
	data, old := v.Home.Data(config.Default()), v.Home.Path("old heights")
	Check(t, os.MkdirAll(data.History(), 0o700))
	Check(t, os.WriteFile(data.ArchiveMark(), nil, 0o644))
	Check(t, os.WriteFile(old, nil, 0o644))
	v.Configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"ledger": {Command: []string{"sh", "-c", `$MEGABLOCK_ARCHIVE || rm "$0"`, old}}}
	})
	RunFailing(t, "has been an archive", "start", "--home", string(v.Home))
	if _, err := os.Stat(old); err != nil {
		t.Errorf("the application has pruned: %v", err)
	}
	if _, err := os.Stat(data.Application("ledger")); err == nil {
		t.Error("the application was started")
	}
}

// A replay runs the application too, and so does an operator beside the node.
func TestNoCommandRunsAnArchivesApplicationAsThatOfAPlainNode(t *testing.T) {
	v := NewNetworkOf(t, BuiltIn("ledger"), 1).Nodes[0]
	data, evidence := v.Home.Data(config.Default()), v.Home.Path("evidence.json")
	Check(t, os.MkdirAll(data.History(), 0o700))
	Check(t, os.WriteFile(data.ArchiveMark(), nil, 0o644))
	Check(t, os.WriteFile(evidence, []byte(`{"application": "ledger"}`), 0o644))
	RunFailing(t, "has been an archive", "replay", evidence, "--home", string(v.Home))
	RunFailing(t, "has been an archive", "app", "ledger", "--home", string(v.Home))
	if _, err := os.Stat(data.Application("ledger")); err == nil {
		t.Error("the application was started")
	}
}

// The archive holds heights that its ledger has not run, and no peer has their states or receipts any more.
func TestAnArchiveReturnsWithoutAnApplicationWhichLaterRunsAllThatItHolds(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 0)
	n.SetPace(40)
	validator, archive := n.Nodes[0], n.Nodes[1]
	gate := filepath.Join(t.TempDir(), "gate")
	Check(t, os.WriteFile(gate, nil, 0o600))
	archive.Configure(func(c *config.Config) {
		c.History.Archive = true
		c.Applications = map[string]config.Application{
			"ledger": {Command: []string{"sh", "-c", fmt.Sprintf("test -e %q && exec %q app ledger", gate, Megablock())}},
		}
	})
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	b, c := &Books{Network: n}, n.Connect(validator)
	ran := b.Pay(c)
	b.CheckReceipts(archive)
	Check(t, os.Remove(gate))
	Check(t, syscall.Kill(AwaitPID(t, archive.Home.ApplicationPIDFile("ledger")), syscall.SIGKILL))
	missed := b.Pay(c)
	archive.AwaitHeight(missed + 20)
	held := archive.Status().GetHeight()
	archive.Process.Stop()
	validator.Process.Stop()
	validator.Configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
	Start(validator)
	validator.WithoutFollowers(func() {
		Await(t, "pruning", func() bool { return validator.Status().GetOldestHeight() > held+200 })
	})

	Start(archive)
	Await(t, "the archive's return", func() bool { return archive.Status().GetHeight() > held+200 })
	Check(t, os.WriteFile(gate, nil, 0o600))
	Await(t, "its ledger's return", func() bool {
		applications := archive.Status().GetApplications()
		return len(applications) > 0 && applications[0].GetHeight() > held+200
	})
	b.CheckNewest(archive)
	b.CheckReceipts(archive)
	for _, height := range []format.Height{ran, missed, format.Height(held)} {
		b.CheckState(n.Connect(archive), height)
	}
}
