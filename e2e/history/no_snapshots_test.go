package history

import (
	"testing"

	. "tidewater.example/megablock/e2e/harness"
)

// One application without snapshots is enough to keep a validator that was merely away, with its disk
// whole, from ever voting again. The other validators have pruned as their retention says.
func TestAValidatorThatWasAwayVotesAgainBesideAnApplicationWithoutSnapshots(t *testing.T) {
	n := NewKVNetwork(t, `{"committed_reads": true, "deterministic_prepare": true}`, KVStore(t, "socket"))
	OutliveRetention(n)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	ApplyKV(n, "count=1")
	away := n.Nodes[3]
	StopCleanly(away)
	left := n.Highest()
	for _, v := range n.Nodes[:3] {
		Await(t, v.Name+" to prune", func() bool { return v.Status().GetOldestHeight() > uint64(left+2*n.Genesis.Window) })
	}
	Start(away)
	if !Within(NeverLimit, func() bool { return away.Status().GetVoting() }) {
		t.Fatalf("%s never votes again. It says: %s", away.Name, away.Status().GetDetail())
	}
}
