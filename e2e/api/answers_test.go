package api

import (
	"strings"
	"syscall"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// The application restarts from its disk, some heights back, before the node has noticed.
func TestTheNewestStateIsNeverCalledPruned(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1)
	changed := *n.Genesis
	changed.BlockInterval, n.Genesis = genesis.Duration{Duration: time.Second}, &changed
	n.SetWindow(60)
	v := n.Nodes[0]
	Start(v)
	AwaitReady(v)
	for range 5 {
		v.AwaitHeight(n.Highest() + 2)
		Await(t, "an answer", func() bool { _, err := v.ReadPayee("ledger", 0); return err == nil })
		Check(t, syscall.Kill(AwaitPID(t, v.Home.ApplicationPIDFile("ledger")), syscall.SIGKILL))
		for began := time.Now(); time.Since(began) < time.Second; time.Sleep(5 * time.Millisecond) {
			if _, err := v.ReadPayee("ledger", 0); ErrorCode(err) == apiv1.ErrorCode_ERROR_CODE_PRUNED {
				t.Fatalf("at height %d, a read of the newest state: %v", n.Highest(), err)
			}
		}
	}
}

func TestStatusFailsIfTheNodeHasAnotherGenesis(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1)
	v := n.Nodes[0]
	Start(v)
	AwaitReady(v)
	Run(t, "status", "--home", string(v.Home))

	n.SetWindow(n.Genesis.Window - 1)
	for _, wait := range []string{"--wait=false", "--wait"} {
		_, stderr, err := Try(t, "status", wait, "--home", string(v.Home))
		if err == nil || !strings.Contains(stderr, "another genesis") {
			t.Errorf("status %s: %v\n%s", wait, err, stderr)
		}
	}
}
