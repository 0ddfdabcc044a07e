package upgrade

import (
	"math"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
)

// Ordering must keep its old results, but a node or client could refuse the transaction. This is one of the bugs that format 3 mends.
func TestUnderAnOldFormatNoKeyTakesItsAccountsLastReference(t *testing.T) {
	bug := knownbug.Expect(t, "until its council votes, a network admits what its old format gets wrong")
	n := NewNetworkOf(t, BuiltIn("ledger"), 1)
	n.EditGenesis(BeforeFormat3)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	n.AwaitCharter(HasEveryOperator)
	last := Tip()
	last.Reference = math.MaxUint64
	if receipt, err := n.Client.Submit(Patient(t), last); err == nil && receipt.Outcome.Status == format.Applied {
		bug.Errorf("it has applied, so no later key of that account can count on from the highest")
	}
}
