package signer

import (
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
)

// The machine may be busy, so the shortest of some tries counts. A wait for witnesses would be in each.
//
//gate:class quiet
func TestARestartBesideADeadQuarterStopsTheChainForUnderTwoSeconds(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	v, observer, b := n.Nodes[0], n.Nodes[1], &Books{Network: n}
	b.Pay(n.Client)
	Kill(n.Nodes[3])
	shortest := time.Hour
	for range 5 {
		began := time.Now()
		Kill(v)
		Start(v)
		observer.AwaitHeight(n.Highest() + 2) // Its last vote may have decided one more.
		t.Logf("two heights have taken %v", time.Since(began))
		shortest = min(shortest, time.Since(began))
	}
	if shortest >= 2*time.Second && !HasRaceDetector() {
		t.Errorf("the chain has stopped for %v", shortest)
	}
	b.CheckRecovered(n.Nodes[:3]...)
}

func TestStatusWarnsOfARebootAndThenGivesTheCommand(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	v, gone, b := n.Nodes[0], n.Nodes[3], &Books{Network: n}
	b.Pay(n.Client)

	t.Log("all start without a memo, as after a blackout or an upgrade from a release that kept none")
	Reboot(n.Nodes...)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	v.AwaitHeight(format.Height(v.Status().GetHeight()) + 3)
	if warnings := v.Status().GetWarnings(); warnings != nil {
		t.Errorf("while all are up it warns: %s", warnings)
	}

	Kill(gone)
	Await(t, "the warning", func() bool { return v.Status().GetWarnings() != nil })
	WantText(t, Run(t, "status", "--wait", "--home", string(v.Home)), "WARNING", "do not reboot this machine while it cannot reach "+gone.Name)
	Reboot(v)
	Start(v)
	v.FollowAdvice("--gone " + gone.Name)
	b.CheckRecovered(n.Nodes[:3]...)
}
