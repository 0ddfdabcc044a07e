package e2e

import (
	"slices"
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

var (
	addSeven   = signedBy(alice, client.Leg("counter", "add", format.Uint(7)))
	countQuery = client.Query{Application: "counter", Key: format.EncodeCall("count")}
)

// startCounters starts four validators of the counter, of which the last few are faulty.
func startCounters(t *testing.T, faulty int) *network {
	n := newNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 1, 1, 1)
	for i, v := range n.nodes {
		if v.serveCounter(self(t)); i >= len(n.nodes)-faulty {
			v.serveCounter("env", "COUNTER_IS_FAULTY=yes", self(t))
		}
		v.configure(func(c *config.Config) { c.History.Archive = true })
	}
	start(n.nodes...)
	awaitReady(n.nodes...)
	return n
}

func (v *node) serveCounter(command ...string) {
	v.configure(func(c *config.Config) { c.Applications = map[string]config.Application{"counter": {Command: command}} })
}

func (v *node) shows(kind apiv1.Disagreement_Kind) bool {
	return slices.ContainsFunc(v.status().GetDisagreements(), func(d *apiv1.Disagreement) bool { return d.Kind == kind })
}

func TestNothingCommitsDuringADispute(t *testing.T) {
	n := startCounters(t, 2)
	_, err := n.client.Sync(patient(t))
	check(t, err)
	s := begin(n.client, client.Submission{Sign: func() (*format.Tx, error) { return n.client.Sign(addSeven) }})

	for range 2 {
		for _, v := range n.nodes {
			await(t, v.name+" to show the dispute", func() bool { return v.shows(apiv1.Disagreement_KIND_DISPUTE) })
		}
		s.awaitSetbacks(t, 2) // a height that was under way may still be decided
		stuck := n.highest()
		if s.awaitSetbacks(t, 4); n.highest() != stuck {
			t.Errorf("the chain went from height %d to %d during the dispute", stuck, n.highest())
		}
		t.Log("a restart forgets who reported what")
		kill(n.nodes...)
		start(n.nodes...)
	}

	t.Log("one is mended, which leaves the other a minority")
	mended, dissenter := n.nodes[2], n.nodes[3]
	kill(mended)
	mended.serveCounter(self(t))
	start(mended)
	receipt := s.await(t)
	await(t, "the dissent", func() bool { return dissenter.shows(apiv1.Disagreement_KIND_DISSENT) })
	for _, v := range n.nodes[:3] {
		c, last := n.connect(v), receipt.Height+10
		v.awaitHeight(last)
		for height := format.Height(1); height <= last; height++ {
			answer, err := c.Query(patient(t), countQuery, client.ReadOptions{Height: height})
			check(t, err)
			var want []byte
			if height >= receipt.Height {
				want = format.Uint(7).Append(nil)
			}
			if !slices.Equal(answer.Value, want) {
				t.Errorf("the receipt is of height %d, and %s counts %x at %d", receipt.Height, v.name, answer.Value, height)
			}
		}
	}
}

func (n *network) highest() (height format.Height) {
	for _, v := range n.nodes {
		height = max(height, format.Height(v.status().GetHeight()))
	}
	return height
}

func TestADissenterStaysSilentAcrossItsRestart(t *testing.T) {
	n := startCounters(t, 1)
	dissenter := n.nodes[3]
	receipt, err := n.client.Submit(patient(t), addSeven)
	check(t, err)
	await(t, "the alarm", func() bool {
		return slices.ContainsFunc(dissenter.status().GetDisagreements(), func(d *apiv1.Disagreement) bool { return d.Evidence != "" })
	})

	t.Log("its application never comes back, and so never shows its fault again")
	kill(dissenter)
	dissenter.serveCounter("sleep", "3600")
	start(dissenter)
	dissenter.awaitHeight(n.highest() + 5)
	for range 10 {
		receipt, err = n.client.Submit(patient(t), addSeven)
		check(t, err)
		if slices.Contains(receipt.Certificate.Signers, 3) || dissenter.status().GetVoting() {
			t.Fatalf("the dissenter votes at height %d", receipt.Height)
		}
	}
	_, err = ask(dissenter.raw.Query, &apiv1.QueryRequest{Application: "counter", Question: &apiv1.QueryRequest_Key{Key: countQuery.Key}})
	if errorCode(err) != apiv1.ErrorCode_ERROR_CODE_DISSENTING {
		t.Errorf("a query gets %v", err)
	}

	kill(dissenter)
	dissenter.serveCounter(self(t))
	start(dissenter)
	awaitReady(dissenter)
	_, err = n.connect(dissenter).Query(patient(t), countQuery, client.ReadOptions{MinHeight: receipt.Height})
	check(t, err)
}
