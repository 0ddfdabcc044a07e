package e2e

import (
	"os"
	"strings"
	"testing"

	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// Nothing commits without the third of three, so it cannot wait out a few heights.
func TestAValidatorThatKeepsItsRecordVotesAtOnceOnEmptyData(t *testing.T) {
	n := startNetwork(t, 1, 1, 1)
	v, b := n.nodes[2], &books{network: n}
	b.pay(n.client)
	v.process.stop()
	check(t, os.RemoveAll(v.dataDir()))
	start(v)
	awaitReady(n.nodes...)
	b.checkNewest(n.nodes...)
	b.checkReceipts(n.nodes...)
}

// wipe kills validators, and deletes all that they have stored.
func wipe(nodes ...*node) {
	kill(nodes...)
	for _, v := range nodes {
		check(v.t, os.RemoveAll(v.dataDir()))
		check(v.t, os.RemoveAll(v.signerDir()))
	}
}

func (v *node) recoverSigner(flags ...string) {
	v.t.Helper()
	v.process.stop()
	run(v.t, append([]string{"recover-signer", "--home", string(v.home), "--confirm", v.name}, flags...)...)
	start(v)
}

func (v *node) awaitDetail(text string) {
	v.t.Helper()
	await(v.t, v.name+" to say: "+text, func() bool { return strings.Contains(v.status().GetDetail(), text) })
}

// checkRecovered checks that nodes commit again, have lost nothing, and saw nobody sign twice.
func (b *books) checkRecovered(nodes ...*node) {
	b.t.Helper()
	awaitReady(nodes...)
	b.checkNewest(nodes...)
	b.checkReceipts(nodes...)
	for _, v := range nodes {
		if seen := v.status().GetEquivocations(); len(seen) > 0 {
			b.t.Errorf("%s saw %v", v.name, seen)
		}
	}
}

func TestOperatorsRecoverAChainThatLostAThirdOfItsRecords(t *testing.T) {
	for name, c := range map[string]struct {
		powers []int64
		wiped  int
	}{
		"one of three": {[]int64{1, 1, 1}, 1},
		"two of four":  {[]int64{1, 1, 1, 1}, 2},
		"a heavy one":  {[]int64{4, 3, 2, 1}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, c.powers...)
			wiped, whole := n.nodes[:c.wiped], n.nodes[c.wiped:]
			b := &books{network: n}
			stop := b.keepPaying()
			b.awaitMore(20)
			wipe(wiped...)
			start(wiped...)

			// The wiped cannot say where the network is, and without them no quorum can.
			await(t, "the stall", func() bool {
				status := whole[0].status()
				return status.GetStall() != nil && status.GetPhase() == apiv1.Phase_PHASE_STARTING && !status.GetAdmitting()
			})
			for _, v := range wiped {
				v.awaitDetail("the signer's record is missing")
				if status := v.status(); status.GetReady() || status.GetVoting() {
					t.Errorf("before its recovery: %v", status)
				}
			}
			for _, v := range wiped {
				v.recoverSigner()
			}
			b.awaitMore(20)
			stop()
			b.checkRecovered(n.nodes...)
		})
	}
}

func TestARecoveryWaitsForAllButThoseThatAreGone(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1)
	v, gone, b := n.nodes[0], n.nodes[3], &books{network: n}
	b.pay(n.client)
	kill(gone)
	wipe(v)
	v.recoverSigner()
	v.awaitDetail("waits to hear from " + gone.name)
	v.recoverSigner("--gone", gone.name)
	b.checkRecovered(n.nodes[:3]...)
}

func TestANetworkOfOneIsRecoveredOnlyWhenStoppedAndConfirmed(t *testing.T) {
	n := startNetwork(t, 1)
	v, b := n.nodes[0], &books{network: n}
	b.pay(n.client)
	command := []string{"recover-signer", "--home", string(v.home)}
	runFailing(t, "stop it first", append(command, "--confirm", v.name)...)

	v.process.stop()
	check(t, os.RemoveAll(v.signerDir()))
	runFailing(t, "NOTHING CAN CHECK THIS", command...) // with no input
	runFailing(t, "nothing has been changed", append(command, "--confirm", "yes")...)
	if files, _ := os.ReadDir(v.signerDir()); len(files) > 0 {
		t.Errorf("a recovery that was not confirmed wrote %v", files)
	}
	start(v)
	v.awaitDetail("the signer's record is missing")
	v.recoverSigner()
	b.checkRecovered(v)
}
