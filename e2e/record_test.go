package e2e

import (
	"os"
	"testing"
)

// Nothing commits without the third of three, so it cannot wait out a few heights.
func TestAValidatorThatKeepsItsRecordVotesAtOnceOnEmptyData(t *testing.T) {
	n := startNetwork(t, 1, 1, 1)
	v, b := n.nodes[2], &books{network: n}
	b.pay(n.client)
	v.process.stop()
	check(t, os.RemoveAll(v.dataDir()))
	start(v)
	awaitReady(n.nodes...)
	b.checkNewest(n.nodes...)
	b.checkReceipts(n.nodes...)
}
