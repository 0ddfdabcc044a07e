package signer

import (
	"os"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// Nothing commits without the third of three, so it cannot wait out a few heights.
func TestAValidatorThatKeepsItsRecordVotesAtOnceOnEmptyData(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1)
	v, b := n.Nodes[2], &Books{Network: n}
	b.Pay(n.Client)
	v.Process.Stop()
	Check(t, os.RemoveAll(v.DataDir()))
	Start(v)
	AwaitReady(n.Nodes...)
	b.CheckNewest(n.Nodes...)
	b.CheckReceipts(n.Nodes...)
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
			n := StartNetwork(t, c.powers...)
			wiped, whole := n.Nodes[:c.wiped], n.Nodes[c.wiped:]
			b := &Books{Network: n}
			stop := b.KeepPaying()
			b.AwaitMore(20)
			Wipe(wiped...)
			Start(wiped...)

			// The wiped cannot say where the network is, and without them no quorum can.
			Await(t, "the stall", func() bool {
				status := whole[0].Status()
				return status.GetStall() != nil && status.GetPhase() == apiv1.Phase_PHASE_STARTING && !status.GetAdmitting()
			})
			for _, v := range wiped {
				v.AwaitDetail("the signer's record is missing")
				if status := v.Status(); status.GetReady() || status.GetVoting() {
					t.Errorf("before its recovery: %v", status)
				}
			}
			for _, v := range wiped {
				v.RecoverSigner()
			}
			b.AwaitMore(20)
			stop()
			b.CheckRecovered(n.Nodes...)
		})
	}
}

func TestARecoveryWaitsForAllButThoseThatAreGone(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1)
	v, gone, b := n.Nodes[0], n.Nodes[3], &Books{Network: n}
	b.Pay(n.Client)
	Kill(gone)
	Wipe(v)
	v.RecoverSigner()
	v.AwaitDetail("waits to hear from " + gone.Name)
	v.RecoverSigner("--gone", gone.Name)
	b.CheckRecovered(n.Nodes[:3]...)
}

func TestANetworkOfOneIsRecoveredOnlyWhenStoppedAndConfirmed(t *testing.T) {
	n := StartNetwork(t, 1)
	v, b := n.Nodes[0], &Books{Network: n}
	b.Pay(n.Client)
	command := []string{"recover-signer", "--home", string(v.Home)}
	RunFailing(t, "stop it first", append(command, "--confirm", v.Name)...)

	v.Process.Stop()
	Check(t, os.RemoveAll(v.SignerDir()))
	RunFailing(t, "NOTHING CAN CHECK THIS", command...) // with no input
	RunFailing(t, "nothing has been changed", append(command, "--confirm", "yes")...)
	if files, _ := os.ReadDir(v.SignerDir()); len(files) > 0 {
		t.Errorf("a recovery that was not confirmed wrote %v", files)
	}
	Start(v)
	v.AwaitDetail("the signer's record is missing")
	v.RecoverSigner()
	v.FollowAdvice("--void-above")
	b.CheckRecovered(v)
}
