package e2e

import "testing"

// One application without snapshots is enough to keep a validator that was merely away, with its disk
// whole, from ever voting again. The other validators have pruned as their retention says.
func TestAValidatorThatWasAwayVotesAgainBesideAnApplicationWithoutSnapshots(t *testing.T) {
	n := newKVNetwork(t, `{"committed_reads": true, "deterministic_prepare": true}`, kvstore(t, "socket"))
	outliveRetention(n)
	start(n.nodes...)
	awaitReady(n.nodes...)
	applyKV(n, "count=1")
	away := n.nodes[3]
	stopCleanly(away)
	left := n.highest()
	for _, v := range n.nodes[:3] {
		await(t, v.name+" to prune", func() bool { return v.status().GetOldestHeight() > uint64(left+2*n.genesis.Window) })
	}
	start(away)
	if !within(neverLimit, func() bool { return away.status().GetVoting() }) {
		t.Fatalf("%s never votes again. It says: %s", away.name, away.status().GetDetail())
	}
}
