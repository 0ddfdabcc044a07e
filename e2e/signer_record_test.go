package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// The home of init holds a genesis for the validator alone, so a start while the operators exchange
// their entries runs that chain. The node must then still be able to join, by what it says.
func TestAValidatorThatRanAloneCanJoinItsNetwork(t *testing.T) {
	v := newNetwork(t, 1).nodes[0]
	start(v)
	awaitReady(v)
	v.awaitHeight(3)
	v.process.stop()

	v.editGenesis(func(g *genesis.Genesis) { g.Network = "tidewater" })
	check(t, os.RemoveAll(v.dataDir()))
	check(t, os.Remove(v.home.Path("node.log")))
	start(v)
	v.process.doomed.Store(true)
	await(t, "an answer or an exit", func() bool { return v.status() != nil || v.process.ended() })
	if log, _ := os.ReadFile(v.home.Path("node.log")); v.process.ended() && bytes.Contains(log, []byte("leave that directory as it is")) {
		t.Errorf("the node refuses its signer's directory, and says to leave that as it is:\n%s", strings.TrimSpace(string(log)))
	}

	log := string(must.Get(os.ReadFile(v.home.Path("node.log"))))
	wantText(t, log, "move "+v.signerDir()+" aside")
	check(t, os.Rename(v.signerDir(), v.signerDir()+".alone"))
	start(v)
	v.awaitDetail("recover-signer") // since it is the whole network here
	v.recoverSigner()
	v.awaitHeight(3)
}

// The whole network loses its disks, and only a follower, which is down, has the newest blocks.
func TestARecoveryVoidsNoReceiptThatAFollowerHolds(t *testing.T) {
	n := newNetworkOf(t, builtIn("ledger", "exchange"), 1, 1, 0)
	validators, follower := n.nodes[:2], n.nodes[2]
	start(n.nodes...)
	awaitReady(n.nodes...)
	b := &books{network: n}
	b.pay(n.client)
	b.checkReceipts(follower)
	// The chain comes to rest first, so that the follower has the data of every height that it knows of.
	wipe(validators[1])
	await(t, "the stall", func() bool { return validators[0].status().GetStall() != nil })
	follower.awaitHeight(format.Height(validators[0].status().GetHeight()))
	follower.process.stop()
	wipe(validators[0])

	for _, v := range validators {
		run(t, "recover-signer", "--home", string(v.home), "--confirm", v.name)
		start(v)
	}
	validators[0].awaitDetail("entry 1 of mesh.followers")
	start(follower)
	b.checkRecovered(n.nodes...)
}

// The backup is of the whole home, and is written over it as cp does.
func TestABackupThatIsWrittenBackInPlaceIsNoticed(t *testing.T) {
	v, backup := startNetwork(t, 1).nodes[0], t.TempDir()
	v.process.stop()
	check(t, exec.Command("cp", "-a", v.signerDir(), v.dataDir(), backup).Run())
	start(v)
	awaitReady(v)
	v.awaitHeight(format.Height(v.status().GetHeight()) + 3)
	v.process.stop()

	check(t, os.RemoveAll(v.dataDir()))
	check(t, exec.Command("cp", "-a", backup+"/.", string(v.home)).Run())
	start(v)
	v.awaitDetail("the signer's record is missing, copied or out of date")
}
