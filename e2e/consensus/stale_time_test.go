package consensus

import (
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// The blocks are long, so that the payment arrives while their time is still that from before the halt.
func TestAPaymentAfterAHaltIsNotDatedBeforeIt(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1)
	n.SetBlockInterval(time.Second)
	v := n.Nodes[0]
	Start(v)
	v.AwaitHeight(3)
	StopCleanly(v)
	time.Sleep(8 * time.Second)

	signed, tx := time.Now(), must.Get(format.Draft{Genesis: n.Genesis.Hash(), Expiry: n.Genesis.Window, Legs: Tip().Legs}.Sign(Alice))
	Start(v)
	var roots *apiv1.GetRootsResponse
	Await(t, "the height of its receipt", func() bool {
		reply, _ := Ask(v.Raw.Submit, &apiv1.SubmitRequest{Transaction: tx.Bytes, Wait: true})
		if receipt := reply.GetFate().GetReceipt(); receipt != nil {
			roots, _ = Ask(v.Raw.GetRoots, &apiv1.GetRootsRequest{Height: receipt.GetHeight()})
		}
		return roots != nil
	})
	if early := signed.Sub(time.UnixMilli(roots.GetTimeUnixMs())); early > 0 {
		t.Errorf("it is dated %v before it was signed", early)
	}
}
