package e2e

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/genesis"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// The application restarts from its disk, some heights back, before the node has noticed.
func TestTheNewestStateIsNeverCalledPruned(t *testing.T) {
	n := newNetworkOf(t, builtIn("ledger"), 1)
	changed := *n.genesis
	changed.BlockInterval, n.genesis = genesis.Duration{Duration: time.Second}, &changed
	n.setWindow(60)
	v := n.nodes[0]
	start(v)
	awaitReady(v)
	for range 5 {
		v.awaitHeight(n.highest() + 2)
		await(t, "an answer", func() bool { _, err := v.readPayee("ledger", 0); return err == nil })
		check(t, syscall.Kill(awaitPID(t, v.home.ApplicationPIDFile("ledger")), syscall.SIGKILL))
		for began := time.Now(); time.Since(began) < time.Second; time.Sleep(5 * time.Millisecond) {
			if _, err := v.readPayee("ledger", 0); errorCode(err) == apiv1.ErrorCode_ERROR_CODE_PRUNED {
				t.Fatalf("at height %d, a read of the newest state: %v", n.highest(), err)
			}
		}
	}
}

func TestStatusFailsIfTheNodeHasAnotherGenesis(t *testing.T) {
	n := newNetworkOf(t, builtIn("ledger"), 1)
	v := n.nodes[0]
	start(v)
	awaitReady(v)
	run(t, "status", "--home", string(v.home))

	n.setWindow(n.genesis.Window - 1)
	for _, wait := range []string{"--wait=false", "--wait"} {
		_, stderr, err := try(t, "status", wait, "--home", string(v.home))
		if err == nil || !strings.Contains(stderr, "another genesis") {
			t.Errorf("status %s: %v\n%s", wait, err, stderr)
		}
	}
}
