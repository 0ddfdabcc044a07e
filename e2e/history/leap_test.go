package history

import (
	"strings"
	"syscall"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
)

// A replay is reckoned at 2 ms a height, so 700 are worth a leap. The last validator comes back from a kill, and then from a pause.
func TestAReturningValidatorLeapsAndRegainsEveryReceipt(t *testing.T) {
	const missed = 700
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
	n.SetPace(2 * missed)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	away, b, others := n.Nodes[3], &Books{Network: n}, n.Connect(n.Nodes[:3]...)
	for i, fault := range []struct{ begin, end func() }{
		{func() { Kill(away) }, func() { Start(away) }},
		{func() { Signal(syscall.SIGSTOP, away) }, func() { Signal(syscall.SIGCONT, away) }},
	} {
		left := b.Pay(others)
		Await(t, "its copies to save a height", func() bool { return away.Status().GetHeight() > uint64(left)+100 })
		fault.begin()
		last := b.Pay(others)
		for until := last + missed; last < until; {
			last = b.Pay(others)
		}
		fault.end()
		Await(t, "its return", func() bool { return away.Status().GetHeight() > uint64(last) })
		Run(t, "status", "--wait", "--home", string(away.Home))
		b.CheckState(n.Connect(away), b.Pay(others))
		b.CheckReceipts(away)
		log := ReadFile(t, away.Home.Path("node.log"))
		if leaps := strings.Count(log, "has leapt"); leaps < 2*(i+1) || strings.Contains(log, "restored an application") {
			t.Fatalf("after %d returns its two applications have leapt %d times:\n%s", i+1, leaps, log)
		}
	}
}
