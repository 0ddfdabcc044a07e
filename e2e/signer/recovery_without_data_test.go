package signer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
)

// A follower learns of a height before it fetches the data. If every validator loses its disk in between,
// only the certificate is left. The second half is the handbook's way out, which gives that height up.
func TestARecoveryGoesOnBesideAFollowerThatHasOnlyACertificate(t *testing.T) {
	bug := knownbug.Expect(t, "a recovery halts at a height of which a follower has the certificate, and nobody the data")
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 0)
	v, follower := n.Nodes[0], n.Nodes[1]
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	kept := &Books{Network: n}
	kept.Pay(n.Client)
	kept.CheckReceipts(follower)
	follower.Process.Stop()
	older := filepath.Join(t.TempDir(), "data")
	Check(t, os.CopyFS(older, os.DirFS(follower.DataDir())))

	Start(follower)
	_, err := n.Client.Submit(Patient(t), Tip())
	Check(t, err)
	lost := format.Height(v.Status().GetHeight()) + 1
	follower.AwaitHeight(lost + 3) // Its engine may save a certificate a moment after history has the height.
	follower.Process.Stop()
	certificates := filepath.Join(follower.DataDir(), "engine")
	Check(t, os.RemoveAll(filepath.Join(older, "engine")))
	Check(t, os.CopyFS(filepath.Join(older, "engine"), os.DirFS(certificates)))
	Check(t, os.RemoveAll(follower.DataDir()))
	Check(t, os.CopyFS(follower.DataDir(), os.DirFS(older)))

	recoverFromNothing := func() {
		Wipe(v)
		Run(t, "recover-signer", "--home", string(v.Home), "--confirm", v.Name, "--void-above", "0")
		Start(n.Nodes...)
	}
	recoverFromNothing()
	Await(t, "the follower's certificate", func() bool { return format.Height(v.Status().GetNetworkHeight()) >= lost })
	time.Sleep(5 * time.Second)
	if height := format.Height(v.Status().GetHeight()); height < lost {
		bug.Errorf("the validator knows of height %d, and stands at %d", lost, height)
	}

	follower.Process.Stop()
	Check(t, os.RemoveAll(certificates))
	recoverFromNothing()
	kept.CheckRecovered(n.Nodes...)
}
