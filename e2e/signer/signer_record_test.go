package signer

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// The home of init holds a genesis for the validator alone, so a start while the operators exchange
// their entries runs that chain. The node must then still be able to join, by what it says.
func TestAValidatorThatRanAloneCanJoinItsNetwork(t *testing.T) {
	v := NewNetwork(t, 1).Nodes[0]
	Start(v)
	AwaitReady(v)
	v.AwaitHeight(3)
	v.Process.Stop()

	v.EditGenesis(func(g *genesis.Genesis) { g.Network = "tidewater" })
	Check(t, os.RemoveAll(v.DataDir()))
	Check(t, os.Remove(v.Home.Path("node.log")))
	Start(v)
	v.Process.Doomed.Store(true)
	Await(t, "an answer or an exit", func() bool { return v.Status() != nil || v.Process.Ended() })
	if log, _ := os.ReadFile(v.Home.Path("node.log")); v.Process.Ended() && bytes.Contains(log, []byte("leave that directory as it is")) {
		t.Errorf("the node refuses its signer's directory, and says to leave that as it is:\n%s", strings.TrimSpace(string(log)))
	}

	log := string(must.Get(os.ReadFile(v.Home.Path("node.log"))))
	WantText(t, log, "move "+v.SignerDir()+" aside")
	Check(t, os.Rename(v.SignerDir(), v.SignerDir()+".alone"))
	Start(v)
	v.AwaitDetail("recover-signer") // since it is the whole network here
	v.RecoverSigner("--void-above", "0")
	v.AwaitHeight(3)
}

// The whole network loses its disks, and only a follower, which is down, has the newest blocks.
func TestARecoveryVoidsNoReceiptThatAFollowerHolds(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 0)
	validators, follower := n.Nodes[:2], n.Nodes[2]
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	b := &Books{Network: n}
	b.Pay(n.Client)
	b.CheckReceipts(follower)
	// The chain comes to rest first, so that the follower has the data of every height that it knows of.
	Wipe(validators[1])
	Await(t, "the stall", func() bool { return validators[0].Status().GetStall() != nil })
	follower.AwaitHeight(format.Height(validators[0].Status().GetHeight()))
	follower.Process.Stop()
	Wipe(validators[0])

	for _, v := range validators {
		Run(t, "recover-signer", "--home", string(v.Home), "--confirm", v.Name)
		Start(v)
	}
	validators[0].AwaitDetail("entry 1 of mesh.followers")
	Start(follower)
	validators[1].AwaitDetail("--void-above")
	for _, v := range validators {
		v.FollowAdvice("--void-above")
	}
	b.CheckRecovered(n.Nodes...)
}

// The backup is of the whole home, and is written over it as cp does.
func TestABackupThatIsWrittenBackInPlaceIsNoticed(t *testing.T) {
	v, backup := StartNetwork(t, 1).Nodes[0], t.TempDir()
	v.Process.Stop()
	Check(t, exec.Command("cp", "-a", v.SignerDir(), v.DataDir(), backup).Run())
	Start(v)
	AwaitReady(v)
	v.AwaitHeight(format.Height(v.Status().GetHeight()) + 3)
	v.Process.Stop()

	Check(t, os.RemoveAll(v.DataDir()))
	Check(t, exec.Command("cp", "-a", backup+"/.", string(v.Home)).Run())
	Start(v)
	v.AwaitDetail("the signer's record is missing, copied or out of date")
}
