package signer

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
)

// Each fault strikes while a signer has been asked and has not answered, so that only it knows of the question.
func TestARemoteSignerIsNeverAskedTwiceThroughKillsWipesAndRestores(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
	signers := map[*Node]*CarelessSigner{}
	for _, v := range n.Nodes {
		signers[v] = v.UseCarelessSigner(true)
	}
	d := StartDiary(n)
	killAmidARequest := func(nodes ...*Node) {
		time.Sleep(rand.N(BlockInterval))
		signers[nodes[0]].OnRequest.Await(n, func() {}, Strike(nodes...))
		AwaitExits(nodes...)
	}
	remove := func(dirs ...string) {
		for _, dir := range dirs {
			Check(t, os.RemoveAll(dir))
		}
	}
	restore := func(v *Node, prepare func()) {
		backup := t.TempDir()
		killAmidARequest(v)
		Check(t, exec.Command("cp", "-a", v.SignerDir(), v.DataDir(), backup).Run())
		Start(v)
		AwaitReady(v)
		d.GoOn()
		killAmidARequest(v)
		remove(v.DataDir())
		prepare()
		Check(t, exec.Command("cp", "-a", backup+"/.", string(v.Home)).Run())
		Start(v)
	}
	faults := []func(nodes []*Node){
		func(nodes []*Node) { killAmidARequest(nodes[:2]...); Start(nodes[:2]...) },
		func(nodes []*Node) { killAmidARequest(nodes...); Start(nodes...) },
		func(nodes []*Node) { // The rest are no quorum, so the height is still open when it is back without its data.
			killAmidARequest(nodes[:2]...)
			remove(nodes[0].DataDir())
			Start(nodes[:2]...)
		},
		func(nodes []*Node) { // Likewise, without its record too.
			killAmidARequest(nodes[:2]...)
			remove(nodes[0].DataDir(), nodes[0].SignerDir())
			Start(nodes[:2]...)
		},
		func(nodes []*Node) { restore(nodes[0], func() { remove(nodes[0].SignerDir()) }) },
		func(nodes []*Node) { restore(nodes[0], func() {}) }, // The record is written back in place.
		func(nodes []*Node) {
			killAmidARequest(nodes[:2]...)
			for _, v := range nodes[:2] {
				remove(v.SignerDir())
				v.RecoverSigner()
			}
		},
	}
	for range *FaultRounds {
		for _, fault := range faults {
			fault(n.Shuffled())
			d.GoOn()
			AwaitReady(n.Nodes...)
		}
	}
	d.Close(n.Nodes...)
}
