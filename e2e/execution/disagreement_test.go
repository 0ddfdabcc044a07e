package execution

import (
	"slices"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestNothingCommitsDuringADispute(t *testing.T) {
	n := StartCounters(t, 2)
	_, err := n.Client.Sync(Patient(t))
	Check(t, err)
	s := Begin(n.Client, client.Submission{Sign: func() (*format.Tx, error) { return n.Client.Sign(AddSeven) }})

	for range 2 {
		for _, v := range n.Nodes {
			Await(t, v.Name+" to show the dispute", func() bool { return v.Shows(apiv1.Disagreement_KIND_DISPUTE) })
		}
		s.AwaitSetbacks(t, 2) // a height that was under way may still be decided
		stuck := n.Highest()
		if s.AwaitSetbacks(t, 4); n.Highest() != stuck {
			t.Errorf("the chain went from height %d to %d during the dispute", stuck, n.Highest())
		}
		t.Log("a restart forgets who reported what")
		Kill(n.Nodes...)
		Start(n.Nodes...)
	}

	t.Log("one is mended, which leaves the other a minority")
	mended, dissenter := n.Nodes[2], n.Nodes[3]
	Kill(mended)
	mended.ServeCounter(Self(t))
	Start(mended)
	receipt := s.Await(t)
	Await(t, "the dissent", func() bool { return dissenter.Shows(apiv1.Disagreement_KIND_DISSENT) })
	for _, v := range n.Nodes[:3] {
		c, last := n.Connect(v), receipt.Height+10
		v.AwaitHeight(last)
		for height := format.Height(1); height <= last; height++ {
			answer, err := c.Query(Patient(t), CountQuery, client.ReadOptions{Height: height})
			Check(t, err)
			var want []byte
			if height >= receipt.Height {
				want = format.Uint(7).Append(nil)
			}
			if !slices.Equal(answer.Value, want) {
				t.Errorf("the receipt is of height %d, and %s counts %x at %d", receipt.Height, v.Name, answer.Value, height)
			}
		}
	}
}

func TestADissenterStaysSilentAcrossItsRestart(t *testing.T) {
	n := StartCounters(t, 1)
	dissenter := n.Nodes[3]
	receipt, err := n.Client.Submit(Patient(t), AddSeven)
	Check(t, err)
	Await(t, "the alarm", func() bool {
		return slices.ContainsFunc(dissenter.Status().GetDisagreements(), func(d *apiv1.Disagreement) bool { return d.Evidence != "" })
	})

	t.Log("its application never comes back, and so never shows its fault again")
	Kill(dissenter)
	dissenter.ServeCounter("sleep", "3600")
	Start(dissenter)
	dissenter.AwaitHeight(n.Highest() + 5)
	for range 10 {
		receipt, err = n.Client.Submit(Patient(t), AddSeven)
		Check(t, err)
		if slices.Contains(receipt.Certificate.Signers, 3) || dissenter.Status().GetVoting() {
			t.Fatalf("the dissenter votes at height %d", receipt.Height)
		}
	}
	_, err = Ask(dissenter.Raw.Query, &apiv1.QueryRequest{Application: "counter", Question: &apiv1.QueryRequest_Key{Key: CountQuery.Key}})
	if ErrorCode(err) != apiv1.ErrorCode_ERROR_CODE_DISSENTING {
		t.Errorf("a query gets %v", err)
	}

	Kill(dissenter)
	dissenter.ServeCounter(Self(t))
	Start(dissenter)
	AwaitReady(dissenter)
	_, err = n.Connect(dissenter).Query(Patient(t), CountQuery, client.ReadOptions{MinHeight: receipt.Height})
	Check(t, err)
}
