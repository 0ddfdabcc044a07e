package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
)

// A follower learns of a height before it fetches the data. If every validator loses its disk in between,
// only the certificate is left. The second half is the handbook's way out, which gives that height up.
func TestARecoveryGoesOnBesideAFollowerThatHasOnlyACertificate(t *testing.T) {
	bug := knownbug.Expect(t, "a recovery halts at a height of which a follower has the certificate, and nobody the data")
	n := newNetworkOf(t, builtIn("ledger", "exchange"), 1, 0)
	v, follower := n.nodes[0], n.nodes[1]
	start(n.nodes...)
	awaitReady(n.nodes...)
	kept := &books{network: n}
	kept.pay(n.client)
	kept.checkReceipts(follower)
	follower.process.stop()
	older := filepath.Join(t.TempDir(), "data")
	check(t, os.CopyFS(older, os.DirFS(follower.dataDir())))

	start(follower)
	_, err := n.client.Submit(patient(t), tip())
	check(t, err)
	lost := format.Height(v.status().GetHeight()) + 1
	follower.awaitHeight(lost + 3) // Its engine may save a certificate a moment after history has the height.
	follower.process.stop()
	certificates := filepath.Join(follower.dataDir(), "engine")
	check(t, os.RemoveAll(filepath.Join(older, "engine")))
	check(t, os.CopyFS(filepath.Join(older, "engine"), os.DirFS(certificates)))
	check(t, os.RemoveAll(follower.dataDir()))
	check(t, os.CopyFS(follower.dataDir(), os.DirFS(older)))

	recoverFromNothing := func() {
		wipe(v)
		run(t, "recover-signer", "--home", string(v.home), "--confirm", v.name)
		start(n.nodes...)
	}
	recoverFromNothing()
	await(t, "the follower's certificate", func() bool { return format.Height(v.status().GetNetworkHeight()) >= lost })
	time.Sleep(5 * time.Second)
	if height := format.Height(v.status().GetHeight()); height < lost {
		bug.Errorf("the validator knows of height %d, and stands at %d", lost, height)
	}

	follower.process.stop()
	check(t, os.RemoveAll(certificates))
	recoverFromNothing()
	kept.checkRecovered(n.nodes...)
}
