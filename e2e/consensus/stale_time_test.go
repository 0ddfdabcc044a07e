package consensus

import (
	"syscall"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A node admits for a few seconds after it has lost its quorum, so the payment waits in its lane when the others return.
func TestAPaymentAfterAHaltIsNotDatedBeforeIt(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	v, absent := n.Nodes[0], n.Nodes[1]
	v.AwaitHeight(25)
	Signal(syscall.SIGSTOP, absent)
	time.Sleep(2 * time.Second)
	last := format.Height(v.Status().GetHeight())
	tx := must.Get(format.Draft{Genesis: n.Genesis.Hash(), Expiry: last + n.Genesis.Window, Legs: Tip().Legs}.Sign(Alice))
	_, _ = Ask(v.Raw.Submit, &apiv1.SubmitRequest{Transaction: tx.Bytes})
	time.Sleep(8 * time.Second)
	Signal(syscall.SIGCONT, absent)

	var height uint64
	Await(t, "its receipt", func() bool {
		reply, _ := Ask(v.Raw.Submit, &apiv1.SubmitRequest{Transaction: tx.Bytes, Wait: true})
		height = reply.GetFate().GetReceipt().GetHeight()
		return height > 0
	})
	timeOf := func(height uint64) (at time.Duration) {
		Await(t, "a height's time", func() bool {
			roots, err := Ask(v.Raw.GetRoots, &apiv1.GetRootsRequest{Height: height})
			at = time.Duration(roots.GetTimeUnixMs()) * time.Millisecond
			return err == nil
		})
		return at
	}
	for h := uint64(last) - 20; h < uint64(last)+2; h++ {
		if timeOf(h+1)-timeOf(h) > 2*time.Second {
			t.Skip("the heights before the halt were so slow that it may not count as one")
		}
	}
	if leap := timeOf(height+2) - timeOf(height); height <= uint64(last)+2 && leap > 8*time.Second {
		t.Errorf("height %d has ordered it, and is dated %v before the halt's end", height, leap)
	}
}
