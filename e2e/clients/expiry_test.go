package clients

import (
	"syscall"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
)

func TestNobodyPaysTwiceAroundAnExpiry(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1)
	b := &Books{Network: n}
	now := b.Pay(n.Client)

	t.Log("the ledger is paused everywhere, so what is ordered waits beyond its expiry")
	for _, v := range n.Nodes {
		Check(t, syscall.Kill(AwaitPID(t, v.Home.ApplicationPIDFile("ledger")), syscall.SIGSTOP))
	}
	sent := map[*Submission]client.Transaction{}
	var lapsed *Submission
	// The first expiries have passed, the next race with the cuts, and the last are ordered.
	for expiry := now; expiry < now+20; expiry++ {
		for _, tx := range []client.Transaction{Tip(), Payment()} {
			s := n.BeginExpiring(tx, expiry)
			if sent[s] = tx; lapsed == nil {
				lapsed = s
			}
		}
	}
	n.Nodes[0].AwaitHeight(now + 30)
	Await(t, "a new signing", func() bool { return lapsed.Signings.Load() > 0 })

	Kill(n.Nodes...)
	Start(n.Nodes...)
	var anew int64
	for s, tx := range sent {
		b.Record(s.Await(t), tx)
		anew += s.Signings.Load()
	}
	t.Logf("%d of %d were signed anew", anew, len(sent))
	b.CheckNewest(n.Nodes...)
}
