package abci

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
)

// The follower's files have none of its blocks, and the upgraded program runs those to other hashes.
func TestAnABCIApplicationThatItsJournalCannotBringBackTakesASnapshot(t *testing.T) {
	kv := genesis.Application{Name: "kv", SinglesOnly: true, Config: []byte(rollSettings)}
	n := NewNetworkOf(t, []genesis.Application{kv}, 1, 0)
	validator, follower := n.Nodes[0], n.Nodes[1]
	n.SetBlockInterval(genesis.MinBlockInterval)
	ServeKV(rollRelease(t, 1), n.Nodes...)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	ApplyKV(n, "early")
	n.Enact("application kv rules 1")
	for _, v := range n.Nodes {
		Await(t, v.Name+" to ask for the new program", func() bool { return strings.Contains(v.Logs(), "the charter asks for rules 1") })
	}
	StopCleanly(n.Nodes...)
	ServeKV(rollRelease(t, 2), n.Nodes...)
	Check(t, os.Truncate(filepath.Join(follower.KVDir(), "state/roll"), 0))
	Start(n.Nodes...)
	AwaitReady(validator)
	for i := range 8 {
		ApplyKV(n, fmt.Sprint("late", i))
	}
	record, height := &rollRecord{query: rollQuery}, n.Client.Height()
	if got, want := record.awaitRead(follower, height), record.awaitRead(validator, height); got.names != want.names {
		t.Errorf("the follower has %q, and the validator %q", got.names, want.names)
	}
	ReadFile(t, filepath.Join(follower.KVDir(), "state.unused.1/roll"))
}
