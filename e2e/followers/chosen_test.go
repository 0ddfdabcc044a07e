package followers

import (
	"os"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestAFollowerOfOneApplicationServesAllReceiptsAndPrunesAndHalts(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 0)
	OutliveRetention(n)
	validator, follower := n.Nodes[0], n.Nodes[1]
	follower.Configure(func(c *config.Config) { c.OnlyApplications = []string{"ledger"} })
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	if state := follower.Status().GetApplications()[1].GetState(); state != apiv1.ApplicationStatus_STATE_OMITTED {
		t.Errorf("the exchange is %v", state)
	}

	// The payment is a bundle that also runs in the exchange.
	receipt, err := n.Connect(follower).Submit(Patient(t), Payment())
	Check(t, err)
	Await(t, "a read of the ledger", func() bool { _, err := follower.ReadPayee("ledger", 0); return err == nil })
	if _, err := follower.ReadPayee("exchange", 0); ErrorCode(err) != apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE {
		t.Errorf("a read of the exchange gives %v", err)
	}
	RunFailing(t, "exchange does not run on the nodes", "schema", "exchange", "--home", string(follower.Home), "--node", follower.API)
	if _, err := os.Stat(follower.ApplicationDir("exchange")); !os.IsNotExist(err) {
		t.Errorf("it has a state of the exchange: %v", err)
	}
	Await(t, "the follower to prune", func() bool { return follower.Status().GetOldestHeight() > uint64(receipt.Height) })

	StopCleanly(follower)
	halt := n.Highest() + 200
	follower.Configure(func(c *config.Config) { c.HaltHeight = halt })
	Start(follower)
	follower.Process.Doomed.Store(true)
	WantText(t, follower.Process.AwaitExit(t), "exit status 0")

	t.Log("it is given the exchange after the heights that this has missed are pruned")
	follower.Configure(func(c *config.Config) { c.HaltHeight, c.OnlyApplications = 0, nil })
	Start(follower)
	AwaitReady(follower)
	Await(t, "a read of the exchange", func() bool { _, err := follower.ReadPayee("exchange", 0); return err == nil })

	StopCleanly(validator)
	validator.Configure(func(c *config.Config) { c.OnlyApplications = []string{"ledger"} })
	RunFailing(t, "a validator runs every application", "start", "--home", string(validator.Home))
}
